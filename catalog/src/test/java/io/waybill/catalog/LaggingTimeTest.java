package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.BackupHolds;
import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.Ledger;
import io.waybill.protocol.Keys;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The ledger holds a jump of two days back, because clocks disagree. No wait may be over as soon as it jumps. */
class LaggingTimeTest {
    private static final Duration LAG = Duration.ofDays(2);

    private final TestCatalog catalog = new TestCatalog();
    private final DataFile file = catalog.newFile(0);
    private volatile Duration lag = Duration.ZERO;
    private volatile long standstillMillis;
    private final Ledger lagging = lagging();

    @BeforeEach
    void beginToLag() {
        catalog.owner = catalog.newNode(lagging);
        catalog.create("t", Map.of()).newFastAppend().appendFile(file).commit();
        lag = LAG;
    }

    @Test
    void aDropWithoutAKeyWaitsForTheTime() {
        assertThat(send(Operation.DROP_TABLE, "", null)).isEqualTo(503);

        catchUp();
        assertThat(send(Operation.DROP_TABLE, "", null)).isEqualTo(204);
        assertThat(send(Operation.UNDROP_TABLE, "", null)).isEqualTo(204);
    }

    @Test
    void aDropFromAClientThatLagsTooKeepsItsDay() {
        assertThat(send(Operation.DROP_TABLE, "", catalog.newKey())).isEqualTo(204);

        catchUp();
        catalog.advance(Duration.ofHours(23));
        assertThat(send(Operation.UNDROP_TABLE, "", null)).isEqualTo(204);
    }

    @Test
    void aFreshKeyIsNotRefusedForGood() {
        String key = keyAt(LAG);
        String body = TestCatalog.appendOf(catalog.newFile(0)).toString();
        assertThat(send(Operation.APPEND, body, key)).isEqualTo(503);

        catchUp();
        assertThat(send(Operation.APPEND, body, key)).isEqualTo(200);
    }

    @Test
    void aFreshKeyIsNotRefusedForGoodAfterALagOfWeeks() {
        lag = Duration.ofDays(20);
        assertThat(send(Operation.DROP_TABLE, "", keyAt(lag))).isEqualTo(503);
    }

    @Test
    void aKeyThatIsAheadOfEveryClockIsStillRefused() {
        assertThat(send(Operation.DROP_TABLE, "", keyAt(LAG.plusHours(1)))).isEqualTo(400);
    }

    @Test
    void nothingIsDatedByATimeThatStandsStillThoughReplaysGoOn() {
        lag = Duration.ZERO;
        String key = catalog.newKey();
        String body = TestCatalog.appendOf(catalog.newFile(0)).toString();
        assertThat(send(Operation.APPEND, body, key)).isEqualTo(200);

        standstillMillis = 40_000;
        assertThat(send(Operation.APPEND, body, key)).isEqualTo(200);
        assertThat(send(Operation.DROP_TABLE, "", catalog.newKey())).isEqualTo(503);
    }

    @Test
    void aBackupKeepsItsHold() {
        BackupHolds.around(lagging, () -> {});
        long savedAt = catalog.ledger.now();

        catchUp();
        catalog.advance(Duration.ofDays(2));
        assertThat(BackupHolds.horizon(lagging)).isLessThanOrEqualTo(savedAt);
    }

    @Test
    void expiryWaitsForTheTime() {
        catalog.table("t", "owner")
                .updateProperties()
                .set("waybill.expire.enabled", "true")
                .set("history.expire.max-snapshot-age-ms", "1")
                .commit();
        catalog.append("t");
        catalog.advance(Duration.ofMinutes(10));
        catalog.owner.sweep(_ -> true);
        assertThat(catalog.load("t").snapshots()).hasSize(2);

        catchUp();
        catalog.owner.sweep(_ -> true);
        assertThat(catalog.load("t").snapshots()).hasSize(1);
    }

    private void catchUp() {
        catalog.advance(lag);
        lag = Duration.ZERO;
    }

    private String keyAt(Duration lead) {
        return Keys.mint(catalog.ledger.now() + lead.toMillis(), ThreadLocalRandom.current())
                .toString();
    }

    private int send(Operation operation, String body, String key) {
        return catalog.owner
                .handle(catalog.request(operation, "t", body, catalog.caller("client", key, null)))
                .status();
    }

    private Ledger lagging() {
        return new ForwardingLedger(catalog.ledger) {
            @Override
            public long possibleLagMillis() {
                return lag.toMillis();
            }

            @Override
            public long standstillMillis() {
                return standstillMillis;
            }
        };
    }
}
