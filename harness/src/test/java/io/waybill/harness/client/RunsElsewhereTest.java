package io.waybill.harness.client;

import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.client.AlreadyCommittedException;
import io.waybill.client.CannotTellException;
import io.waybill.client.Commit;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Transaction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A writer's rerun that fails early is not cleanable, wherever its later steps put the first run's files. */
class RunsElsewhereTest extends OnACluster {
    private DataFile deleted;
    private long filled;
    private long emptied;

    @BeforeEach
    void fillAndEmpty() {
        deleted = file(observed);
        observed.newAppend().appendFile(deleted).commit();
        filled = observed.currentSnapshot().snapshotId();
        observed.newDelete().deleteFile(deleted).commit();
        emptied = observed.currentSnapshot().snapshotId();
    }

    @Test
    void aRerunKeepsItsFilesIfItsRunMayBeStaged() {
        run(it -> {
            it.manageSnapshots().rollbackTo(filled).commit();
            it.newAppend().appendFile(file(observed)).stageOnly().commit();
        });

        assertThatThrownBy(() -> run(it -> it.manageSnapshots().rollbackTo(emptied)))
                .isInstanceOf(CannotTellException.class);
    }

    @Test
    void aRerunKeepsItsFilesThoughItsRunsFirstBranchWasReset() {
        observed.manageSnapshots().createBranch("inbox", filled).commit();
        Consumer<Transaction> job = it -> {
            it.newDelete()
                    .deleteFile(deleted)
                    .validateFilesExist()
                    .toBranch("inbox")
                    .commit();
            it.newAppend().appendFile(file(observed)).commit();
        };
        run(job);
        stock.loadTable(name).manageSnapshots().replaceBranch("inbox", emptied).commit();

        assertThatThrownBy(() -> run(job)).isInstanceOf(AlreadyCommittedException.class);
    }

    private void run(Consumer<Transaction> steps) {
        Transaction transaction = client().table(name)
                .under(Commit.create().asWriter("nightly", 42))
                .newTransaction();
        steps.accept(transaction);
        transaction.commitTransaction();
    }
}
