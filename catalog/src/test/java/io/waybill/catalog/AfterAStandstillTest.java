package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Standstills;
import java.time.Duration;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The last commands before a standstill may have taken effect only at its end. */
class AfterAStandstillTest {
    private final TestCatalog catalog = new TestCatalog();
    private final DataFile file = catalog.newFile(0);

    @BeforeEach
    void createTable() {
        catalog.create("t", Map.of("write.data.path", catalog.warehouse + "/data"))
                .newFastAppend()
                .appendFile(file)
                .commit();
    }

    @Test
    void aDropCanBeUndoneForADay() {
        purge();
        standStill(26);
        pass(23);
        assertThat(catalog.send(Operation.UNDROP_TABLE, "t", "").status()).isEqualTo(204);
    }

    @Test
    void filesOfADropThatCanBeUndoneGetNoStatusAtWhichClientsDeleteThem() {
        purge();
        standStill(26);
        pass(23);
        String append = TestCatalog.appendOf(file).toString();

        assertThat(catalog.send(Operation.APPEND, "t", append).status()).isEqualTo(422);
    }

    @Test
    void aPurgeWaitsOutEachStandstillAndNoLonger() {
        purge();
        standStill(26);
        pass(20);
        standStill(10);
        pass(4);
        assertThat(catalog.io.fileExists(file.location())).isTrue();

        pass(2);
        assertThat(catalog.io.fileExists(file.location())).isFalse();
    }

    @Test
    void theListOfAnExpiredSnapshotStaysForItsHour() {
        catalog.table("t", "owner")
                .updateProperties()
                .set("waybill.expire.enabled", "true")
                .set("history.expire.max-snapshot-age-ms", "1")
                .commit();
        catalog.append("t");
        Snapshot expired = catalog.load("t").currentSnapshot();
        catalog.append("t");
        pass(1);
        assertThat(catalog.load("t").snapshot(expired.snapshotId())).isNull();

        standStill(3);
        assertThat(catalog.io.fileExists(expired.manifestListLocation())).isTrue();

        pass(2);
        assertThat(catalog.io.fileExists(expired.manifestListLocation())).isFalse();
    }

    private void purge() {
        assertThat(catalog.get(catalog.owner, Operation.DROP_TABLE, "t", Map.of("purgeRequested", "true"))
                        .status())
                .isEqualTo(204);
    }

    private void standStill(int hours) {
        long from = catalog.ledger.now();
        catalog.advance(Duration.ofHours(hours));
        catalog.ledger
                .propose(Standstills.record(catalog.ledger.rows(), from, catalog.ledger.now()))
                .join();
        pass(0);
    }

    private void pass(int hours) {
        catalog.advance(Duration.ofHours(hours));
        catalog.owner.sweep(_ -> true);
    }
}
