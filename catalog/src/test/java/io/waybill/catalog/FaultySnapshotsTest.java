package io.waybill.catalog;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots that disagree with their own manifests are put right or refused. */
class FaultySnapshotsTest {
    private final TestCatalog catalog = new TestCatalog();
    private Table table = catalog.create("t", Map.of());
    private final DataFile first = catalog.newFile(1);
    private final DataFile second = catalog.newFile(2);

    @Test
    void aManifestThatIsListedAsEmptyKeepsItsFiles() {
        Prepared append = Prepared.append(table, first);
        editList(append, list -> {
            list.getFirst().put("added_files_count", 0);
            list.getFirst().put("added_rows_count", 0L);
        });
        land(append);

        catalog.send(Operation.APPEND, "t", TestCatalog.appendOf(second).toString());

        assertHolds(table, first, second);
    }

    @Test
    void aManifestsLengthIsPutRight() {
        Prepared append = Prepared.append(table, first);
        editList(append, list -> list.getFirst().put("manifest_length", 100L));
        land(append);

        assertThat(table.currentSnapshot().allManifests(catalog.io))
                .allMatch(
                        it -> it.length() == catalog.io.newInputFile(it.path()).getLength());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRangeThatLeavesOutAFileIsPutRight(boolean hasBounds) {
        Prepared append = Prepared.append(table, first, second);
        editList(append, list -> {
            GenericRecord range = (GenericRecord) ((List<?>) list.getFirst().get("partitions")).getFirst();
            range.put("upper_bound", hasBounds ? ((ByteBuffer) range.get("lower_bound")).duplicate() : null);
            range.put("lower_bound", hasBounds ? range.get("lower_bound") : null);
        });
        land(append);

        assertThat(table.newScan().filter(Expressions.equal("part", 2)).planFiles())
                .hasSize(1);
        assertThat(table.currentSnapshot().dataManifests(catalog.io)).allMatch(it -> it.partitions() != null);
    }

    @Test
    void anOverstatedLeastSequenceNumberIsPutRight() {
        land(Prepared.append(table, first, second));
        Prepared delete =
                Prepared.of(table, t -> t.newDelete().deleteFile(second).commit());
        editList(delete, list -> list.getFirst().put("min_sequence_number", 2L));
        land(delete);

        assertThat(table.currentSnapshot().dataManifests(catalog.io))
                .extracting(ManifestFile::minSequenceNumber)
                .containsExactly(1L);
    }

    /** Such a list comes with a registered table, or from an older release. */
    @ParameterizedTest
    @ValueSource(strings = {"2", "100"})
    void aDeleteFileThatAnOverstatedNumberHidesStays(String countToMerge) {
        land(Prepared.append(table, first, second));
        table.newRowDelta().addDeletes(catalog.newDeletes(first, false, 2)).commit();
        Prepared delete =
                Prepared.of(table, t -> t.newDelete().deleteFile(second).commit());
        land(delete);
        editList(delete, list -> list.getFirst().put("min_sequence_number", 3L));
        catalog.failOver();
        table = catalog.table("t", "another");

        DataFile third = catalog.newFile(3);
        land(Prepared.append(table, third));
        table.updateProperties()
                .set("commit.manifest.min-count-to-merge", countToMerge)
                .commit();

        table.newDelete().deleteFile(third).commit();

        assertThat(Iterables.getOnlyElement(table.newScan().planFiles()).deletes())
                .hasSize(1);
        assertThat(table.currentSnapshot().dataManifests(catalog.io))
                .extracting(ManifestFile::minSequenceNumber)
                .contains(1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aCompactionKeepsAnEqualityDeleteThatLandedMeanwhile(int formatVersion) {
        recreate(formatVersion);
        land(Prepared.append(table, first));
        table.newRowDelta().addDeletes(catalog.newDeletes(first, true, 2)).commit();
        Snapshot start = table.currentSnapshot();
        DeleteFile later = catalog.newDeletes(first, true, 2);
        table.newRowDelta().addDeletes(later).commit();
        land(Prepared.append(table, second));

        table.newRewrite()
                .validateFromSnapshot(start.snapshotId())
                .dataSequenceNumber(start.sequenceNumber())
                .deleteFile(first)
                .addFile(catalog.newFile(1))
                .commit();

        FileScanTask compacted = Iterables.getOnlyElement(
                table.newScan().filter(Expressions.equal("part", 1)).planFiles());
        assertThat(compacted.deletes()).extracting(DeleteFile::location).containsExactly(later.location());
        assertThat(table.currentSnapshot().summary())
                .containsEntry("removed-delete-files", "1")
                .containsEntry("total-delete-files", "1")
                .containsEntry("total-equality-deletes", "1");
        assertThat(table.currentSnapshot().deleteManifests(catalog.io).stream()
                        .mapToInt(ManifestFile::deletedFilesCount)
                        .sum())
                .as("an expiry deletes what is marked as deleted")
                .isEqualTo(1);
    }

    /** The second has read the table without the delete, and its output is too new for it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noLaterStepOfItsTransactionMayRewriteRows(boolean rewrites) {
        Snapshot start = land(Prepared.append(table, first)).snapshot();
        table.newRowDelta().addDeletes(catalog.newDeletes(first, true, 2)).commit();
        land(Prepared.append(table, second));
        DataFile output = catalog.newFile(1);
        Prepared steps = Prepared.of(
                        table,
                        t -> t.newRewrite()
                                .validateFromSnapshot(start.snapshotId())
                                .dataSequenceNumber(start.sequenceNumber())
                                .deleteFile(first)
                                .addFile(output)
                                .commit())
                .then(t -> t.newFastAppend().appendFile(catalog.newFile(3)).commit());

        if (rewrites) {
            steps.then(t -> t.newRewrite()
                    .validateFromSnapshot(t.currentSnapshot().snapshotId())
                    .deleteFile(output)
                    .addFile(catalog.newFile(1))
                    .commit());
            assertRefused(steps.request(), 400, "dropped a delete file which still applies");
        } else {
            land(steps.then(t -> t.newDelete().deleteFile(second).commit()));
        }

        assertThat(table.newScan().filter(Expressions.equal("part", 1)).planFiles())
                .singleElement()
                .matches(task -> task.deletes().size() == 1);
    }

    @Test
    void aStepRemovesAFileThatAStepWhichWasPutRightHadMerged() {
        land(Prepared.append(table, first));
        land(Prepared.append(table, second));
        table.updateProperties().set("commit.manifest.min-count-to-merge", "2").commit();
        DataFile misstated = DataFiles.builder(table.spec())
                .copy(catalog.newFile(3))
                .withFileSizeInBytes(7)
                .build();

        land(Prepared.of(table, t -> t.newAppend().appendFile(misstated).commit())
                .then(t -> t.newDelete().deleteFile(first).commit()));

        assertHolds(table, second, misstated);
    }

    @Test
    void anEmptyObjectIsNoFileOfTheStatedSize() {
        catalog.io.addFile(first.location(), new byte[0]);

        assertRefused(Prepared.append(table, first).request(), 400, "is empty");
        assertThat(catalog.send(
                                Operation.APPEND,
                                "t",
                                TestCatalog.appendOf(first).toString())
                        .status())
                .isEqualTo(400);
    }

    @Test
    void anEmptyObjectIsRefusedThoughItsStatedSizeIsZero() {
        catalog.io.addFile(first.location(), new byte[0]);
        DataFile empty = DataFiles.builder(table.spec())
                .copy(first)
                .withFileSizeInBytes(0)
                .build();

        assertRefused(Prepared.append(table, empty).request(), 400, "is empty");
    }

    @Test
    void aCompactionThatKeepsItsInputIsRefused() {
        Prepared base = land(Prepared.append(table, first));
        Prepared compaction = Prepared.of(
                table,
                t -> t.newRewrite()
                        .deleteFile(first)
                        .addFile(catalog.newFile(1))
                        .commit());
        editList(compaction, list -> list.addAll(listOf(base)));

        assertRefused(compaction.request(), 422, "keeps it live");
        assertHolds(table, first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatWouldBeLiveTwiceIsRefused(boolean keepsOldManifest) {
        Prepared base = land(Prepared.append(table, first));
        catalog.advance(Duration.ofDays(2));
        Prepared rewrite =
                Prepared.of(table, t -> t.rewriteManifests().clusterBy(_ -> 0).commit());
        if (keepsOldManifest) {
            editList(rewrite, list -> list.addAll(listOf(base)));
        } else {
            editManifest(rewrite, entries -> entries.add(entries.getFirst()));
        }

        assertThat(commit(rewrite.request()).status()).isIn(409, 422);
        assertHolds(table, first);
    }

    @Test
    void aRewriteThatCallsOldFilesAddedIsRefused() {
        land(Prepared.append(table, first));
        table.newRowDelta().addDeletes(catalog.newDeletes(first, false, 2)).commit();
        Prepared rewrite =
                Prepared.of(table, t -> t.rewriteManifests().clusterBy(_ -> 0).commit());
        editManifest(rewrite, entries -> {
            entries.getFirst().put("status", 1);
            List.of("snapshot_id", "sequence_number", "file_sequence_number")
                    .forEach(field -> entries.getFirst().put(field, null));
        });

        assertRefused(rewrite.request(), 422, "must be marked as existing");
    }

    @Test
    void rowIdsPastThoseThatASnapshotClaimsAreNotGivenOutAgain() {
        recreate(3);
        ObjectNode request = Prepared.append(table, first, second).request();
        OnOneTable.snapshotIn(request).put("added-rows", 10);
        TestCatalog.metadata(commit(request));

        catalog.append("t");

        table.refresh();
        assertThat(table.newScan().planFiles())
                .extracting(task -> task.file().firstRowId())
                .containsExactlyInAnyOrder(0L, 10L, 20L);
    }

    @ParameterizedTest
    @CsvSource({"2, 3, true", "3, 2, false", "2, 1, true"})
    void aDeleteFileThatTheFormatForbidsIsRefused(int writtenFor, int formatVersion, boolean positions) {
        recreate(writtenFor);
        Prepared delete = Prepared.of(
                table,
                t -> t.newRowDelta()
                        .addDeletes(catalog.newDeletes(first, false, positions ? 2 : 3))
                        .commit());
        recreate(formatVersion);
        ObjectNode request = delete.request();
        request.putArray("requirements");
        OnOneTable.snapshotIn(request).remove(List.of("first-row-id", "added-rows"));
        if (formatVersion == 1) {
            OnOneTable.snapshotIn(request).remove("sequence-number");
        } else if (formatVersion == 3) {
            OnOneTable.snapshotIn(request).put("first-row-id", 0).put("added-rows", 0);
        }

        assertRefused(request, 400, "takes no new delete file");
    }

    @Test
    void aSummaryWithoutCountsAnnouncesNoLoss() {
        land(Prepared.append(table, first));
        Prepared overwrite = Prepared.append(table, second);
        editList(overwrite, List::removeLast);
        ObjectNode request = overwrite.request();
        OnOneTable.snapshotIn(request).putObject("summary").put("operation", "overwrite");

        assertRefused(request, 409, "would lose");
    }

    @Test
    void aPartitionsManifestIsRefusedUnderASpecWithoutPartitions() {
        table.updateSpec().removeField("part").commit();
        Prepared delete = Prepared.of(
                table,
                t -> t.newRowDelta()
                        .addDeletes(catalog.newDeletes(first, true, 2))
                        .commit());
        editList(
                delete,
                list -> list.getFirst().put("partition_spec_id", table.spec().specId()));

        assertRefused(delete.request(), 400, "The partition fields");
    }

    /** Spark's add_files deletes its manifests if the commit's reply is lost. */
    @Test
    void theManifestsOfASparkImportAreCopied() throws IOException {
        String staged = table.location() + "/metadata/stage-1-task-7-manifest-0-1f.avro";
        ManifestWriter<DataFile> writer = ManifestFiles.write(2, table.spec(), catalog.io.newOutputFile(staged), null);
        try (writer) {
            writer.add(first);
        }
        land(Prepared.of(
                table,
                t -> t.newAppend().appendManifest(writer.toManifestFile()).commit()));

        catalog.io.deleteFile(staged);

        assertHolds(table, first);
    }

    /** Its second try reuses manifests that spell out the numbers of the first. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aTransactionThatRewritesManifestsLandsAfterALostRace(int formatVersion) {
        recreate(formatVersion);
        land(Prepared.append(table, first));
        Transaction both = catalog.table("t", "slow").newTransaction();
        both.newFastAppend().appendFile(second).commit();
        both.rewriteManifests().clusterBy(_ -> 0).commit();
        DataFile rivals = catalog.newFile(3);
        land(Prepared.append(table, rivals));

        both.commitTransaction();

        assertHolds(table, first, second, rivals);
        assertThat(table.newScan().planFiles())
                .extracting(task -> task.file().dataSequenceNumber())
                .containsExactlyInAnyOrder(1L, 2L, 3L);
        if (formatVersion == 3) {
            assertThat(table.newScan().planFiles())
                    .extracting(task -> task.file().firstRowId())
                    .doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "false, 9", "true, 1", "true, 9"})
    void aWrongFileSizeIsPutRight(boolean standard, int count) {
        DataFile[] files = Stream.generate(() -> DataFiles.builder(table.spec())
                        .copy(catalog.newFile(1))
                        .withFileSizeInBytes(500)
                        .build())
                .limit(count)
                .toArray(DataFile[]::new);

        Reply reply = standard
                ? commit(Prepared.append(table, files).request())
                : catalog.send(
                        Operation.APPEND, "t", TestCatalog.appendOf(files).toString());

        assertThat(reply.status()).as(text(reply)).isEqualTo(200);
        assertHolds(table, files);
        assertThat(table.newScan().planFiles()).allMatch(task -> task.file().fileSizeInBytes() == 1);
        assertThat(table.currentSnapshot().summary()).containsEntry("total-files-size", "" + count);
    }

    @Test
    void aTransactionLandsThoughItsFirstSnapshotIsPutRight() {
        land(Prepared.append(table, first));
        DataFile wrong = DataFiles.builder(table.spec())
                .copy(second)
                .withFileSizeInBytes(500)
                .build();

        land(Prepared.append(table, wrong)
                .then(t -> t.rewriteManifests().clusterBy(_ -> 0).commit()));

        assertHolds(table, first, second);
        assertThat(table.newScan().planFiles()).allMatch(task -> task.file().fileSizeInBytes() == 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"#2", "?v=2"})
    void aNameThatReadersWouldCutIsRefused(String ending) {
        catalog.io.addFile(first.location() + ending, new byte[1]);
        DataFile odd = DataFiles.builder(table.spec())
                .copy(first)
                .withPath(first.location() + ending)
                .build();

        assertRefused(Prepared.append(table, odd).request(), 400, "cannot hold ? or #");
        assertThat(catalog.send(Operation.APPEND, "t", TestCatalog.appendOf(odd).toString())
                        .status())
                .isEqualTo(400);
    }

    @Test
    void aCommitThatChangesNothingFailsNoTransaction() {
        Transaction alter = table.newTransaction();
        alter.updateSchema().addColumn("note", Types.StringType.get()).commit();
        Request empty = catalog.request(Operation.COMMIT_TABLE, "t", "{\"requirements\": [], \"updates\": []}");
        Reply reply = catalog.owner.handle(empty);

        alter.commitTransaction();

        assertThat(TestCatalog.metadata(catalog.other.handle(empty)).metadataFileLocation())
                .isEqualTo(TestCatalog.metadata(reply).metadataFileLocation());
    }

    /** A later snapshot of the same request may replace one of them. */
    @Test
    void aListThatIsPutRightKeepsItsParentsManifests() {
        table.updateProperties().set("commit.manifest.min-count-to-merge", "2").commit();
        Stream.generate(() -> catalog.newFile(0)).limit(8).forEach(file -> land(Prepared.append(table, file)));
        Prepared append = Prepared.append(table, first);
        editList(append, list -> list.getFirst().put("manifest_length", 100L));
        land(append);

        assertThat(table.currentSnapshot().allManifests(catalog.io)).hasSize(9);
    }

    /** Java's range for these leaves both out in the order of other readers. */
    @Test
    void aRangeOfUuidsThatHoldsOnlyForJavaIsDropped() {
        assertThat(appendUuidsOfBothSigns()).noneMatch(it -> it.partitions() != null && it.addedFilesCount() == 2);
    }

    @Test
    void everyManifestOfUuidsHasRanges() {
        assertThat(appendUuidsOfBothSigns()).allMatch(it -> it.partitions() != null);
    }

    @Test
    void everyManifestOfThreeUuidFieldsHasRanges() {
        List<String> fields = List.of("u", "v", "w");
        table.updateSpec().removeField("part").commit();
        for (String field : fields) {
            table.updateSchema().addColumn(field, Types.UUIDType.get()).commit();
            table.updateSpec().addField(field).commit();
        }
        land(Prepared.append(
                table,
                Stream.of(new UUID(1, 1), new UUID(-1, 1))
                        .map(uuid -> Lake.describe(table)
                                .withPartitionPath("u=%s/v=%<s/w=%s".formatted(new UUID(1, 1), uuid))
                                .build())
                        .toArray(DataFile[]::new)));

        assertThat(table.currentSnapshot().dataManifests(catalog.io)).allMatch(it -> it.partitions() != null);
    }

    private List<ManifestFile> appendUuidsOfBothSigns() {
        table.updateSchema().addColumn("u", Types.UUIDType.get()).commit();
        table.updateSpec().removeField("part").addField("u").commit();
        land(Prepared.append(
                table,
                Stream.of(new UUID(1, 1), new UUID(-1, 1))
                        .map(uuid -> Lake.describe(table)
                                .withPartitionPath("u=" + uuid)
                                .build())
                        .toArray(DataFile[]::new)));
        return table.currentSnapshot().dataManifests(catalog.io);
    }

    private void recreate(int formatVersion) {
        catalog.send(Operation.DROP_TABLE, "t", "");
        table = catalog.create("t", Map.of("format-version", "" + formatVersion));
    }

    private List<GenericRecord> listOf(Prepared commit) {
        return AvroEdits.read(catalog.io, commit.snapshot().manifestListLocation());
    }

    private void editList(Prepared commit, Consumer<List<GenericRecord>> edit) {
        AvroEdits.edit(catalog.io, commit.snapshot().manifestListLocation(), edit);
    }

    private void editManifest(Prepared commit, Consumer<List<GenericRecord>> edit) {
        AvroEdits.edit(
                catalog.io, listOf(commit).getFirst().get("manifest_path").toString(), edit);
    }

    private void assertRefused(ObjectNode request, int status, String words) {
        Reply reply = commit(request);
        assertThat(text(reply)).contains(words);
        assertThat(reply.status()).isEqualTo(status);
    }

    private Prepared land(Prepared commit) {
        TestCatalog.metadata(commit(commit.request()));
        table.refresh();
        return commit;
    }

    private Reply commit(ObjectNode request) {
        return catalog.send(Operation.COMMIT_TABLE, "t", request.toString());
    }
}
