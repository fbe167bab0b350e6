package io.waybill.harness.client;

import static io.waybill.catalog.IdBounds.ids;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.catalog.Lake;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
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

        assertThatThrownBy(update::commit).hasMessageContaining("found new delete");
    }

    @Test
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
    @ExpectedToFail("Its request and its files' times are those of a statement which read the table after the delete")
    void aStockClientBringsNoRowBackThatIsDeletedBeforeItHasWrittenAFile() {
        Table read = stock.loadTable(name);
        delete(1);
        copy = Lake.describe(observed).withMetrics(ids(1, 3)).build();

        assertThatThrownBy(update(read)::commit).hasMessageContaining("found new delete");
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
        observed.newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(observed.spec())
                        .ofEqualityDeletes(1)
                        .withPath(Lake.write(observed))
                        .withFileSizeInBytes(1)
                        .withMetrics(ids(id, id))
                        .build())
                .commit();
    }
}
