package io.waybill.harness.differential;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.util.concurrent.MoreExecutors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PartitionUtil;

/**
 * A small engine. Its files are text with a row a line, and as in Parquet a value is stored under its column's id.
 * The text stands in an Avro header, which shows the catalog the schema.
 * Iceberg plans the scans, and so decides which deletes apply and what a partition's values are.
 */
final class Rows {
    private static final int ID = 1;
    private static final Schema KEY = new Schema(Types.NestedField.required(ID, "id", Types.LongType.get()));
    private static final String TEXT = "rows";

    /** @param values by column name, without the nulls */
    record Row(int position, Map<String, String> values) {
        long id() {
            return Long.parseLong(values.get("id"));
        }
    }

    /** A data file, with those of its rows that no delete file removes. */
    record Scanned(DataFile file, PartitionSpec spec, List<DeleteFile> deletes, List<Row> rows) {}

    private final FileIO io;
    private final String prefix;
    private final List<String> written = new ArrayList<>();

    /** @param prefix of the files that it writes */
    Rows(FileIO io, String prefix) {
        this.io = io;
        this.prefix = prefix;
    }

    /** As Spark does, it takes the schema first and the snapshot afterwards. A new branch starts from main. */
    static List<Scanned> scan(Table table, String ref) {
        Schema schema = table.schema();
        TableScan scan = table.newScan().includeColumnStats().planWith(MoreExecutors.newDirectExecutorService());
        return all((table.refs().containsKey(ref) ? scan.useRef(ref) : scan).planFiles()).stream()
                .sorted(Comparator.comparing(task -> task.file().location()))
                .map(task -> new Scanned(task.file(), task.spec(), task.deletes(), read(table.io(), schema, task)))
                .toList();
    }

    static <T> List<T> all(CloseableIterable<T> items) {
        try (items) {
            return ImmutableList.copyOf(items);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One file for each partition. */
    List<DataFile> write(Schema schema, PartitionSpec spec, List<Map<String, String>> rows) {
        Map<PartitionKey, List<Map<String, String>>> partitions = new LinkedHashMap<>();
        rows.forEach(row -> partitions
                .computeIfAbsent(partitionOf(schema, spec, row), _ -> new ArrayList<>())
                .add(row));
        List<DataFile> files = new ArrayList<>();
        partitions.forEach((partition, own) -> files.add(DataFiles.builder(spec)
                .withPath(
                        store(schema, own.stream().map(row -> line(schema, row)).toList()))
                .withFormat(FileFormat.PARQUET)
                .withPartition(partition)
                .withFileSizeInBytes(1)
                .withMetrics(metricsOf(own))
                .build()));
        return files;
    }

    /** A deletion vector takes the place of its file's earlier ones, so it repeats them. */
    DeleteFile deleteByPosition(Scanned from, Row row, boolean asVector) {
        List<String> positions = new ArrayList<>(List.of(Integer.toString(row.position())));
        FileMetadata.Builder file = deletesIn(from).ofPositionDeletes();
        if (asVector) {
            positionDeletesOf(from).forEach(earlier -> positions.addAll(lines(io, earlier)));
            file.withFormat(FileFormat.PUFFIN).withContentOffset(0).withContentSizeInBytes(1);
        }
        return file.withPath(store(KEY, positions))
                .withReferencedDataFile(from.file().location())
                .withRecordCount(positions.size())
                .build();
    }

    DeleteFile deleteByKey(Scanned from, Row row) {
        return deletesIn(from)
                .ofEqualityDeletes(ID)
                .withPath(store(KEY, List.of(Long.toString(row.id()))))
                .withMetrics(metricsOf(List.of(row.values())))
                .build();
    }

    static List<DeleteFile> positionDeletesOf(Scanned file) {
        return file.deletes().stream()
                .filter(delete -> delete.content() == FileContent.POSITION_DELETES)
                .toList();
    }

    void deleteWritten() {
        written.forEach(io::deleteFile);
    }

    private static List<Row> read(FileIO io, Schema schema, FileScanTask task) {
        Set<String> positions = new HashSet<>();
        Set<String> keys = new HashSet<>();
        task.deletes()
                .forEach(delete -> (delete.content() == FileContent.POSITION_DELETES ? positions : keys)
                        .addAll(lines(io, delete)));
        Map<Integer, ?> partition = PartitionUtil.constantsMap(task);
        List<String> lines = lines(io, task.file());
        List<Row> rows = new ArrayList<>();
        for (int position = 0; position < lines.size(); position++) {
            Map<String, String> stored =
                    Splitter.on(',').withKeyValueSeparator('=').split(lines.get(position));
            Map<String, String> values = new TreeMap<>();
            for (Types.NestedField column : schema.columns()) {
                Object value = partition.containsKey(column.fieldId())
                        ? partition.get(column.fieldId())
                        : stored.getOrDefault(Integer.toString(column.fieldId()), (String) defaultOf(column));
                if (value != null && !value.equals("null")) {
                    values.put(column.name(), value.toString());
                }
            }
            if (!positions.contains(Integer.toString(position)) && !keys.contains(values.get("id"))) {
                rows.add(new Row(position, values));
            }
        }
        return rows;
    }

    private static Object defaultOf(Types.NestedField column) {
        return column.initialDefault() == null ? null : column.initialDefault().toString();
    }

    private static String line(Schema schema, Map<String, String> row) {
        return schema.columns().stream()
                .map(column -> column.fieldId() + "=" + row.get(column.name()))
                .collect(joining(","));
    }

    private static PartitionKey partitionOf(Schema schema, PartitionSpec spec, Map<String, String> row) {
        GenericRecord record = GenericRecord.create(schema);
        record.setField("id", Long.valueOf(row.get("id")));
        if (row.containsKey("part")) {
            int part = Integer.parseInt(row.get("part"));
            boolean widened = schema.findType("part").equals(Types.LongType.get());
            record.setField("part", widened ? (Object) (long) part : (Object) part);
        }
        PartitionKey key = new PartitionKey(spec, schema);
        key.partition(record);
        return key;
    }

    /** With bounds on the id, so that a filter can tell that a file is no concern of its own. */
    private static Metrics metricsOf(List<Map<String, String>> rows) {
        LongStream ids = rows.stream().mapToLong(row -> Long.parseLong(row.get("id")));
        var range = ids.summaryStatistics();
        return new Metrics(
                range.getCount(),
                null,
                Map.of(ID, range.getCount()),
                Map.of(ID, 0L),
                null,
                bound(range.getMin()),
                bound(range.getMax()));
    }

    private static Map<Integer, ByteBuffer> bound(long id) {
        return Map.of(ID, Conversions.toByteBuffer(Types.LongType.get(), id));
    }

    private static FileMetadata.Builder deletesIn(Scanned file) {
        return FileMetadata.deleteFileBuilder(file.spec())
                .withPartition(file.file().partition())
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(1);
    }

    private String store(Schema schema, List<String> lines) {
        String location = prefix + "-" + written.size() + ".rows";
        try {
            Avro.write(io.newOutputFile(location))
                    .schema(schema)
                    .meta(TEXT, String.join("\n", lines))
                    .overwrite()
                    .build()
                    .close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        written.add(location);
        return location;
    }

    private static List<String> lines(FileIO io, ContentFile<?> file) {
        try (var in = new DataFileStream<>(io.newInputFile(file.location()).newStream(), new GenericDatumReader<>())) {
            return in.getMetaString(TEXT).lines().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
