package io.waybill.harness.client;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.client.AlreadyCommittedException;
import io.waybill.client.Commit;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change that finds nothing to do uses up its key all the same, or its rerun would find something. */
class IdleChangesTest extends OnACluster {
    private DataFile first;
    private long head;

    @BeforeEach
    void fill() {
        first = file(observed);
        observed.newAppend().appendFile(first).commit();
        head = observed.currentSnapshot().snapshotId();
    }

    @Test
    void theRerunOfARollbackToTheHeadDiscardsNothing() {
        Consumer<Table> rollBack = it -> it.manageSnapshots().rollbackTo(head).commit();
        UUID key = commit(rollBack);
        DataFile later = file(observed);
        observed.newAppend().appendFile(later).commit();

        rollBack.accept(client().table(name).under(Commit.resume(key)));

        assertHolds(observed, first, later);
    }

    @Test
    void theRerunOfAFastForwardPublishesNothing() {
        observed.manageSnapshots().createBranch("audit").commit();
        Consumer<Table> publish =
                it -> it.manageSnapshots().fastForwardBranch("main", "audit").commit();
        UUID key = commit(publish);
        observed.newAppend().toBranch("audit").appendFile(file(observed)).commit();

        publish.accept(client().table(name).under(Commit.resume(key)));

        assertHolds(observed, first);
    }

    @Test
    void everyKindOfIdleChangeLands() {
        List<Consumer<Table>> changes = List.of(
                it -> it.updateProperties().remove("absent").commit(),
                it -> it.updateSchema().commit(),
                it -> it.updateSpec().commit(),
                it -> it.replaceSortOrder().commit(),
                it -> it.updateLocation().setLocation(it.location()).commit(),
                it -> it.updateStatistics().removeStatistics(head).commit(),
                it -> it.updatePartitionStatistics()
                        .removePartitionStatistics(head)
                        .commit(),
                it -> it.expireSnapshots().commit(),
                it -> it.newTransaction().commitTransaction(),
                it -> {
                    Transaction transaction = it.newTransaction();
                    transaction.expireSnapshots().commit();
                    transaction.commitTransaction();
                });

        assertThat(changes)
                .allSatisfy(
                        change -> assertThat(client().outcome(commit(change)).isCommitted())
                                .isTrue());
    }

    @Test
    void anEmptyTransactionHasNowhereToKeepAWritersNumber() {
        for (Commit commit :
                List.of(Commit.create(), Commit.resume(Commit.create().key()))) {
            assertThatThrownBy(transactionOfRun(commit)::commitTransaction)
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining("adds a snapshot");
        }
    }

    @Test
    void anEmptyTransactionIsDoneIfSomeBranchHasItsRun() {
        observed.manageSnapshots().createBranch("audit").commit();
        Transaction run = transactionOfRun(Commit.create());
        run.newDelete().deleteFile(first).toBranch("audit").commit();
        run.commitTransaction();

        transactionOfRun(Commit.create()).commitTransaction();

        assertThat(stock.loadTable(name).snapshots()).hasSize(2);
    }

    @Test
    void aDeleteOfNoFilesKeepsTheNumber() {
        Transaction run = transactionOfRun(Commit.create());
        run.newDelete().commit();
        run.commitTransaction();
        Transaction rerun = transactionOfRun(Commit.create());
        rerun.newDelete().deleteFile(first).commit();

        assertThatThrownBy(rerun::commitTransaction).isInstanceOf(AlreadyCommittedException.class);

        assertHolds(observed, first);
    }

    private Transaction transactionOfRun(Commit commit) {
        return client().table(name).under(commit.asWriter("erase", 1)).newTransaction();
    }

    private UUID commit(Consumer<Table> change) {
        Commit commit = Commit.create();
        change.accept(client().table(name).under(commit));
        return commit.key();
    }
}
