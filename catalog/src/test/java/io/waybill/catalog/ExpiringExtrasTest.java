package io.waybill.catalog;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.ImmutableGenericPartitionStatisticsFile;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A transaction whose expiry has deleted main's head must land, whatever else it does and whatever came before it. */
class ExpiringExtrasTest extends OnOneTable {
    private final DataFile old = file(table);
    private final DataFile added = file(table);

    @BeforeEach
    void appendOne() {
        land(Prepared.append(table, old));
    }

    @Test
    void statisticsThatExpireInTheirOwnTransactionNeedNotExist() {
        land(Prepared.of(table, ExpiringExtrasTest::analyze)
                .then(this::append)
                .then(ExpiringExtrasTest::analyze)
                .then(ExpiringExtrasTest::expire));

        assertHolds(table, old, added);
        assertThat(table.statisticsFiles()).hasSize(1);
        assertThat(table.partitionStatisticsFiles()).hasSize(1);
    }

    @Test
    void statisticsThatOutliveTheExpiryMustExist() {
        Prepared transaction = Prepared.of(table, this::append)
                .then(ExpiringExtrasTest::analyze)
                .then(ExpiringExtrasTest::expire);
        catalog.io.deleteFile(transaction.request().findValue("statistics-path").asText());

        assertThat(commit(transaction).status()).isIn(400, 422);
    }

    @Test
    void aDoubtfulDropOfABranchLandsWithATagWhereARefusalWouldBreakMain() {
        long base = table.currentSnapshot().snapshotId();
        table.manageSnapshots().createBranch("one").createBranch("other").commit();
        DataFile onBranch = file(table);
        table.newFastAppend().appendFile(onBranch).toBranch("one").commit();
        long head = table.snapshot("one").snapshotId();
        table.manageSnapshots().removeBranch("other").commit();

        land(Prepared.of(table, this::append).then(draft -> {
            draft.manageSnapshots().removeBranch("one").commit();
            draft.expireSnapshots().expireSnapshotId(base).commit();
        }));

        assertHolds(table, old, added);
        assertThat(Lake.live(table, "waybill-dropped-" + head)).contains(onBranch.location());
    }

    @Test
    void aTransactionLandsOnAColdNodeThoughItsBaseOverstatesItsTotal() {
        DataFile second = file(table);
        ObjectNode miscounted = Prepared.append(table, second).request();
        snapshotIn(miscounted).withObject("summary").put("total-data-files", "3");
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, miscounted));
        table.refresh();
        catalog.failOver();

        land(Prepared.of(table, this::append).then(ExpiringExtrasTest::expire));

        assertHolds(table, old, second, added);
    }

    @Test
    void aListThatLosesAFileIsRefusedOnAColdNode() {
        Prepared transaction = Prepared.append(table, added);
        String list = transaction.snapshot().manifestListLocation();
        transaction.then(ExpiringExtrasTest::expire);
        AvroEdits.edit(catalog.io, list, List::removeLast);
        catalog.failOver();

        Reply reply = commit(transaction);

        assertThat(reply.status()).isEqualTo(409);
        assertThat(TestCatalog.text(reply)).contains("would lose or bring back files");
    }

    /** A job that names its files by their day writes the same path again. */
    @Test
    void aFileThatAnExpiredStepRemovedIsNotCalledCommitted() {
        catalog.failOver();
        land(Prepared.of(table, draft -> draft.newDelete().deleteFile(old).commit())
                .then(this::append)
                .then(ExpiringExtrasTest::expire));
        assertHolds(table, added);
        catalog.io.addFile(old.location(), new byte[1]);

        assertCannotTell(commit(Prepared.append(table, old)));
    }

    @Test
    @ExpectedToFail("Only manifests that the expiry has deleted named the file, so no guard sees it")
    void aFileThatExpiredStepsAddedAndCompactedIsNotAddedAgain() {
        land(addAndCompact().then(ExpiringExtrasTest::expire));
        catalog.io.addFile(added.location(), new byte[1]);

        assertThat(commit(Prepared.append(table, added)).status()).isEqualTo(422);
    }

    /** This is why no catalog can guard such a file, or know which delete files it needed. */
    @Test
    void nothingThatIsLeftNamesAFileThatExpiredStepsAddedAndCompacted() {
        Set<String> manifests = new HashSet<>();
        Prepared transaction = addAndCompact()
                .then(draft -> draft.snapshots()
                        .forEach(step -> step.allManifests(catalog.io).forEach(it -> manifests.add(it.path()))))
                .then(ExpiringExtrasTest::expire);

        assertThat(transaction.request().toString()).doesNotContain(added.location());
        assertThat(manifests.stream().filter(catalog.io::fileExists))
                .isNotEmpty()
                .noneMatch(it -> AvroEdits.read(catalog.io, it).toString().contains(added.location()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedRowsDoNotComeBackThroughTwoExpiredCompactions(boolean cold) {
        Prepared transaction = compactTwice(1).then(ExpiringExtrasTest::expire);
        if (cold) {
            catalog.failOver();
        }

        Reply reply = commit(transaction);

        assertThat(reply.status()).isEqualTo(409);
        assertThat(TestCatalog.text(reply)).contains("would bring deleted rows back");
    }

    @Test
    void twoExpiredCompactionsLandIfTheFirstHadAppliedTheDelete() {
        Prepared transaction = compactTwice(3).then(ExpiringExtrasTest::expire);
        catalog.failOver();

        land(transaction);

        assertThat(Lake.live(table, "main")).hasSize(2);
    }

    /** An older file keeps the delete file in the table until the second compaction has read it. */
    @Test
    void twoExpiredCompactionsLandIfTheSecondHadAppliedTheDelete() {
        DeleteFile applied = deleteByEquality();
        DataFile older = file(table);
        long began = land(Prepared.append(table, older)).snapshot().sequenceNumber();
        DeleteFile late = deleteByEquality();
        DataFile output = file(table);
        catalog.failOver();

        land(Prepared.of(
                        table,
                        draft -> compact(draft, old, added)
                                .deleteFile(applied)
                                .dataSequenceNumber(began)
                                .commit())
                .then(draft -> compact(draft, added, output)
                        .deleteFile(older)
                        .deleteFile(late)
                        .commit())
                .then(ExpiringExtrasTest::expire));

        assertHolds(table, output);
    }

    @Test
    @ExpectedToFail("The append drops the last manifest that names the first compaction's output")
    void deletedRowsDoNotComeBackThroughTwoExpiredCompactionsAndAnAppend() {
        Prepared transaction = compactTwice(1).then(this::appendAnother).then(ExpiringExtrasTest::expire);
        catalog.failOver();

        assertThat(commit(transaction).status()).isNotEqualTo(200);
    }

    /** Iceberg 1.10 leaves the row ids out of a manifest that it filters, so the files that stay get new ones. */
    @Test
    void aTransactionLandsThoughAnExpiredStepGaveOldFilesNewRowIds() {
        recreate(3);
        List<DataFile> files = Lake.files(table, 2);
        long base = land(Prepared.append(table, Map.of(), files)).snapshot().snapshotId();
        table.manageSnapshots().createTag("kept", base).commit();
        Prepared transaction = Prepared.of(
                table, draft -> draft.newDelete().deleteFile(files.getFirst()).commit());
        AvroEdits.edit(
                catalog.io,
                transaction.snapshot().dataManifests(catalog.io).getFirst().path(),
                entries -> entries.forEach(it -> ((GenericRecord) it.get("data_file")).put("first_row_id", null)));

        land(transaction
                .then(draft -> draft.rewriteManifests().clusterBy(_ -> 0).commit())
                .then(ExpiringExtrasTest::expire));

        assertHolds(table, files.getLast());
    }

    private Prepared addAndCompact() {
        return Prepared.of(table, this::append)
                .then(draft -> compact(draft, added, file(table)).commit())
                .then(this::appendAnother);
    }

    /**
     * An equality delete lands with sequence number 2. The first compaction drops it, since the library takes it for older
     * than all the data, even if that compaction began before it.
     */
    private Prepared compactTwice(long firstBeganAt) {
        deleteByEquality();
        appendAnother(table);
        return Prepared.of(
                        table,
                        draft -> compact(draft, old, added)
                                .dataSequenceNumber(firstBeganAt)
                                .commit())
                .then(draft -> compact(draft, added, file(table)).commit());
    }

    private DeleteFile deleteByEquality() {
        DeleteFile deletes = FileMetadata.deleteFileBuilder(table.spec())
                .ofEqualityDeletes(1)
                .withPath(Lake.write(table))
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .build();
        table.newRowDelta().addDeletes(deletes).commit();
        return deletes;
    }

    private void append(Table draft) {
        draft.newAppend().appendFile(added).commit();
    }

    private void appendAnother(Table draft) {
        draft.newAppend().appendFile(file(table)).commit();
    }

    private static RewriteFiles compact(Table draft, DataFile input, DataFile output) {
        return draft.newRewrite()
                .validateFromSnapshot(draft.currentSnapshot().snapshotId())
                .deleteFile(input)
                .addFile(output);
    }

    private static void analyze(Table draft) {
        long id = draft.currentSnapshot().snapshotId();
        draft.updateStatistics()
                .setStatistics(new GenericStatisticsFile(id, Lake.write(draft), 1, 1, List.of()))
                .commit();
        draft.updatePartitionStatistics()
                .setPartitionStatistics(ImmutableGenericPartitionStatisticsFile.builder()
                        .snapshotId(id)
                        .path(Lake.write(draft))
                        .fileSizeInBytes(1)
                        .build())
                .commit();
    }

    private static void expire(Table draft) {
        draft.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    }
}
