package io.waybill.catalog;

import static io.waybill.tables.commit.rebase.RebaseConsent.OVER_APPENDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.waybill.catalog.EngineStatement.Plan;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A transaction that compacts what its first step added states that step's sequence number, even in a retry. If a rival takes
 * that number, the step's other files move up and the compacted ones do not, so deletes would reach other rows.
 */
class SelfCompactionTest {
    private final TestCatalog catalog = new TestCatalog();
    private final DataFile rows = catalog.newFile(0);
    private Table table;

    @ParameterizedTest
    @CsvSource({"2, false, true", "3, false, true", "2, true, true", "3, true, true", "2, false, false"})
    void compactedDeletesNeverLoseTheirRows(int format, boolean overAppends, boolean overtaken) {
        Transaction transaction = begin(format, overAppends);
        DeleteFile deletes = catalog.newDeletes(rows, false, format);
        transaction.newRowDelta().addRows(rows).addDeletes(deletes).commit();
        transaction
                .newRewrite()
                .deleteFile(deletes)
                .addFile(
                        catalog.newDeletes(rows, false, format),
                        transaction.table().currentSnapshot().sequenceNumber())
                .commit();

        assertLandsUnless(overtaken, transaction, rows, 1);
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, true", "2, false"})
    void anUpsertsDeletesNeverReachItsOwnCompactedRows(int format, boolean overtaken) {
        Transaction transaction = begin(format, false);
        DataFile compacted = upsertAndCompact(transaction, format);

        assertLandsUnless(overtaken, transaction, compacted, 0);
    }

    @Test
    @ExpectedToFail("The catalog refuses it, where it would have to renumber the files that the compaction states")
    void anOvertakenTransactionThatCompactsItsOwnUpsertLands() {
        Transaction transaction = begin(2, false);
        DataFile compacted = upsertAndCompact(transaction, 2);
        catalog.append("t");

        assertLandsUnless(false, transaction, compacted, 0);
    }

    private DataFile upsertAndCompact(Transaction transaction, int format) {
        transaction
                .newRowDelta()
                .addRows(rows)
                .addDeletes(catalog.newDeletes(rows, true, format))
                .commit();
        Plan compaction = Plan.of(catalog, format, "main", rows, List.of());
        EngineStatement.COMPACTION.on(transaction.table(), compaction).commit();
        return compaction.rows();
    }

    private Transaction begin(int format, boolean overAppends) {
        table = catalog.create(
                "t",
                Map.of("format-version", "" + format, OVER_APPENDS, "" + overAppends, "commit.retry.min-wait-ms", "1"));
        table.newFastAppend().appendFile(catalog.newFile(0)).commit();
        return table.newTransaction();
    }

    private void assertLandsUnless(boolean overtaken, Transaction transaction, DataFile file, int deleteFiles) {
        if (overtaken) {
            catalog.append("t");
        }

        Throwable failure = catchThrowable(transaction::commitTransaction);

        table.refresh();
        var task = ScannedFiles.tasks(table, "main").get(file.location());
        if (failure == null) {
            assertThat(task.deletes()).hasSize(deleteFiles);
        } else {
            assertThat(failure).isInstanceOf(CommitFailedException.class);
            assertThat(task).isNull();
        }
        assertThat(failure != null).as("refused").isEqualTo(overtaken);
    }
}
