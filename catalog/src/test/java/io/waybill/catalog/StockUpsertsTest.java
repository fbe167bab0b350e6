package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.Transaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On format 3, a stock Flink sink's upserts need all of history. Only an expiry that would stop them is refused. */
class StockUpsertsTest {
    private final TestCatalog catalog = new TestCatalog();
    private Table table;
    private int checkpoint;

    @Test
    void aSinkOutlivesAnEnginesExpiry() {
        startSink(3);

        assertThatThrownBy(expiry()::commit).hasMessageContaining("would stop a stock Flink sink");

        upsert(table).commit();
        assertThat(catalog.load("t").snapshots())
                .hasSize(3)
                .allMatch(it -> catalog.files.contains(it.manifestListLocation()));
    }

    @Test
    void anExpiryLandsOnFormatTwo() {
        startSink(2);

        assertExpires();
    }

    @Test
    void itLandsOnceTheSinkHasStopped() {
        startSink(3);
        catalog.advance(Duration.ofHours(26));

        assertExpires();
    }

    @Test
    void itLandsBesideASinkWithAnotherClient() {
        create(3);
        String request =
                Prepared.of(table, draft -> upsert(draft).commit()).request().toString();
        TestCatalog.metadata(catalog.send(Operation.COMMIT_TABLE, "t", request));
        table.refresh();

        assertExpires();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itLandsAfterTheRemedyThatItsRefusalNames(boolean catalogGoesOnExpiring) {
        catalog.clientsMissShownProperties = catalogGoesOnExpiring;
        startSink(3);
        table.updateProperties()
                .set("waybill.expire.enabled", "true")
                .set("history.expire.max-snapshot-age-ms", "1")
                .commit();
        catalog.advance(Duration.ofSeconds(30));
        catalog.owner.sweep(_ -> true);
        table.newAppend().commit();
        if (!catalogGoesOnExpiring) {
            table.updateProperties().remove("waybill.expire.enabled").commit();
        }

        assertExpires();
    }

    @Test
    void itLandsIfItTakesOnlyAStagedSnapshot() {
        startSink(3);
        table.newAppend().stageOnly().commit();

        table.expireSnapshots()
                .expireSnapshotId(catalog.load("t").snapshots().getLast().snapshotId())
                .commit();

        upsert(table).commit();
        assertThat(table.snapshots()).hasSize(3);
    }

    @Test
    void itLandsIfItsTransactionHasDeletedTheFilesAlready() {
        startSink(3);
        Transaction transaction = table.newTransaction();
        transaction.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        transaction.commitTransaction();

        assertThat(catalog.load("t").snapshots()).hasSize(1);
    }

    private void create(int format) {
        table = catalog.create("t", Map.of("format-version", "" + format));
        table.newAppend().appendFile(catalog.newFile(0)).commit();
    }

    private void startSink(int format) {
        create(format);
        upsert(table).commit();
    }

    private RowDelta upsert(Table target) {
        DataFile rows = catalog.newFile(0);
        return target.newRowDelta()
                .addRows(rows)
                .addDeletes(catalog.newDeletes(rows, false, TableUtil.formatVersion(table)))
                .set("flink.job-id", "job")
                .set("flink.max-committed-checkpoint-id", "" + ++checkpoint);
    }

    private ExpireSnapshots expiry() {
        return table.expireSnapshots().expireOlderThan(Long.MAX_VALUE);
    }

    private void assertExpires() {
        expiry().commit();

        assertThat(catalog.load("t").snapshots()).hasSize(1);
    }
}
