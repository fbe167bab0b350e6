package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the catalog takes from a principal whose grant allows only appends. */
class AppendOnlyTest extends OnOneTable {
    private static final Clearance APPENDER = new Clearance(
            List.of(), true, null, true, null, Map.of(List.of("db", NAME.name()), Clearance.Proviso.ONLY_APPENDS));

    /** The place of that field in a data file, whose builder takes no negative count. */
    private static final int RECORD_COUNT = 5;

    private DataFile first;

    @BeforeEach
    void fill() {
        table.updateProperties()
                .set("write.data.path", catalog.warehouse + "/data")
                .set("commit.manifest.min-count-to-merge", "2")
                .commit();
        first = newFile();
        table.newAppend().appendFile(first).commit();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void appendsLandThoughTheyMergeManifestsOrAreRebased(int formatVersion) {
        recreate(formatVersion);
        fill();
        if (formatVersion > 1) {
            table.newRowDelta().addDeletes(newDeletes()).commit();
        }
        Prepared overtaken = Prepared.of(table, this::append);
        Prepared merging = Prepared.of(table, this::append).then(this::append);
        assertThat(merging.snapshot().dataManifests(table.io())).hasSize(1);

        TestCatalog.metadata(send(merging.request()));
        TestCatalog.metadata(send(overtaken.request()));
        assertThat(send(Operation.APPEND, appendOf(newFile())).status()).isEqualTo(200);

        table.refresh();
        assertThat(table.currentSnapshot().summary()).containsEntry("total-data-files", "5");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void anAppendMayMergePartitionedManifestsOfDeletesAndOfAnEarlierFormat(int formatVersion) {
        call(Operation.DROP_TABLE, "");
        table = catalog.create(
                NAME.name(), Map.of("format-version", "1", "write.data.path", catalog.warehouse + "/data"));
        List<DataFile> files = List.of(catalog.newFile(1), catalog.newFile(2), catalog.newFile(3));
        files.forEach(file -> table.newFastAppend().appendFile(file).commit());
        table.updateProperties().set("format-version", "" + formatVersion).commit();
        table.newRowDelta()
                .addDeletes(catalog.newDeletes(files.get(0), false, formatVersion))
                .commit();
        table.newRowDelta()
                .addDeletes(catalog.newDeletes(files.get(1), true, formatVersion))
                .commit();
        table.newDelete().deleteFile(files.get(2)).commit();
        table.updateProperties().set("commit.manifest.min-count-to-merge", "2").commit();

        DataFile added = catalog.newFile(4);
        withColumns(added.location());
        Prepared merging =
                Prepared.of(table, it -> it.newAppend().appendFile(added).commit());

        assertThat(merging.snapshot().allManifests(table.io())).hasSize(2);
        assertThat(TestCatalog.metadata(send(merging.request()))
                        .currentSnapshot()
                        .snapshotId())
                .isEqualTo(merging.snapshot().snapshotId());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aMergingAppendLandsAfterEachEvolutionOfItsTable(int formatVersion) {
        recreate(formatVersion);
        fill();
        for (Runnable evolution : List.<Runnable>of(
                () -> table.updateSchema()
                        .addColumn("f", Types.FloatType.get())
                        .addColumn("i", Types.IntegerType.get())
                        .addColumn("u", Types.UUIDType.get())
                        .addColumn("d", Types.DecimalType.of(4, 2))
                        .addColumn("b", Types.BinaryType.get())
                        .commit(),
                () -> table.updateSpec()
                        .addField("f")
                        .addField("i")
                        .addField("u")
                        .addField("d")
                        .addField("b")
                        .commit(),
                () -> table.updateSchema()
                        .updateColumn("f", Types.DoubleType.get())
                        .updateColumn("i", Types.LongType.get())
                        .updateColumn("d", Types.DecimalType.of(20, 2))
                        .commit(),
                () -> table.updateSpec().renameField("f", "an f").commit(),
                () -> table.updateSpec().removeField("i").commit(),
                () -> table.manageSnapshots().setMinSnapshotsToKeep("main", 5).commit(),
                () -> table.updateProperties().set("format-version", "3").commit(),
                () -> table.newDelete().deleteFile(first).commit(),
                () -> table.rewriteManifests().clusterBy(DataFile::location).commit())) {
            evolution.run();
            for (int i = 0; i < 2; i++) {
                DataFile file = newPartitionedFile();
                TestCatalog.metadata(send(
                        Prepared.of(table, it -> it.newAppend().appendFile(file).commit())
                                .request()));
                table.refresh();
            }
        }
        assertThat(table.currentSnapshot().summary()).containsEntry("total-data-files", "18");
    }

    @Test
    void anAppendMayStartABranchBeStagedOrBringItsOwnStatistics() {
        for (Consumer<Table> change : List.<Consumer<Table>>of(
                it -> it.newAppend().appendFile(newFile()).toBranch("audit").commit(),
                it -> it.newAppend().appendFile(newFile()).stageOnly().commit(),
                it -> {
                    append(it);
                    setStatistics(it);
                })) {
            TestCatalog.metadata(send(Prepared.of(table, change).request()));
            table.refresh();
        }
        assertThat(table.snapshots()).hasSize(4);
    }

    @Test
    void noOtherChangeOfMetadataLandsAloneOrBesideAnAppend() {
        long old = table.currentSnapshot().snapshotId();
        append(table);

        for (Consumer<Table> change : List.<Consumer<Table>>of(
                it -> it.updateProperties().set("a", "b").commit(),
                it -> it.updateSchema().addColumn("more", Types.LongType.get()).commit(),
                it -> it.manageSnapshots().rollbackTo(old).commit(),
                it -> it.manageSnapshots().createTag("tag", old).commit(),
                it -> it.manageSnapshots().setMaxSnapshotAgeMs("main", 1).commit(),
                it -> it.expireSnapshots()
                        .expireSnapshotId(old)
                        .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                        .commit(),
                this::setStatistics)) {
            assertRefused(Prepared.of(table, change).request(), "has the update");
            assertRefused(Prepared.of(table, change).then(this::append).request(), "has the update");
        }
    }

    @Test
    void anAppendCannotSetItsBranchsRetention() {
        ObjectNode request = Prepared.of(
                        table,
                        it -> it.newAppend()
                                .appendFile(newFile())
                                .toBranch("audit")
                                .commit())
                .request();
        ((ObjectNode) request.findParent("ref-name")).put("max-snapshot-age-ms", 1);

        assertRefused(request, "retention of audit");
    }

    @Test
    void deletionsAreRefusedWhateverTheirSummarySays() {
        assertRefused(
                Prepared.of(table, it -> it.newDelete().deleteFile(first).commit())
                        .request(),
                "removes");

        ObjectNode disguised = Prepared.of(
                        table, it -> it.newRowDelta().addDeletes(newDeletes()).commit())
                .request();
        snapshotIn(disguised).putObject("summary").put("operation", "append");
        assertRefused(disguised, "adds a delete file");
    }

    @Test
    void anOverwriteThatOnlyAddsRowsLands() {
        ObjectNode overwrite = Prepared.of(table, this::append).request();
        snapshotIn(overwrite).withObjectProperty("summary").put("operation", "overwrite");

        assertThat(send(overwrite).status()).isEqualTo(200);
    }

    @Test
    void aSnapshotWithoutAParentCannotReplaceTheTablesRows() {
        ObjectNode request = Prepared.of(table, it -> {
                    var ops = ((HasTableOperations) it).operations();
                    ops.commit(
                            ops.current(),
                            TableMetadata.buildFrom(ops.current())
                                    .removeRef("main")
                                    .build());
                    append(it);
                })
                .request();
        ((ArrayNode) request.get("updates")).remove(0);
        snapshotIn(request).withObjectProperty("summary").put("operation", "overwrite");

        assertRefused(request, "replaces the history of main");
    }

    @Test
    void aRewrittenManifestMustDescribeEachFileAsBefore() throws IOException {
        for (UnaryOperator<DataFiles.Builder> edit : List.<UnaryOperator<DataFiles.Builder>>of(
                it -> it.withMetrics(metrics(8)), it -> it.withRecordCount(0), it -> it.withFileSizeInBytes(99))) {
            assertRefused(
                    relisted(edit.apply(DataFiles.builder(table.spec()).copy(first))
                            .build()),
                    "redescribes");
        }
        assertThat(send(relisted(first)).status()).isEqualTo(200);
    }

    @Test
    void aNegativeRecordCountCannotTakeRowsOutOfACount() {
        DataFile file = newFile();
        StructLike fields = (StructLike) file;
        fields.set(RECORD_COUNT, -1L);
        assertThat(file.recordCount()).isEqualTo(-1);

        assertRefused(staged(file), "negative");
    }

    @Test
    void statisticsCannotNameAFileThatTheTableNeeds() {
        for (String needed : Iterables.concat(List.of(first.location()), metadataFiles())) {
            Reply reply = send(Prepared.of(table, this::append)
                    .then(it -> setStatistics(it, needed))
                    .request());

            // A client would delete the file on a 403, so one that is known to hold rows gets a 422.
            assertThat(reply.status()).isEqualTo(needed.equals(first.location()) ? 422 : 403);
            assertThat(TestCatalog.text(reply)).contains("as statistics");
        }
    }

    @Test
    void theTablesMetadataCannotBeAddedAsData() {
        for (String needed : metadataFiles()) {
            DataFile file = newFile(needed);
            assertRefused(staged(file), "as data");
            assertThat(TestCatalog.text(send(Operation.APPEND, appendOf(file).put("branch", "side"))))
                    .contains("ForbiddenException", "as data");
        }
    }

    @Test
    void aManifestCannotLieWhereItCouldLaterPassForData() throws IOException {
        ManifestWriter<DataFile> writer =
                ManifestFiles.write(2, table.spec(), table.io().newOutputFile(table.location() + "/data/m.avro"), null);
        try (writer) {
            writer.add(newFile());
        }
        ObjectNode request = Prepared.of(
                        table,
                        it -> it.newFastAppend()
                                .appendManifest(writer.toManifestFile())
                                .commit())
                .request();

        assertRefused(request, "as metadata");
    }

    @Test
    void dataMayBeAvroOrShareItsDirectoryWithMetadata() {
        for (String name : List.of("/data/a.avro", "/data/p=partition-stats-/b", "/metadata/c.parquet")) {
            TestCatalog.metadata(send(staged(newFile(withColumns(table.location() + name)))));
            table.refresh();
        }
    }

    @Test
    void aSnapshotCannotShareAnothersManifestListThoughItMayAddNothing() {
        ObjectNode empty = Prepared.of(
                        table, it -> it.newFastAppend().stageOnly().commit())
                .request();
        ObjectNode sharing = empty.deepCopy();
        snapshotIn(sharing).put("manifest-list", table.currentSnapshot().manifestListLocation());

        assertRefused(sharing, "another snapshot");
        TestCatalog.metadata(send(empty));
    }

    @Test
    void aBackdatedAppendDoesNotMakeItsAncestorsExpire() {
        ObjectNode backdated = Prepared.of(table, this::append).request();
        snapshotIn(backdated).put("timestamp-ms", 1);
        TestCatalog.metadata(send(backdated));
        table.refresh();
        append(table);

        assertThat(table.expireSnapshots().expireOlderThan(2).apply()).isEmpty();
    }

    /** An engine's expiry would delete each of these with a snapshot that named it as something else. */
    private List<String> metadataFiles() {
        Snapshot head = table.currentSnapshot();
        return List.of(
                head.manifestListLocation(),
                head.allManifests(table.io()).getFirst().path(),
                catalog.load(NAME.name()).metadataFileLocation());
    }

    private ObjectNode staged(DataFile file) {
        return Prepared.of(
                        table,
                        it -> it.newFastAppend().appendFile(file).stageOnly().commit())
                .request();
    }

    /** A snapshot whose only manifest has this entry in place of the first file's. */
    private ObjectNode relisted(DataFile file) throws IOException {
        Snapshot head = table.currentSnapshot();
        ManifestWriter<DataFile> writer = ManifestFiles.write(
                2,
                table.spec(),
                table.io().newOutputFile(table.location() + "/metadata/" + catalog.newKey() + ".avro"),
                null);
        try (writer) {
            writer.existing(file, head.snapshotId(), head.sequenceNumber(), head.sequenceNumber());
        }
        ManifestFile old = head.allManifests(table.io()).getFirst();
        return Prepared.of(
                        table,
                        it -> it.rewriteManifests()
                                .deleteManifest(old)
                                .addManifest(writer.toManifestFile())
                                .commit())
                .request();
    }

    private void append(Table to) {
        to.newAppend().appendFile(newFile()).commit();
    }

    /** A sink would take the claim for its own last commit, and skip its commits up to that position. */
    @ParameterizedTest
    @CsvSource({
        "flink.job-id=j flink.operator-id=o, flink.job-id=j flink.operator-id=o",
        "flink.job-id=j flink.operator-id=o, flink.job-id=j",
        "flink.job-id=j, flink.job-id=j flink.operator-id=o/p",
        "flink.sink-id=s flink.operator-id=o, flink.sink-id=s",
        "spark.sql.streaming.queryId=q, spark.sql.streaming.queryId=q spark.sql.streaming.epochId=99",
        "kafka.connect.offsets.t.g=1, kafka.connect.offsets.t.g=99"
    })
    void anAppenderCannotClaimACheckpointOfAnotherPrincipalsStream(String owners, String claimed) {
        assertThat(checkpoint("sink", owners).status()).isEqualTo(200);
        table.newAppend().appendFile(newFile()).commit();
        table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        assertThat(TestCatalog.text(checkpoint("other", claimed)))
                .contains("ForbiddenException", "another principal's stream");
        assertRefused(
                Prepared.append(table, summaryOf(claimed), List.of(newFile())).request(), "another principal's stream");
        assertThat(checkpoint("sink", claimed).status()).isEqualTo(200);
    }

    @Test
    void aStreamPassesToThePrincipalThatContinuesItWithTheGrantWrite() {
        String stream = "flink.job-id=j flink.operator-id=o";
        assertThat(checkpoint("sink", stream).status()).isEqualTo(200);
        assertThat(checkpoint("heir", "flink.job-id=j2").status()).isEqualTo(200);

        assertThat(checkpoint("heir", stream, Clearance.FULL).status()).isEqualTo(200);

        assertThat(checkpoint("heir", stream).status()).isEqualTo(200);
        assertThat(checkpoint("sink", stream).status()).isEqualTo(403);
    }

    private Reply checkpoint(String principal, String summary) {
        return checkpoint(principal, summary, APPENDER);
    }

    private Reply checkpoint(String principal, String summary, Clearance clearance) {
        Caller caller = catalog.caller(principal, catalog.newKey(), null)
                .as(Principal.named(principal))
                .with(clearance);
        ObjectNode body = appendOf(newFile()).putPOJO("summary", summaryOf(summary));
        return catalog.owner.handle(catalog.request(Operation.APPEND, NAME.name(), body.toString(), caller));
    }

    private static Map<String, String> summaryOf(String pairs) {
        return Splitter.on(' ').withKeyValueSeparator('=').split(pairs);
    }

    private void setStatistics(Table of) {
        String path = of.location() + "/metadata/" + catalog.newKey() + ".stats";
        catalog.io.addFile(path, new byte[1]);
        setStatistics(of, path);
    }

    private static void setStatistics(Table of, String path) {
        of.updateStatistics()
                .setStatistics(new GenericStatisticsFile(
                        of.currentSnapshot().snapshotId(),
                        path,
                        of.io().newInputFile(path).getLength(),
                        1,
                        List.of()))
                .commit();
    }

    private DataFile newFile() {
        return newFile(withColumns(catalog.touch()));
    }

    private String withColumns(String path) {
        try {
            Avro.write(table.io().newOutputFile(path))
                    .schema(table.schema())
                    .overwrite()
                    .build()
                    .close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return path;
    }

    private DataFile newFile(String path) {
        return DataFiles.builder(table.spec())
                .withPath(path)
                .withFormat("avro")
                .withFileSizeInBytes(table.io().newInputFile(path).getLength())
                .withMetrics(metrics(7))
                .build();
    }

    private DataFile newPartitionedFile() {
        List<String> values = table.spec().partitionType().fields().stream()
                .map(field -> switch (field.type().typeId()) {
                    case UUID -> "0b6f2c1e-7d55-4b0a-9a43-52c8f1e0d9aa";
                    case INTEGER, LONG -> "7";
                    default -> "0.10";
                })
                .toList();
        DataFiles.Builder file = DataFiles.builder(table.spec())
                .withInputFile(table.io().newInputFile(withColumns(catalog.touch())))
                .withMetrics(metrics(7));
        return (values.isEmpty() ? file : file.withPartitionValues(values)).build();
    }

    private DeleteFile newDeletes() {
        return FileMetadata.deleteFileBuilder(table.spec())
                .ofEqualityDeletes(1)
                .withPath(catalog.touch())
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .build();
    }

    private static Metrics metrics(long id) {
        var bounds = Map.of(1, Conversions.toByteBuffer(Types.LongType.get(), id));
        return new Metrics(1L, null, Map.of(1, 1L), Map.of(1, 0L), null, bounds, bounds);
    }

    private void assertRefused(ObjectNode request, String reason) {
        String before = catalog.load(NAME.name()).metadataFileLocation();
        assertThat(TestCatalog.text(send(request))).contains("ForbiddenException", reason);
        assertThat(catalog.load(NAME.name()).metadataFileLocation()).isEqualTo(before);
    }

    private Reply send(ObjectNode commit) {
        return send(Operation.COMMIT_TABLE, commit);
    }

    private Reply send(Operation operation, ObjectNode body) {
        Caller caller = catalog.caller("appender", catalog.newKey(), null).with(APPENDER);
        return catalog.owner.handle(catalog.request(operation, NAME.name(), body.toString(), caller));
    }
}
