package io.waybill.harness.client;

import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.client.CannotTellException;
import io.waybill.client.Commit;
import io.waybill.client.Outcome;
import java.util.function.Consumer;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs 1 and 3 have landed. However run 2 is sent, the client neither calls it done nor gives up its files. */
class SkippedRunsTest extends OnACluster {
    private Commit second;

    @BeforeEach
    void skipARun() {
        append(Commit.create().asWriter("nightly", 1));
        append(Commit.create().asWriter("nightly", 3));
        second = Commit.create().asWriter("nightly", 2);
    }

    @Test
    void anAppendIsNotDoneAndItsKeySaysSo() {
        assertThatThrownBy(() -> append(second)).isInstanceOf(CannotTellException.class);

        assertThat(client().outcome(second.key()).kind()).isEqualTo(Outcome.Kind.CANNOT_TELL);
        assertThatThrownBy(() -> append(Commit.resume(second.key()).asWriter("nightly", 2)))
                .isInstanceOf(CannotTellException.class);
        append(Commit.create().asWriter("nightly", 4));
        assertThat(stock.loadTable(name).snapshots()).hasSize(3);
    }

    @Test
    void aDeleteThatFailsItsValidationIsNotDone() {
        assertThatThrownBy(() -> under(second)
                        .newDelete()
                        .deleteFile(file(observed))
                        .validateFilesExist()
                        .commit())
                .isInstanceOf(CannotTellException.class);
    }

    @Test
    void aTransactionWhoseStepFailsIsNotDone() {
        assertCannotTell(it ->
                it.newDelete().deleteFile(file(observed)).validateFilesExist().commit());

        assertThat(client().outcome(second.key()).kind()).isEqualTo(Outcome.Kind.CANNOT_TELL);
    }

    @Test
    void aTransactionWithNoStepsIsNotDone() {
        assertCannotTell(_ -> {});
    }

    private void assertCannotTell(Consumer<Transaction> steps) {
        assertThatThrownBy(() -> {
                    Transaction transaction = under(second).newTransaction();
                    steps.accept(transaction);
                    transaction.commitTransaction();
                })
                .isInstanceOf(CannotTellException.class);
    }

    private void append(Commit commit) {
        under(commit).newAppend().appendFile(file(observed)).commit();
    }

    private Table under(Commit commit) {
        return client().table(name).under(commit);
    }
}
