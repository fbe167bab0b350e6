package io.waybill.engines;

import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.io.FileWriterFactory;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.types.Types;

/** A table of real Parquet files of one row each, and a model of the rows that its acknowledged commits leave. */
final class ModelledTable {
    private static final Schema SCHEMA = new Schema(
            required(1, "id", Types.IntegerType.get()),
            required(2, "part", Types.IntegerType.get()),
            required(3, "revision", Types.IntegerType.get()));
    private static final PartitionSpec SPEC =
            PartitionSpec.builderFor(SCHEMA).identity("part").build();

    final Table table;
    private final int partitions;
    private final boolean takesVectors;
    private final FileWriterFactory<Record> writers;
    private final OutputFileFactory files;
    private final AtomicInteger ids = new AtomicInteger();
    private final Map<Integer, Record> model = new ConcurrentHashMap<>();
    private final Map<Integer, String> firstFiles = new ConcurrentHashMap<>();

    ModelledTable(Catalog catalog, TableIdentifier name, int partitions, Map<String, String> properties) {
        this.table = catalog.createTable(name, SCHEMA, SPEC, properties);
        this.partitions = partitions;
        this.takesVectors = TableUtil.formatVersion(table) >= 3;
        this.files = OutputFileFactory.builderFor(table, 0, 0).build();
        this.writers = new GenericFileWriterFactory.Builder(table)
                .equalityFieldIds(new int[] {1})
                .equalityDeleteRowSchema(SCHEMA)
                .build();
    }

    /** Adds so many files in one commit. Their rows take the next ids, from 0. */
    void append(int count) throws IOException {
        AppendFiles append = table.newAppend();
        for (int i = 0; i < count; i++) {
            append.appendFile(write(row(ids.getAndIncrement(), 0)));
        }
        append.commit();
    }

    /** Adds a file in a partition of its own. It is never compacted, so Iceberg drops no later delete file by itself. */
    void appendLoneFile() throws IOException {
        table.newAppend().appendFile(write(row(-1, 0))).commit();
    }

    /** Adds a file whose entry says that it is encrypted. */
    String appendWithKey() throws IOException {
        DataFile file = write(row(ids.getAndIncrement(), 0));
        table.newAppend()
                .appendFile(DataFiles.builder(SPEC)
                        .copy(file)
                        .withEncryptionKeyMetadata(ByteBuffer.wrap(new byte[] {1}))
                        .build())
                .commit();
        return file.location();
    }

    /** Adds a file whose footer has bounds on {@code revision} that leave out its row, as a misreading would show. */
    void appendWithWrongBounds() throws IOException {
        int revision = 0x5A5A5A5A;
        DataFile file = write(row(ids.getAndIncrement(), revision));
        ByteBuffer bytes;
        try (var in = table.io().newInputFile(file).newStream()) {
            bytes = ByteBuffer.wrap(in.readAllBytes()).order(ByteOrder.LITTLE_ENDIAN);
        }
        int footerEnd = bytes.limit() - 8;
        for (int at = footerEnd - bytes.getInt(footerEnd); at < footerEnd; at++) {
            if (bytes.getInt(at) == revision) {
                bytes.putInt(at, 1);
            }
        }
        try (var out = table.io().newOutputFile(file.location()).createOrOverwrite()) {
            out.write(bytes.array());
        }
        table.newAppend().appendFile(file).commit();
    }

    /** Replaces a row by an equality delete, as Flink does. */
    void upsert(int id) throws IOException {
        Record row = row(id, model.get(id).get(2, Integer.class) + 1);
        var deletes = writers.newEqualityDeleteWriter(files.newOutputFile(), SPEC, partitionOf(id));
        try (deletes) {
            deletes.write(row);
        }
        table.newRowDelta()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .addDeletes(deletes.toDeleteFile())
                .addRows(write(row))
                .commit();
    }

    /** Deletes a row by its position, as Spark does. Its file must not have been compacted. */
    void delete(int id) throws IOException {
        String file = firstFiles.get(id);
        table.newRowDelta()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .validateDataFilesExist(List.of(file))
                .addDeletes(deleteOfFirstRow(file, partitionOf(id)))
                .commit();
        model.remove(id);
    }

    /** Adds a row and deletes it by its position in one commit, as Flink does within a checkpoint. */
    void addAndDelete() throws IOException {
        int id = ids.getAndIncrement();
        DataFile file = write(row(id, 0));
        model.remove(id);
        table.newRowDelta()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .addRows(file)
                .addDeletes(deleteOfFirstRow(file.location(), partitionOf(id)))
                .commit();
    }

    /** A total in the newest snapshot's summary, such as {@code data-files}. */
    long total(String name) {
        table.refresh();
        return Long.parseLong(table.currentSnapshot().summary().get("total-" + name));
    }

    void assertRowsMatchTheModel() throws IOException {
        table.refresh();
        List<String> rows = new ArrayList<>();
        try (var records = IcebergGenerics.read(table).build()) {
            records.forEach(row -> rows.add(text(row)));
        }
        assertThat(rows.stream().sorted().toList())
                .isEqualTo(model.values().stream()
                        .map(ModelledTable::text)
                        .sorted()
                        .toList());
    }

    private static String text(Record row) {
        return row.getField("id") + "|" + row.getField("part") + "|" + row.getField("revision");
    }

    private Record row(int id, int revision) {
        return GenericRecord.create(SCHEMA).copy("id", id, "part", id % partitions, "revision", revision);
    }

    private StructLike partitionOf(int id) {
        return GenericRecord.create(SPEC.partitionType()).copy("part", id % partitions);
    }

    /** The model takes the row at once, since a commit that fails also fails the test. */
    private DataFile write(Record row) throws IOException {
        int id = row.get(0, Integer.class);
        var writer = writers.newDataWriter(files.newOutputFile(), SPEC, partitionOf(id));
        try (writer) {
            writer.write(row);
        }
        model.put(id, row);
        firstFiles.putIfAbsent(id, writer.toDataFile().location());
        return writer.toDataFile();
    }

    private DeleteFile deleteOfFirstRow(String file, StructLike partition) throws IOException {
        if (takesVectors) {
            var vectors = new BaseDVFileWriter(
                    OutputFileFactory.builderFor(table, 0, 0)
                            .format(FileFormat.PUFFIN)
                            .build(),
                    _ -> null);
            try (vectors) {
                vectors.delete(file, 0, SPEC, partition);
            }
            return vectors.result().deleteFiles().getFirst();
        }
        var positions = writers.newPositionDeleteWriter(files.newOutputFile(), SPEC, partition);
        try (positions) {
            positions.write(PositionDelete.<Record>create().set(file, 0));
        }
        return positions.toDeleteFile();
    }
}
