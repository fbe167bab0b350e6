package io.waybill.harness.differential;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.apache.iceberg.types.Types.NestedField.required;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.io.FileWriter;
import org.apache.iceberg.io.FileWriterFactory;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Writes and reads real files with Iceberg's own Parquet code, in the schema that a table object showed at first. */
final class ParquetRows {
    static final Schema SCHEMA = new Schema(
            required(1, "id", Types.IntegerType.get()),
            required(2, "part", Types.IntegerType.get()),
            required(3, "zone", Types.IntegerType.get()),
            required(4, "weight", Types.IntegerType.get()));

    record Row(int id, long weight) {}

    record Stored(Row row, String file, long position) {}

    private final Schema schema;
    private final OutputFileFactory files;
    private final FileWriterFactory<Record> writers;

    ParquetRows(Table table) {
        schema = table.schema();
        files = OutputFileFactory.builderFor(table, 0, 0).build();
        writers = new GenericFileWriterFactory.Builder(table)
                .dataSchema(schema)
                .equalityFieldIds(new int[] {1})
                .equalityDeleteRowSchema(schema.select("id"))
                .build();
    }

    /** The rows in order of id, read by the snapshot's own schema as at a tag or a past moment. */
    static List<Stored> read(Table table, Snapshot snapshot) {
        Schema columns = TypeUtil.join(
                table.schemas().get(snapshot.schemaId()),
                new Schema(MetadataColumns.FILE_PATH, MetadataColumns.ROW_POSITION));
        return Rows.all(IcebergGenerics.read(table)
                        .useSnapshot(snapshot.snapshotId())
                        .project(columns)
                        .build())
                .stream()
                .map(it -> new Stored(
                        new Row((Integer) it.getField("id"), weightOf(it, columns)),
                        (String) it.getField(MetadataColumns.FILE_PATH.name()),
                        (Long) it.getField(MetadataColumns.ROW_POSITION.name())))
                .sorted(Comparator.comparingInt(it -> it.row.id))
                .toList();
    }

    /** Iceberg's generic reader gives the file's type. An engine takes the schema's, and so cuts a wider value. */
    private static long weightOf(Record row, Schema schema) {
        Number weight = (Number) row.getField("weight");
        return schema.findType("weight").equals(Types.LongType.get()) ? weight.longValue() : weight.intValue();
    }

    boolean isWide() {
        return schema.findType("weight").equals(Types.LongType.get());
    }

    /** One file for each partition. */
    List<DataFile> write(PartitionSpec spec, List<Row> rows) {
        return rows.stream()
                .collect(groupingBy(row -> partitionOf(spec, row), LinkedHashMap::new, toList()))
                .entrySet()
                .stream()
                .map(it -> fill(
                                writers.newDataWriter(files.newOutputFile(), spec, it.getKey()),
                                it.getValue().stream().map(this::record).toList())
                        .dataFiles()
                        .getFirst())
                .toList();
    }

    DeleteFile deleteByKey(PartitionSpec spec, Row row) {
        var writer = writers.newEqualityDeleteWriter(files.newOutputFile(), spec, partitionOf(spec, row));
        return fill(writer, List.of(record(row))).deleteFiles().getFirst();
    }

    DeleteFile deleteByPosition(PartitionSpec spec, Stored stored) {
        var writer = writers.newPositionDeleteWriter(files.newOutputFile(), spec, partitionOf(spec, stored.row));
        return fill(writer, List.of(PositionDelete.<Record>create().set(stored.file, stored.position)))
                .deleteFiles()
                .getFirst();
    }

    private static <T, R> R fill(FileWriter<T, R> writer, List<T> content) {
        try (writer) {
            writer.write(content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return writer.result();
    }

    private PartitionKey partitionOf(PartitionSpec spec, Row row) {
        PartitionKey key = new PartitionKey(spec, schema);
        key.partition(record(row));
        return key;
    }

    private Record record(Row row) {
        Object weight = isWide() ? (Object) row.weight : (Object) Math.toIntExact(row.weight);
        return GenericRecord.create(schema)
                .copy(Map.of("id", row.id, "part", row.id % 2, "zone", row.id / 2 % 2, "weight", weight));
    }
}
