package io.waybill.harness.client;

import static io.waybill.catalog.IdBounds.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.catalog.Lake;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A copy-on-write update of id 2 copies a file of ids 1 to 3, while a sink deletes another id by equality. */
class CopiedRowsTest extends OnACluster {
    enum Route {
        VALIDATED_BY_THE_OWNER,
        WITHOUT_RETRIES,
        AS_A_ROW_DELTA,
        IN_A_TRANSACTION,
        AFTER_ANOTHER_STEP
    }

    private DataFile old;
    private DataFile copy;

    @BeforeEach
    void fill() {
        old = Lake.describe(observed).withMetrics(ids(1, 3)).build();
        copy = Lake.describe(observed).withMetrics(ids(1, 3)).build();
        observed.newAppend().appendFile(old).commit();
    }

    @ParameterizedTest
    @EnumSource
    void itBringsNoRowBackThoughItsFilterExcludesThatRow(Route route) {
        Runnable commit = prepare(route);
        delete(1);

        assertThatThrownBy(commit::run)
                .isInstanceOf(ValidationException.class)
                .hasMessageContaining("found new delete");
        Lake.assertHolds(observed, old);
    }

    @ParameterizedTest
    @EnumSource
    void itLandsBesideADeleteOfAnotherFilesRow(Route route) {
        Runnable commit = prepare(route);
        delete(4);

        commit.run();

        Lake.assertHolds(observed, copy);
    }

    @Test
    void aStockClientBringsNoRowBack() {
        OverwriteFiles update = update(stock.loadTable(name));
        delete(1);

        assertIsRefused(update);
    }

    @Test
    void aDeleteCountsFromItsLandingThoughItsFilesAreOlder() {
        Transaction slow = stock.loadTable(name).newTransaction();
        deletion(slow.table(), 1).commit();

        assertCopyIsRefusedAfter("main", slow::commitTransaction);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDeleteOnABranchCountsFromItsPublication(boolean isLastChange) {
        observed.manageSnapshots().createBranch("audit").commit();
        deletion(observed, 1).toBranch("audit").commit();

        assertCopyIsRefusedAfter("main", () -> {
            observed.manageSnapshots().fastForwardBranch("main", "audit").commit();
            if (!isLastChange) {
                observed.updateProperties().set("comment", "published").commit();
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 33})
    void soDoesOneThatIsPublishedToAnotherBranch(int laterMoves) {
        observed.manageSnapshots().createBranch("audit").createBranch("side").commit();
        deletion(observed, 1).toBranch("audit").commit();

        assertCopyIsRefusedAfter("side", () -> {
            observed.manageSnapshots().fastForwardBranch("side", "audit").commit();
            for (int i = 0; i < laterMoves; i++) {
                publishAnAppendToSide();
            }
        });
    }

    private void publishAnAppendToSide() {
        observed.newAppend().toBranch("audit").commit();
        observed.manageSnapshots().fastForwardBranch("side", "audit").commit();
    }

    @Test
    @ExpectedToFail("Its request is that of a statement which read the table before the delete")
    void aStockClientCopiesTheRowsThatAnEarlierDeleteHasLeft() {
        delete(1);
        copy = Lake.describe(observed).withMetrics(ids(2, 3)).build();

        update(stock.loadTable(name)).commit();

        Lake.assertHolds(observed, copy);
    }

    @Test
    void aStockClientLandsBesideADeleteOfAnotherFilesRow() {
        OverwriteFiles update = update(stock.loadTable(name));
        delete(4);

        update.commit();

        Lake.assertHolds(observed, copy);
    }

    @Test
    void aStockClientBringsNoRowBackThatIsDeletedBeforeItHasWrittenAFile() {
        Table read = stock.loadTable(name);
        delete(1);
        copy = Lake.describe(observed).withMetrics(ids(1, 3)).build();

        assertIsRefused(update(read));
    }

    /** With the only file gone, the library drops that delete by itself, which shows nothing. */
    @Test
    void norOneWhoseDeleteTheLibraryDropsAsObsolete() {
        OverwriteFiles update = update(stock.loadTable(name));
        delete(1);
        observed.newAppend().commit();

        assertIsRefused(update);
    }

    @Test
    void aStockClientCopiesAFileTogetherWithOneThatIsAsNewAsTheDelete() {
        DataFile upserted = Lake.describe(observed).withMetrics(ids(1, 1)).build();
        deletion(observed, 1).addRows(upserted).commit();

        update(stock.loadTable(name)).deleteFile(upserted).commit();

        Lake.assertHolds(observed, copy);
    }

    @Test
    void aStockOverwriteWithFreshRowsLandsBesideADelete() {
        OverwriteFiles reload = stock.loadTable(name)
                .newOverwrite()
                .overwriteByRowFilter(Expressions.alwaysTrue())
                .addFile(copy);
        delete(1);

        reload.commit();

        Lake.assertHolds(observed, copy);
    }

    @Test
    void aRetriedStockTransactionRewritesAFileWhoseDeletesItSaw() {
        DataFile upserted = Lake.describe(observed).withMetrics(ids(1, 1)).build();
        deletion(observed, 1).addRows(upserted).commit();
        Transaction transaction = stock.loadTable(name).newTransaction();
        transaction.newAppend().commit();
        update(transaction.table()).deleteFile(upserted).commit();
        observed.newAppend().commit();

        transaction.commitTransaction();

        Lake.assertHolds(observed, copy);
    }

    @Test
    void ourClientLandsBothOfThose() {
        delete(1);
        Transaction transaction = client().loadTable(name).newTransaction();
        transaction.newAppend().commit();
        update(transaction.table()).commit();
        observed.newAppend().commit();
        transaction.commitTransaction();
        Lake.assertHolds(observed, copy);

        DataFile fresh = Lake.describe(observed).withMetrics(ids(1, 3)).build();
        OverwriteFiles reload = client().loadTable(name)
                .newOverwrite()
                .overwriteByRowFilter(Expressions.alwaysTrue())
                .addFile(fresh);
        delete(2);
        reload.commit();
        Lake.assertHolds(observed, fresh);
    }

    private void assertCopyIsRefusedAfter(String branch, Runnable delete) {
        copy = Lake.describe(observed).withMetrics(ids(1, 3)).build();
        OverwriteFiles update = update(stock.loadTable(name)).toBranch(branch);
        delete.run();

        assertIsRefused(update);

        copy = Lake.describe(observed).withMetrics(ids(2, 3)).build();
        Table ours = client().loadTable(name);
        update(ours)
                .validateFromSnapshot(ours.snapshot(branch).snapshotId())
                .toBranch(branch)
                .commit();
        assertThat(Lake.live(stock.loadTable(name), branch)).containsExactly(copy.location());
    }

    private static void assertIsRefused(OverwriteFiles update) {
        assertThatThrownBy(update::commit).hasMessageContainingAll("may bring their rows back", "write.update.mode");
    }

    private Runnable prepare(Route route) {
        if (route == Route.WITHOUT_RETRIES) {
            observed.updateProperties().set("commit.retry.num-retries", "0").commit();
        }
        Table table = client().loadTable(name);
        return switch (route) {
            case VALIDATED_BY_THE_OWNER, WITHOUT_RETRIES -> update(table)::commit;
            case AS_A_ROW_DELTA ->
                table.newRowDelta()
                        .validateFromSnapshot(table.currentSnapshot().snapshotId())
                        .conflictDetectionFilter(Expressions.equal("id", 2))
                        .validateNoConflictingDeleteFiles()
                        .removeRows(old)
                        .addRows(copy)::commit;
            case IN_A_TRANSACTION, AFTER_ANOTHER_STEP -> {
                Transaction transaction = table.newTransaction();
                if (route == Route.AFTER_ANOTHER_STEP) {
                    transaction.newAppend().commit();
                }
                update(transaction.table()).commit();
                yield transaction::commitTransaction;
            }
        };
    }

    private OverwriteFiles update(Table table) {
        return table.newOverwrite()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .conflictDetectionFilter(Expressions.equal("id", 2))
                .validateNoConflictingData()
                .validateNoConflictingDeletes()
                .deleteFile(old)
                .addFile(copy);
    }

    private void delete(long id) {
        deletion(observed, id).commit();
    }

    private RowDelta deletion(Table table, long id) {
        return table.newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(observed.spec())
                        .ofEqualityDeletes(1)
                        .withPath(Lake.write(observed))
                        .withFileSizeInBytes(1)
                        .withMetrics(ids(id, id))
                        .build());
    }
}
