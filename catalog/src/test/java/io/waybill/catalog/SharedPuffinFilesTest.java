package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.time.Duration;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Iceberg's expiry would delete a Puffin file once any one of its deletion vectors has been replaced. */
class SharedPuffinFilesTest extends OnOneTable {
    private DataFile first;
    private DataFile second;

    @BeforeEach
    void addTwoFiles() {
        recreate(3);
        first = file(table);
        second = file(table);
        table.newAppend().appendFile(first).appendFile(second).commit();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void anExpirySparesLiveDeletionVectors(int appendsSince) {
        long remover = replaceOneOfTwo();
        append(appendsSince);

        expiry(table).commit();
        assertThat(table.snapshots()).map(Snapshot::snapshotId).containsExactly(remover, head());
        assertVectorsExist();

        append(1);
        expiry(table).commit();
        expiry(table).commit();
        assertThat(table.snapshots()).hasSize(1);
        assertVectorsExist();
    }

    @Test
    void anExpirySparesLiveVectorsAfterMoreReplacedOnesThanTheCatalogReads() {
        DataFile other = file(table);
        table.newAppend().appendFile(other).commit();
        DeleteFile vector = vector(other, Lake.write(table), 4);
        table.newRowDelta().addDeletes(vector).commit();
        for (int i = 0; i < 260; i++) {
            vector = replace(other, vector);
        }
        table.newDelete().deleteFile(other).commit();
        replaceOneOfTwo();
        append(1);

        expiry(table).commit();

        assertThat(table.snapshots()).hasSize(2);
        assertVectorsExist();
    }

    @Test
    void theSnapshotThatIsKeptBackKeepsItsOwnVectors() {
        DataFile third = file(table);
        DataFile fourth = file(table);
        table.newAppend().appendFile(third).appendFile(fourth).commit();
        String one = Lake.write(table);
        String other = Lake.write(table);
        table.newRowDelta()
                .addDeletes(vector(first, one, 4))
                .addDeletes(vector(second, one, 5))
                .addDeletes(vector(third, other, 4))
                .addDeletes(vector(fourth, other, 5))
                .commit();
        var _ = replace(first, vector(first, one, 4));
        var _ = replace(third, vector(third, other, 4));
        var _ = replace(second, vector(second, one, 5));

        for (int left = 2; left > 0; left--) {
            expiry(table).commit();

            assertThat(table.snapshots())
                    .hasSize(left)
                    .flatMap(it -> ImmutableList.copyOf(
                            table.newScan().useSnapshot(it.snapshotId()).planFiles()))
                    .flatMap(task -> task.deletes())
                    .hasSize(4 * left)
                    .allMatch(deletes -> catalog.files.contains(deletes.location()), "exists");
        }
    }

    @Test
    void anExpiryThatCleansUpSchemasSparesLiveVectors() {
        replaceOneOfTwo();
        table.updateSchema().addColumn("note", Types.StringType.get()).commit();
        append(2);

        expiry(table).cleanExpiredMetadata(true).commit();
        assertThat(table.snapshots()).allMatch(it -> table.schemas().containsKey(it.schemaId()));
        expiry(table).cleanExpiredMetadata(true).commit();

        assertThat(table.schemas()).hasSize(1);
        assertVectorsExist();
    }

    @Test
    void anExpiryThatAnotherStockOneOvertakesSparesLiveVectors() {
        replaceOneOfTwo();
        append(2);

        expiry(overtakenBy(() -> expiry(table)
                        .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                        .commit()))
                .commit();

        assertVectorsExist();
    }

    @Test
    void anExpirySparesLiveVectorsIfABranchIsPublishedBeforeItCleansUp() {
        replaceOneOfTwo();
        append(1);
        table.newAppend().appendFile(file(table)).toBranch("audit").commit();
        expiry(around(() -> {}, () -> {
                    table.refresh();
                    table.manageSnapshots().fastForwardBranch("main", "audit").commit();
                }))
                .commit();

        assertVectorsExist();
    }

    /** With one ref, an older library's expiry would take that snapshot for rolled back. */
    @Test
    void theGapBeforeTheSnapshotThatIsKeptBackComesWithASecondRef() {
        replaceOneOfTwo();
        append(2);

        expiry(table).commit();

        assertThat(table.refs()).containsOnlyKeys("main", "waybill-head");
    }

    @Test
    void anExpiryThatTheCatalogsOvertakesSparesLiveVectors() {
        catalog.clientsMissShownProperties = true;
        makeTheCatalogsExpiryDue();

        // The library's retry keeps the ids of its first try, and trips if they outnumber the snapshots that are left.
        assertThatIllegalArgumentException()
                .isThrownBy(expiry(overtakenBy(() -> catalog.owner.sweep(_ -> true)))::commit);
        expiry(table).commit();

        assertVectorsExist();
    }

    @Test
    void anExpiryThatTheCatalogsWouldFollowAtOnceDoesNotBegin() {
        makeTheCatalogsExpiryDue();
        int allButOne = Iterables.size(table.snapshots()) - 1;

        assertThatThrownBy(() -> expiry(around(() -> {}, () -> catalog.owner.sweep(_ -> true)))
                        .retainLast(allButOne)
                        .commit())
                .hasMessageContaining("GC is disabled");

        assertVectorsExist();
    }

    @Test
    @ExpectedToFail(
            value = "Iceberg's expiry also cleans up after what goes between its commit and its next load",
            withExceptions = AssertionError.class)
    void anExpiryThatAnotherEnginesFollowsAtOnceSparesLiveVectors() {
        replaceOneOfTwo();
        append(2);
        int allButOne = Iterables.size(table.snapshots()) - 1;

        // The catalog holds back the snapshot that replaced a vector only from the Java library's expiries.
        Runnable byPyIceberg = () -> commit(Prepared.of(
                catalog.table(NAME.name(), "python"),
                draft -> expiry(draft)
                        .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                        .commit()));

        expiry(around(() -> {}, byPyIceberg)).retainLast(allButOne).commit();

        assertVectorsExist();
    }

    private void makeTheCatalogsExpiryDue() {
        table.updateProperties()
                .set("waybill.expire.enabled", "true")
                .set("history.expire.max-snapshot-age-ms", "60000")
                .commit();
        replaceOneOfTwo();
        append(2);
        catalog.advance(Duration.ofMinutes(2));
    }

    @Test
    @ExpectedToFail(
            value = "Iceberg's expiry inside a transaction deletes its files before the catalog hears of it",
            withExceptions = AssertionError.class)
    void anExpiryInATransactionSparesLiveVectors() {
        replaceOneOfTwo();
        append(2);
        Transaction transaction = table.newTransaction();
        transaction.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        transaction.commitTransaction();

        assertVectorsExist();
    }

    @Test
    void aFileWhoseOnlyVectorWasReplacedGoesAtOnce() {
        DeleteFile replaced = vector(first, Lake.write(table), 4);
        table.newRowDelta()
                .addDeletes(replaced)
                .addDeletes(vector(second, Lake.write(table), 4))
                .commit();
        var _ = replace(first, replaced);
        append(2);

        expiry(table).commit();

        assertThat(table.snapshots()).hasSize(1);
        assertThat(catalog.files).doesNotContain(replaced.location());
        assertVectorsExist();
    }

    @Test
    void aSnapshotWhoseListATransactionHasDeletedDoesNotStay() {
        replaceOneOfTwo();
        append(2);
        Transaction transaction = table.newTransaction();
        transaction
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanupLevel(ExpireSnapshots.CleanupLevel.METADATA_ONLY)
                .commit();

        transaction.commitTransaction();

        assertThat(table.snapshots()).hasSize(1);
    }

    /** Returns the snapshot that removes one of a Puffin file's two vectors. */
    private long replaceOneOfTwo() {
        String shared = Lake.write(table);
        DeleteFile replaced = vector(first, shared, 4);
        table.newRowDelta()
                .validateFromSnapshot(head())
                .addDeletes(replaced)
                .addDeletes(vector(second, shared, 5))
                .commit();
        var _ = replace(first, replaced);
        return head();
    }

    private DeleteFile replace(DataFile file, DeleteFile old) {
        DeleteFile next = vector(file, Lake.write(table), 4);
        table.newRowDelta()
                .validateFromSnapshot(head())
                .removeDeletes(old)
                .addDeletes(next)
                .commit();
        return next;
    }

    private void append(int times) {
        for (int i = 0; i < times; i++) {
            table.newAppend().appendFile(file(table)).commit();
        }
    }

    private long head() {
        return table.currentSnapshot().snapshotId();
    }

    private static ExpireSnapshots expiry(Table of) {
        return of.expireSnapshots().expireOlderThan(Long.MAX_VALUE);
    }

    private Table overtakenBy(Runnable rival) {
        return around(rival, () -> {});
    }

    private Table around(Runnable beforeCommit, Runnable afterCommit) {
        return TestOperations.around(catalog, NAME.name(), beforeCommit, afterCommit);
    }

    private void assertVectorsExist() {
        table.refresh();
        assertThat(table.newScan().planFiles())
                .flatMap(task -> task.deletes())
                .hasSize(2)
                .allMatch(deletes -> catalog.files.contains(deletes.location()), "exists");
    }

    private DeleteFile vector(DataFile file, String puffin, long offset) {
        return FileMetadata.deleteFileBuilder(table.spec())
                .ofPositionDeletes()
                .withFormat(FileFormat.PUFFIN)
                .withPath(puffin)
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .withReferencedDataFile(file.location())
                .withContentOffset(offset)
                .withContentSizeInBytes(1)
                .build();
    }
}
