package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Where the guards against clients' clean-ups miss a file, or refuse harmless work. */
class CleanUpGuardLimitsTest extends OnOneTable {
    private final DataFile rows = file(table);

    @Test
    @ExpectedToFail(
            value = "An expiry notes only the files that a manifest marks as deleted",
            withExceptions = AssertionError.class)
    void aRolledBackFileThatAnExpiryIsAboutToDeleteDoesNotComeBack() {
        long before = append(file(table));
        append(rows);
        table.manageSnapshots().rollbackTo(before).commit();
        List<String> doomed = new ArrayList<>();
        expiry(table).deleteWith(doomed::add).commit();
        checkState(doomed.contains(rows.location()));

        call(Operation.APPEND, appendOf(rows));
        doomed.forEach(catalog.io::deleteFile);

        table.refresh();
        assertThat(table.newScan().planFiles())
                .map(task -> task.file().location())
                .isSubsetOf(catalog.files);
    }

    @Test
    @ExpectedToFail(
            value = "An expiry notes every file that its snapshots removed, even one that a ref keeps",
            withExceptions = AssertionError.class)
    void aFileThatATagKeepsMayComeBackAfterAnExpiry() {
        long tagged = append(rows);
        table.manageSnapshots().createTag("keep", tagged).commit();
        table.newDelete().deleteFile(rows).commit();
        append(file(table));
        expiry(table).commit();
        checkState(catalog.files.contains(rows.location()));

        assertThat(call(Operation.APPEND, appendOf(rows)).status()).isEqualTo(200);
    }

    @Test
    @ExpectedToFail(
            value = "It gets 409, and the library's retry trips over the ids of its first try",
            withExceptions = IllegalArgumentException.class)
    void aHarmlessExpiryLandsThoughTheCatalogsOvertakesIt() {
        table.updateProperties()
                .set("waybill.expire.enabled", "true")
                .set("history.expire.max-snapshot-age-ms", "60000")
                .commit();
        append(rows);
        table.newDelete().deleteFile(rows).commit();
        append(file(table));
        catalog.advance(Duration.ofMinutes(2));

        expiry(sweptBeforeEachCommit()).commit();

        table.refresh();
        assertThat(table.snapshots()).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "A conflict needs a census of the other branches", withExceptions = AssertionError.class)
    void aRacedWriteToMainGetsItsConflictWhileStorageRefusesAnIdleBranch() {
        append(file(table));
        String list = land(appendToBranch("idle")).snapshot().manifestListLocation();
        catalog.advance(Duration.ofHours(26));
        catalog.failOver();
        catalog.beforeRead = location -> checkState(!location.equals(list), "Storage refuses it");
        Prepared loser = Prepared.append(table, rows);
        checkState(call(Operation.APPEND, appendOf(file(table))).status() == 200);

        int status = call(Operation.COMMIT_TABLE, loser.request(), catalog.newKey(), false)
                .status();

        checkState(status == 409 || status == 503, "It got %s", status);
        assertThat(status).isEqualTo(409);
    }

    private long append(DataFile file) {
        table.newFastAppend().appendFile(file).commit();
        return table.currentSnapshot().snapshotId();
    }

    private static ExpireSnapshots expiry(Table table) {
        return table.expireSnapshots().expireOlderThan(Long.MAX_VALUE);
    }

    private Table sweptBeforeEachCommit() {
        TableOperations real = new TestOperations(catalog, NAME.name(), "slow");
        return new BaseTable(
                Reflection.newProxy(TableOperations.class, (_, method, arguments) -> {
                    if (!method.getName().equals("commit")) {
                        return method.invoke(real, arguments);
                    }
                    catalog.owner.sweep(_ -> true);
                    real.commit((TableMetadata) arguments[0], (TableMetadata) arguments[1]);
                    return null;
                }),
                NAME.name());
    }
}
