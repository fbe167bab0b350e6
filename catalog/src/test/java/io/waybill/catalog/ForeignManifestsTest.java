package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.text;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Manifests as other libraries write them, made by editing those of Iceberg's. */
class ForeignManifestsTest {
    private final TestCatalog catalog = new TestCatalog();
    private Table table = catalog.create("t", Map.of(TableProperties.MANIFEST_MIN_MERGE_COUNT, "2"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "name":"part"        | "name":"1st.part"  | 200
            "name":"file_path"   | "name":"location"  | 200
            "name":"status"      | "name":"state"     | 200
            "field-id":1000      | "field-id":1001    | 400
            "field-id":103       | "field-id":999     | 400
            "field-id":          | "id":              | 200
            "element-id":        | "id":              | 200
            "field-id":1000      | "id":1000          | 200
            "logicalType":"map"  | "kind":"map"       | 200
            "field-id":131       | "field-id":100     | 400
            "field-id":4}        | "field-id":3}      | 400
            """)
    void aManifestLandsIfBothReadersReadItAlike(String from, String to, int status) throws IOException {
        Prepared append = Prepared.append(table, catalog.newFile(7));
        edit(manifestOf(append), schema -> schema.replace(from, to), records -> records);

        Reply reply = commit(append);
        assertThat(reply.status()).as(text(reply)).isEqualTo(status);
        if (status == 200) {
            appendUntilMerged(() -> catalog.newFile(0));
            assertThat(liveManifests()).doesNotContain(manifestOf(append));
            assertThat(table.newScan().filter(Expressions.equal("part", 7)).planFiles())
                    .hasSize(1);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "name":"manifest_path" | "name":"path" | 200
            "field-id":            | "id":         | 200
            "field-id":501         | "field-id":500 | 400
            """)
    void aListLandsIfBothReadersReadItAlike(String from, String to, int status) throws IOException {
        Prepared append = Prepared.append(table, catalog.newFile(7));
        edit(append.snapshot().manifestListLocation(), schema -> schema.replace(from, to), records -> records);

        assertThat(commit(append).status()).isEqualTo(status);
    }

    /** Paimon creates its table without partitions, adds its own spec, and lists every manifest under spec 0. */
    @Test
    void dataFilesLandUnderASpecThatLacksTheirPartitionField() {
        catalog.send(Operation.DROP_TABLE, "t", "");
        table = catalog.create(
                "t", PartitionSpec.unpartitioned(), Map.of(TableProperties.MANIFEST_MIN_MERGE_COUNT, "2"));
        table.updateSpec().addField("part").commit();
        DataFile file = Lake.describe(table).withPartitionPath("part=7").build();
        Prepared append = Prepared.append(table, file);
        AvroEdits.edit(
                catalog.io,
                append.snapshot().manifestListLocation(),
                list -> list.getFirst().put("partition_spec_id", 0));

        TestCatalog.metadata(commit(append));

        Lake.assertHolds(table, file);
        table.newDelete().deleteFile(file.location()).commit();
        Lake.assertHolds(table);
    }

    @Test
    void aFileInAFormatWithoutRowsIsRefused() {
        DataFile file = DataFiles.builder(table.spec())
                .copy(catalog.newFile(0))
                .withFormat(FileFormat.METADATA)
                .build();

        assertThat(commit(Prepared.append(table, file)).status()).isEqualTo(400);
    }

    /** Such manifests come in with a registered table. */
    @ParameterizedTest
    @ValueSource(strings = {"another id", "another type", "missing"})
    void aManifestThatCannotBeCopiedStaysAndTheOthersAreMerged(String flaw) throws IOException {
        Prepared append = Prepared.append(table, catalog.newFile(7));
        String flawed = manifestOf(append);
        assertThat(commit(append).status()).isEqualTo(200);
        catalog.failOver();
        switch (flaw) {
            case "another id" ->
                edit(flawed, schema -> schema.replace("\"field-id\":1000", "\"field-id\":1001"), it -> it);
            case "another type" ->
                edit(
                        flawed,
                        schema -> schema.replace(
                                "\"part\",\"type\":[\"null\",\"int\"]", "\"part\",\"type\":[\"null\",\"long\"]"),
                        it -> it);
            default -> catalog.io.deleteFile(flawed);
        }
        catalog.reads.clear();

        IntStream.range(0, 30).forEach(_ -> catalog.append("t"));

        assertThat(liveManifests()).contains(flawed).hasSizeLessThan(12);
        // A merge in the background and an overdue one may both meet it.
        assertThat(List.copyOf(catalog.reads)).filteredOn(flawed::equals).hasSizeBetween(1, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fixedValuesSurviveAMergeWithOrWithoutJavasLength(boolean plainAvro) throws IOException {
        table.updateSchema().addColumn("c", Types.FixedType.ofLength(3)).commit();
        table.updateSpec().removeField("part").addField("c").commit();
        Prepared append = Prepared.append(table, fileWith("XYZ"));
        if (plainAvro) {
            edit(manifestOf(append), schema -> schema, records -> records.replace("\6XYZ", "XYZ"));
        }
        assertThat(commit(append).status()).isEqualTo(200);

        appendUntilMerged(() -> fileWith("ABC"));

        assertThat(liveManifests()).doesNotContain(manifestOf(append));
        assertThat(table.newScan()
                        .filter(Expressions.equal("c", ByteBuffer.wrap("XYZ".getBytes(UTF_8))))
                        .planFiles())
                .hasSize(1);
    }

    /** The length that Java would put first is this value's first byte, and the row count makes up for the shift. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFixedValueThatReadsBothWaysSurvivesAMerge(boolean listTellsWhich) throws IOException {
        table.updateSchema().addColumn("c", Types.FixedType.ofLength(3)).commit();
        table.updateSpec().removeField("part").addField("c").commit();
        DataFile file = DataFiles.builder(table.spec())
                .copy(fileWith("\6YZ"))
                .withRecordCount(1000)
                .build();
        Prepared append = Prepared.append(table, file);
        edit(manifestOf(append), schema -> schema, records -> records.replace("\6\6YZ", "\6YZ"));
        if (!listTellsWhich) {
            AvroEdits.edit(
                    catalog.io,
                    append.snapshot().manifestListLocation(),
                    list -> list.getFirst().put("added_rows_count", 5L));
        }
        assertThat(commit(append).status()).isEqualTo(200);

        appendUntilMerged(() -> fileWith("ABC"));

        if (listTellsWhich) {
            assertThat(liveManifests()).doesNotContain(manifestOf(append));
            assertThat(table.newScan()
                            .filter(Expressions.equal("c", ByteBuffer.wrap("\6YZ".getBytes(UTF_8))))
                            .planFiles())
                    .extracting(task -> task.file().recordCount())
                    .containsExactly(1000L);
        } else {
            table.refresh();
            assertThat(table.currentSnapshot().allManifests(catalog.io)).anyMatch(it -> it.addedRowsCount() == 5);
        }
    }

    /** Readers take the path inside data_file, so that is the one to check. */
    @Test
    void aSecondPathOutsideTheFileHidesNothing() throws IOException {
        DataFile file = catalog.newFile(7);
        Prepared append = Prepared.append(table, file);
        String decoy = catalog.touch();
        edit(
                manifestOf(append),
                schema -> schema.substring(0, schema.lastIndexOf(']'))
                        + ",{\"name\":\"note\",\"type\":\"string\",\"field-id\":100}]}",
                record -> record + (char) (2 * decoy.length() % 128 + 128) + (char) (2 * decoy.length() / 128) + decoy);
        catalog.io.deleteFile(file.location());

        assertThat(text(commit(append))).contains(file.location() + " does not exist");
    }

    private DataFile fileWith(String value) {
        PartitionData partition = new PartitionData(table.spec().partitionType());
        partition.set(0, ByteBuffer.wrap(value.getBytes(UTF_8)));
        return Lake.describe(table).withPartition(partition).build();
    }

    /** Larger manifests are merged last, so these hold more files than the first. */
    private void appendUntilMerged(Supplier<DataFile> files) {
        for (int n = 0; n < 8; n++) {
            catalog.send(
                    Operation.APPEND,
                    "t",
                    TestCatalog.appendOf(table.spec(), files.get(), files.get()).toString());
        }
    }

    private List<String> liveManifests() {
        table.refresh();
        return table.currentSnapshot().allManifests(catalog.io).stream()
                .map(ManifestFile::path)
                .toList();
    }

    private String manifestOf(Prepared append) {
        return append.snapshot().allManifests(catalog.io).getFirst().path();
    }

    private Reply commit(Prepared commit) {
        return catalog.send(Operation.COMMIT_TABLE, "t", commit.request().toString());
    }

    /** Edits the schema's JSON and the bytes of the only record of an Avro file. */
    private void edit(String location, UnaryOperator<String> schema, UnaryOperator<String> record) throws IOException {
        ByteArrayOutputStream edited = new ByteArrayOutputStream();
        try (var in = new DataFileStream<>(catalog.io.newInputFile(location).newStream(), new GenericDatumReader<>());
                var out = new DataFileWriter<>(new GenericDatumWriter<>())) {
            in.getMetaKeys().stream()
                    .filter(key -> !key.startsWith("avro."))
                    .forEach(key -> out.setMeta(key, in.getMeta(key)));
            out.create(
                    new Schema.Parser(NameValidator.NO_VALIDATION)
                            .parse(schema.apply(in.getSchema().toString())),
                    edited);
            String bytes = new String(ByteBuffers.toByteArray(in.nextBlock()), ISO_8859_1);
            out.appendEncoded(ByteBuffer.wrap(record.apply(bytes).getBytes(ISO_8859_1)));
        }
        catalog.io.addFile(location, edited.toByteArray());
    }
}
