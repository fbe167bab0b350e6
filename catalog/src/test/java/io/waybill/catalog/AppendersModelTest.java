package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.io.OutputFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends an appender's commits after seeded edits to their lists and manifests. The model is one rule, judged by Iceberg's
 * own reader: a scan keeps each file that it had, as it was and with the same deletes, and gains only the appender's own.
 */
class AppendersModelTest extends OnOneTable {
    private static final int COMMITS = 40;

    private final List<String> othersFiles = new ArrayList<>();
    private final Set<String> ownFiles = new HashSet<>();
    private final List<String> edits = new ArrayList<>();
    private Random random;

    @ParameterizedTest
    @ValueSource(longs = {8, 9, 10, 11, 12})
    void anAppendAddsOnlyItsOwnRows(long seed) throws IOException {
        random = new Random(seed);
        fill();
        int landed = 0;

        for (int i = 0; i < COMMITS; i++) {
            edits.clear();
            List<List<Object>> before = scan();
            Reply reply = send(editedAppend());
            table.refresh();
            List<List<Object>> after = scan();

            assertThat(reply.status())
                    .as("%s: %s", edits, TestCatalog.text(reply))
                    .isLessThan(500);
            if (reply.status() == 200) {
                landed++;
                assertThat(after).as("%s", edits).containsAll(before);
                assertThat(after).as("%s", edits).map(List::getFirst).doesNotHaveDuplicates();
                after.removeAll(before);
                assertThat(after).as("%s", edits).allMatch(task -> ownFiles.contains(task.getFirst()));
            } else {
                assertThat(after).as("%s", edits).containsExactlyInAnyOrderElementsOf(before);
            }
        }
        assertThat(landed).isStrictlyBetween(0, COMMITS);
    }

    private void fill() throws IOException {
        table.updateProperties().set("commit.manifest.min-count-to-merge", "2").commit();
        for (int i = 0; i < 2; i++) {
            DataFile rows = Lake.fileWithColumns(table);
            DeleteFile deletes = newDeletes();
            table.newRowDelta().addRows(rows).addDeletes(deletes).commit();
            othersFiles.addAll(List.of(rows.location(), deletes.location()));
        }
    }

    private DeleteFile newDeletes() throws IOException {
        OutputFile file = table.io().newOutputFile(table.location() + "/data/" + catalog.newKey() + ".avro");
        Avro.write(file)
                .schema(table.schema())
                .meta("delete-type", "equality")
                .build()
                .close();
        return FileMetadata.deleteFileBuilder(table.spec())
                .ofEqualityDeletes(1)
                .withInputFile(file.toInputFile())
                .withRecordCount(1)
                .build();
    }

    /** What a reader learns of each file, beginning with its location. */
    private List<List<Object>> scan() throws IOException {
        List<List<Object>> seen = new ArrayList<>();
        try (var tasks = table.newScan().planFiles()) {
            for (FileScanTask task : tasks) {
                DataFile file = task.file();
                seen.add(Arrays.asList(
                        file.location(),
                        file.format(),
                        file.recordCount(),
                        file.fileSizeInBytes(),
                        file.dataSequenceNumber(),
                        task.deletes().stream()
                                .map(ContentFile::location)
                                .sorted()
                                .toList()));
            }
        } catch (RuntimeException e) {
            throw new AssertionError("The table cannot be read after " + edits, e);
        }
        return seen;
    }

    private ObjectNode editedAppend() throws IOException {
        DataFile file = Lake.fileWithColumns(table);
        ownFiles.add(file.location());
        Prepared append = Prepared.of(
                table,
                it -> (random.nextBoolean() ? it.newAppend() : it.newFastAppend())
                        .appendFile(file)
                        .commit());
        Records list = new Records(append.snapshot().manifestListLocation());
        long snapshotId = append.snapshot().snapshotId();

        for (int left = random.nextInt(3); left > 0 && !list.all.isEmpty(); left--) {
            if (random.nextBoolean()) {
                list.edit(
                        snapshotId,
                        "content",
                        "sequence_number",
                        "min_sequence_number",
                        "added_snapshot_id",
                        "added_files_count",
                        "existing_files_count",
                        "manifest_length");
            } else {
                replaceManifest(pick(list.all), snapshotId);
            }
        }
        list.write(append.snapshot().manifestListLocation());
        return append.request();
    }

    private void replaceManifest(GenericRecord listed, long snapshotId) throws IOException {
        Records manifest = new Records(listed.get("manifest_path").toString());
        if (!manifest.all.isEmpty()) {
            manifest.edit(
                    snapshotId,
                    "status",
                    "snapshot_id",
                    "sequence_number",
                    "content",
                    "file_path",
                    "file_format",
                    "record_count",
                    "file_size_in_bytes");
        }
        String copy = table.location() + "/metadata/" + catalog.newKey() + ".avro";
        manifest.write(copy);
        listed.put("manifest_path", copy);
        listed.put("manifest_length", table.io().newInputFile(copy).getLength());
        listed.put("added_snapshot_id", snapshotId);
    }

    private Reply send(ObjectNode commit) {
        var provisos = Map.of(List.of("db", NAME.name()), Clearance.Proviso.ONLY_APPENDS);
        Caller caller = catalog.caller("appender", catalog.newKey(), null)
                .with(new Clearance(List.of(), true, null, true, null, provisos));
        return catalog.owner.handle(catalog.request(Operation.COMMIT_TABLE, NAME.name(), commit.toString(), caller));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** A list or a manifest, as plain Avro. */
    private final class Records {
        final List<GenericRecord> all = new ArrayList<>();
        private final DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>());
        private final Schema schema;

        Records(String path) throws IOException {
            try (var in = new DataFileStream<GenericRecord>(
                    table.io().newInputFile(path).newStream(), new GenericDatumReader<>())) {
                schema = in.getSchema();
                in.getMetaKeys().stream()
                        .filter(key -> !DataFileWriter.isReservedMeta(key))
                        .forEach(key -> writer.setMeta(key, in.getMeta(key)));
                in.forEach(all::add);
            }
        }

        /** Drops or doubles a record, or changes one of these fields in it or in its file. */
        void edit(long snapshotId, String... fields) {
            GenericRecord record = pick(all);
            String field = pick(List.of(fields));
            GenericRecord holder = record.hasField(field) ? record : (GenericRecord) record.get("data_file");
            switch (random.nextInt(8)) {
                case 0 -> {
                    edits.add("drop " + record);
                    all.remove(record);
                }
                case 1 -> {
                    edits.add("double " + record);
                    all.add(GenericData.get().deepCopy(schema, record));
                }
                default -> {
                    Object value = valueFor(field, holder.get(field), snapshotId);
                    edits.add("%s=%s in %s".formatted(field, value, record));
                    holder.put(field, value);
                }
            }
        }

        private Object valueFor(String field, Object old, long snapshotId) {
            if (old instanceof Integer) {
                return random.nextInt(3);
            }
            return switch (field) {
                case "file_path" -> pick(othersFiles);
                case "file_format" -> "ORC";
                case "snapshot_id", "added_snapshot_id" ->
                    pick(List.of(snapshotId, table.currentSnapshot().snapshotId()));
                default -> pick(List.of(-1L, 0L, 1000L, (long) Objects.requireNonNullElse(old, 0L) + 1));
            };
        }

        void write(String path) throws IOException {
            try (var out = writer.create(schema, table.io().newOutputFile(path).createOrOverwrite())) {
                for (GenericRecord record : all) {
                    out.append(record);
                }
            }
        }
    }
}
