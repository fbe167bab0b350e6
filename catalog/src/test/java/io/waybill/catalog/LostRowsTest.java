package io.waybill.catalog;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.ForeignWriter.Habit;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Snapshot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways in which users of other catalogs have lost rows that were acknowledged. */
class LostRowsTest extends OnOneTable {
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aRetryThatKeepsItsOldManifestListLosesNobodysFiles(boolean updatesItsParentId, boolean rebase) {
        List<DataFile> files = Lake.files(table, 3);
        land(Prepared.append(table, files.get(0)));
        ObjectNode retry = Prepared.append(table, files.get(2)).request();
        Snapshot head = land(Prepared.append(table, files.get(1))).snapshot();

        baseIn(retry).put("snapshot-id", head.snapshotId());
        snapshotIn(retry).put("sequence-number", head.sequenceNumber() + 1);
        if (updatesItsParentId) {
            snapshotIn(retry).put("parent-snapshot-id", head.snapshotId());
        }
        assertThat(call(Operation.COMMIT_TABLE, retry, catalog.newKey(), rebase).status())
                .isEqualTo(409);
        assertHolds(table, files.subList(0, 2));
    }

    /** The other writer swapped one file for another, so the number of files gives nothing away. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldManifestListDoesNotUndoAnOverwrite(boolean mergesManifests) {
        table.updateProperties()
                .set("commit.manifest.min-count-to-merge", mergesManifests ? "2" : "100")
                .commit();
        List<DataFile> files = Lake.files(table, 3);
        land(Prepared.append(table, files.get(0)));
        Prepared retry =
                Prepared.of(table, t -> t.newAppend().appendFile(files.get(2)).commit());
        assertThat(retry.snapshot().allManifests(catalog.io)).hasSize(mergesManifests ? 1 : 2);
        table.newOverwrite().deleteFile(files.get(0)).addFile(files.get(1)).commit();

        assertThat(sendAsIfBuiltOnTheHead(retry).status()).isEqualTo(409);
        assertHolds(table, files.get(1));
    }

    /** Here the stale list loses no file: it brings back one that was deleted. */
    @Test
    void anOldManifestListDoesNotUndoADelete() {
        List<DataFile> files = Lake.files(table, 2);
        land(Prepared.append(table, files.get(0)));
        Prepared retry = Prepared.append(table, files.get(1));
        table.newDelete().deleteFile(files.get(0)).commit();

        assertThat(sendAsIfBuiltOnTheHead(retry).status()).isEqualTo(409);
        assertHolds(table);
    }

    /** Nor may it drop a delete file, which would bring rows back just the same. */
    @Test
    void anOldManifestListDoesNotDropADeleteFile() {
        List<DataFile> files = Lake.files(table, 2);
        land(Prepared.append(table, files.get(0)));
        Prepared retry = Prepared.append(table, files.get(1));
        table.newRowDelta().addDeletes(equalityDelete()).commit();

        assertThat(sendAsIfBuiltOnTheHead(retry).status()).isEqualTo(409);
        assertHolds(table, files.get(0));
    }

    /** Its summary looks like that of a writer which does not count the delete files that it drops. */
    @Test
    void anOldCompactionDoesNotDropALaterDeleteFile() {
        List<DataFile> files = Lake.files(table, 2);
        land(Prepared.append(table, files.get(0)));
        Prepared retry = Prepared.of(
                table,
                t -> t.newRewrite()
                        .deleteFile(files.get(0))
                        .addFile(files.get(1))
                        .commit());
        table.newRowDelta().addDeletes(equalityDelete()).commit();

        assertThat(sendAsIfBuiltOnTheHead(retry).status()).isEqualTo(409);
        assertHolds(table, files.get(0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUncountedDeleteFileGoesWithItsData(boolean olderDataStays) {
        List<DataFile> files = Lake.files(table, 3);
        land(Prepared.append(table, files.get(0)));
        land(Prepared.append(table, files.get(1)));
        DeleteFile deletes = FileMetadata.deleteFileBuilder(table.spec())
                .ofPositionDeletes()
                .withReferencedDataFile(files.get(1).location())
                .withPath(Lake.write(table))
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .build();
        table.newRowDelta().addDeletes(deletes).commit();
        Prepared compaction = Prepared.of(table, t -> {
            RewriteFiles rewrite =
                    t.newRewrite().validateFromSnapshot(t.currentSnapshot().snapshotId());
            files.subList(olderDataStays ? 1 : 0, 2).forEach(rewrite::deleteFile);
            rewrite.deleteFile(deletes).addFile(files.get(2)).commit();
        });

        ObjectNode request = new ForeignWriter(catalog.io, Set.of(Habit.DROPS_MANIFESTS)).request(compaction);

        assertThat(TestCatalog.metadata(call(Operation.COMMIT_TABLE, request))
                        .currentSnapshot()
                        .deleteManifests(catalog.io))
                .isEmpty();
        assertHolds(table, olderDataStays ? List.of(files.get(0), files.get(2)) : List.of(files.get(2)));
    }

    @Test
    void anOverstatedSequenceNumberDoesNotMakeADeleteFileObsolete() {
        DataFile data = file(table);
        land(Prepared.append(table, data));
        table.newRowDelta().addDeletes(equalityDelete()).commit();
        Prepared regrouping =
                Prepared.of(table, t -> t.rewriteManifests().clusterBy(_ -> 0).commit());
        AvroEdits.edit(catalog.io, regrouping.snapshot().manifestListLocation(), list -> {
            list.removeIf(manifest -> manifest.get("content").equals(1));
            list.forEach(manifest -> manifest.put("min_sequence_number", manifest.get("sequence_number")));
        });

        assertThat(commit(regrouping).status()).isEqualTo(409);
        table.refresh();
        assertThat(table.currentSnapshot().deleteManifests(catalog.io)).hasSize(1);
    }

    /** Format version 1 lets a list leave its counts out, which must not pass for an empty table. */
    @ParameterizedTest
    @CsvSource({"true, 200", "false, 409"})
    void anOverwriteWithoutCountsMayDropFilesOnlyIfItLeavesNone(boolean leavesNone, int status) {
        recreate(1);
        land(Prepared.append(table, file(table)));
        Prepared overwrite = Prepared.append(table, file(table));
        AvroEdits.edit(catalog.io, overwrite.snapshot().manifestListLocation(), list -> {
            list.getFirst().put("added_files_count", null);
            list.subList(leavesNone ? 0 : 1, 2).clear();
        });
        ObjectNode request = overwrite.request();
        snapshotIn(request).putObject("summary").put("operation", "overwrite");

        assertThat(call(Operation.COMMIT_TABLE, request).status()).isEqualTo(status);
    }

    /** ClickHouse answers a count of rows from the total. */
    @Test
    void aRebasedAppendWithoutCountsAddsItsRowsToTheTotal() {
        List<DataFile> files = Lake.files(table, 2);
        ObjectNode slow = Prepared.append(table, files.get(1)).request();
        snapshotIn(slow).withObject("summary").retain("operation");
        land(Prepared.append(table, files.get(0)));

        assertThat(TestCatalog.metadata(call(Operation.COMMIT_TABLE, slow))
                        .currentSnapshot()
                        .summary())
                .containsEntry("total-records", "2");
    }

    @Test
    void anUncountedDeleteFileCannotGoWhileItsDataStays() {
        DataFile file = file(table);
        land(Prepared.append(table, file));
        table.newRowDelta().addDeletes(equalityDelete()).commit();
        Prepared overwrite =
                Prepared.of(table, t -> t.newOverwrite().addFile(file(t)).commit());
        AvroEdits.edit(
                catalog.io,
                overwrite.snapshot().manifestListLocation(),
                list -> list.removeIf(manifest -> manifest.get("content").equals(1)));

        assertThat(commit(overwrite).status()).isEqualTo(409);
        assertHolds(table, file);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFirstInsertThatLostDoesNotReplaceTheWinner(boolean rebase) {
        List<DataFile> files = Lake.files(table, 2);
        ObjectNode retry = Prepared.append(table, files.get(1)).request();
        Snapshot head = land(Prepared.append(table, files.get(0))).snapshot();
        baseIn(retry).put("snapshot-id", head.snapshotId());
        snapshotIn(retry).put("sequence-number", head.sequenceNumber() + 1);

        Reply answer = call(Operation.COMMIT_TABLE, retry, catalog.newKey(), rebase);

        assertThat(answer.status()).isEqualTo(409);
        assertHolds(table, files.get(0));
    }

    @Test
    void anAppendThatNamesNoParentExtendsTheHeadThatItAsserts() {
        List<DataFile> files = Lake.files(table, 2);
        Snapshot head = land(Prepared.append(table, files.get(0))).snapshot();
        ObjectNode request = Prepared.append(table, files.get(1)).request();
        snapshotIn(request).remove("parent-snapshot-id");

        TestCatalog.metadata(call(Operation.COMMIT_TABLE, request));

        assertHolds(table, files);
        assertThat(table.currentSnapshot().parentId()).isEqualTo(head.snapshotId());
        assertThat(call(Operation.COMMIT_TABLE, request).status())
                .as("its resend")
                .isEqualTo(200);
        assertThat(call(Operation.APPEND, appendOf(files.get(0))).status()).isEqualTo(422);
        assertHolds(table, files);
    }

    /** In a table with a history, such a parent may have expired, and its files may be on their way out. */
    @ParameterizedTest
    @CsvSource({"false, 200", "true, 409"})
    void onlyATablesFirstSnapshotMayNameAnUnknownParent(boolean hasHistory, int status) {
        if (hasHistory) {
            land(Prepared.append(table, file(table)));
        }
        ObjectNode request = Prepared.of(
                        table,
                        t -> t.newFastAppend()
                                .appendFile(file(t))
                                .toBranch("copy")
                                .commit())
                .request();
        snapshotIn(request).put("parent-snapshot-id", 7);

        assertThat(call(Operation.COMMIT_TABLE, request).status()).isEqualTo(status);
    }

    @ParameterizedTest
    @CsvSource({"false, 200", "true, 422"})
    void aFirstSnapshotWithAnUnknownParentMayHaveAChildInItsRequest(boolean repeatsFile, int status) {
        DataFile first = file(table);
        Prepared both = Prepared.of(
                table, t -> t.newFastAppend().appendFile(first).toBranch("copy").commit());
        both.then(t -> t.newFastAppend()
                .appendFile(repeatsFile ? first : file(t))
                .toBranch("copy")
                .commit());
        ObjectNode request = both.request();
        ((ObjectNode) request.findValue("snapshot")).put("parent-snapshot-id", 7);

        assertThat(call(Operation.COMMIT_TABLE, request).status()).isEqualTo(status);
    }

    /** After a restore, that parent may be a lost snapshot of the same run. */
    @Test
    void aRunMayNotNameAnUnknownParent() {
        ObjectNode request = Prepared.of(
                        table,
                        t -> t.newFastAppend()
                                .appendFile(file(t))
                                .set("waybill.writer", "loader")
                                .set("waybill.writer-sequence", "1")
                                .toBranch("copy")
                                .commit())
                .request();
        snapshotIn(request).put("parent-snapshot-id", 7);

        assertThat(call(Operation.COMMIT_TABLE, request).status()).isEqualTo(409);
    }

    @Test
    void anAppendThatClaimsFilesButListsNoneIsNotAcknowledged() {
        DataFile file = file(table);
        land(Prepared.append(table, file));
        Prepared hollow = Prepared.append(table, Map.of("added-data-files", "1", "added-records", "100"), List.of());
        assertThat(hollow.snapshot().summary()).containsEntry("added-records", "100");

        assertThat(commit(hollow).status()).isEqualTo(400);
        assertHolds(table, file);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOlderDeleteDoesNotHideRowsWhoseManifestNamesItsOwnSequenceNumber(boolean byAppendEndpoint)
            throws IOException {
        List<DataFile> files = Lake.files(table, 3);
        land(Prepared.append(table, files.get(0)));
        ManifestWriter<DataFile> writer = ManifestFiles.write(
                2, table.spec(), catalog.io.newOutputFile(table.location() + "/metadata/m.avro"), null);
        try (writer) {
            writer.add(files.get(2), table.currentSnapshot().sequenceNumber() + 1);
        }
        ManifestFile manifest = writer.toManifestFile();
        Prepared stale = Prepared.of(
                table, t -> t.newFastAppend().appendManifest(manifest).commit());
        land(Prepared.append(table, files.get(1)));
        table.newRowDelta().addDeletes(equalityDelete()).commit();

        Reply answer = byAppendEndpoint
                ? call(Operation.APPEND, "{\"manifests\":[\"" + manifest.path() + "\"]}")
                : commit(stale);
        assertThat(answer.status()).as(() -> text(answer)).isEqualTo(200);
        assertHolds(table, files);
        try (var tasks = table.newScan().planFiles()) {
            assertThat(tasks)
                    .allSatisfy(task -> assertThat(task.deletes())
                            .hasSize(task.file().location().equals(files.get(2).location()) ? 0 : 1));
        }
    }

    /** Skipping the removal silently would not do: the client goes on to delete the snapshot's files. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ofATagAndTheRemovalOfItsSnapshotTheSecondIsRefused(boolean tagFirst) {
        List<DataFile> files = Lake.files(table, 2);
        long id = land(Prepared.append(table, files.get(0))).snapshot().snapshotId();
        land(Prepared.append(table, files.get(1)));
        Prepared removal = Prepared.of(
                table,
                t -> t.expireSnapshots()
                        .expireSnapshotId(id)
                        .deleteWith(_ -> {})
                        .commit());
        Prepared tag = Prepared.of(
                table, t -> t.manageSnapshots().createTag("kept", id).commit());

        land(tagFirst ? tag : removal);
        assertThat(commit(tagFirst ? removal : tag).status()).isEqualTo(409);
        assertHolds(table, files);
        assertThat(table.refs().containsKey("kept")).isEqualTo(tagFirst);
        assertThat(table.snapshot(id) != null).isEqualTo(tagFirst);
    }

    private Reply sendAsIfBuiltOnTheHead(Prepared stale) {
        ObjectNode request = stale.request();
        Snapshot head = table.currentSnapshot();
        baseIn(request).put("snapshot-id", head.snapshotId());
        snapshotIn(request)
                .put("parent-snapshot-id", head.snapshotId())
                .put("sequence-number", head.sequenceNumber() + 1);
        return call(Operation.COMMIT_TABLE, request);
    }

    private DeleteFile equalityDelete() {
        return FileMetadata.deleteFileBuilder(table.spec())
                .ofEqualityDeletes(1)
                .withPath(Lake.write(table))
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .build();
    }
}
