package io.waybill.harness.client;

import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.waybill.catalog.Lake;
import io.waybill.client.CannotTellException;
import io.waybill.client.Commit;
import io.waybill.client.WaybillCatalog;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.TableCommit;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

/** Joint transactions and replacements have the guards that the client's other commits have. */
class UnguardedTransactionsTest extends OnACluster {
    @Test
    void jointStepsUnderAWritersNumberLandOnce() {
        landOnce(() -> Commit.create().asWriter("nightly", 41));
    }

    @Test
    void jointStepsUnderASavedKeyLandOnce() {
        UUID key = Commit.create().key();
        landOnce(() -> Commit.resume(key));
    }

    @Test
    void jointStepsUnderAnotherNumberThanTheTransactionsAreRefused() {
        WaybillCatalog job = client();
        Transaction steps =
                job.table(name).under(Commit.create().asWriter("nightly", 41)).newTransaction();
        steps.newAppend().appendFile(file(observed)).commit();

        assertThat(catchThrowable(() -> job.commitTransaction(Commit.create(), changesOf(steps))))
                .isInstanceOf(IllegalArgumentException.class);
    }

    private void landOnce(Supplier<Commit> commit) {
        for (int run = 0; run < 2; run++) {
            WaybillCatalog job = client();
            Transaction steps = job.table(name).under(commit.get()).newTransaction();
            steps.newAppend().appendFile(file(observed)).commit();
            var _ = catchThrowable(() -> job.commitTransaction(changesOf(steps)));
        }

        assertThat(stock.loadTable(name).snapshots()).hasSize(1);
    }

    @Test
    void aJointTransactionThatRemovesABranchKeepsARivalsCommit() {
        keepsACommitThatItMissed(false);
    }

    @Test
    void aReplacementThatRemovesABranchKeepsARivalsCommit() {
        keepsACommitThatItMissed(true);
    }

    private void keepsACommitThatItMissed(boolean replaces) {
        observed.newAppend().appendFile(file(observed)).commit();
        appendToAudit();
        observed.manageSnapshots().fastForwardBranch("main", "audit").commit();
        WaybillCatalog job = client();
        Transaction steps = replaces
                ? job.newReplaceTableTransaction(name, Lake.SCHEMA, false)
                : job.table(name).newTransaction();
        steps.manageSnapshots().removeBranch("audit").commit();
        long missed = appendToAudit();

        var _ = catchThrowable(
                replaces ? steps::commitTransaction : () -> job.commitTransaction(Commit.create(), changesOf(steps)));

        assertThat(stock.loadTable(name).refs().values())
                .extracting(SnapshotRef::snapshotId)
                .contains(missed);
    }

    @Test
    void aLateRerunOfAReplacementLeavesTheNextOnesRows() {
        replace(41);
        DataFile newest = replace(42);

        assertThat(catchThrowable(() -> replace(41))).hasMessageContaining("has had a later one");

        assertThat(stock.loadTable(name).newScan().planFiles())
                .extracting(task -> task.file().location())
                .containsExactly(newest.location());
    }

    @Test
    void aLateRerunOfAReplacementIsRefusedThoughTheHighestRunWasRolledBack() {
        replace(41);
        replace(42);
        long kept = stock.loadTable(name).currentSnapshot().snapshotId();
        append(43);
        stock.loadTable(name).manageSnapshots().rollbackTo(kept).commit();

        assertThat(catchThrowable(() -> replace(41))).hasMessageContaining("has had a later one");
    }

    @Test
    void aLateRerunOfAnAppendAddsNothingToALaterReplacement() {
        append(41);
        replace(42);

        assertThat(catchThrowable(() -> append(41))).isInstanceOf(CannotTellException.class);

        assertThat(stock.loadTable(name).newScan().planFiles()).hasSize(1);
    }

    @Test
    void runsAreMadeAgainInOrderOnceTheTableIsEmptied() {
        append(41);
        append(42);
        append(43);
        stock.newReplaceTableTransaction(name, Lake.SCHEMA, false).commitTransaction();
        observed.refresh();

        append(41);
        append(42);
        append(43);

        assertThat(stock.loadTable(name).newScan().planFiles()).hasSize(3);
    }

    private void append(int number) {
        client().table(name)
                .under(Commit.create().asWriter("nightly", number))
                .newAppend()
                .appendFile(file(observed))
                .commit();
    }

    private List<TableCommit> changesOf(Transaction steps) {
        BaseTransaction open = (BaseTransaction) steps;
        return List.of(TableCommit.create(name, open.startMetadata(), open.currentMetadata()));
    }

    private long appendToAudit() {
        observed.newAppend().appendFile(file(observed)).toBranch("audit").commit();
        return observed.snapshot("audit").snapshotId();
    }

    private DataFile replace(int number) {
        DataFile rows = file(observed);
        Transaction steps = client().newReplaceTableTransaction(name, Lake.SCHEMA, true);
        steps.newOverwrite()
                .overwriteByRowFilter(Expressions.alwaysTrue())
                .addFile(rows)
                .set("waybill.writer", "nightly")
                .set("waybill.writer-sequence", "" + number)
                .commit();
        steps.commitTransaction();
        return rows;
    }
}
