package io.waybill.ledger.raft.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ElectionTimeoutTest {
    private long millis;
    private final ElectionTimeout timeout =
            new ElectionTimeout(Duration.ofMillis(450), () -> MILLISECONDS.toNanos(millis));

    @Test
    void aNodeWithOrdinaryCollectionsKeepsTheConfiguredTimeout() {
        run(1000);
        millis += 100;

        assertThat(timeout.millis()).isEqualTo(450);
    }

    @Test
    void aNodeThatWakesFromAPauseOutlastsItBeforeItsNextPulse() {
        run(1000);
        millis += 2000;

        assertThat(timeout.millis()).isEqualTo(2000 + 450);
    }

    @Test
    void theTimeoutShrinksAgainOnceTheDelaysEnd() {
        timeout.sawDelay(MILLISECONDS.toNanos(900));
        assertThat(timeout.millis()).isEqualTo(timeout.mostMillis());

        run(15_000);

        assertThat(timeout.millis()).isEqualTo(450);
    }

    @Test
    void aLongFreezeDoesNotSlowTheNextFailover() {
        run(1000);
        millis += 30_000;
        run(500);

        assertThat(timeout.millis()).isEqualTo(450);
    }

    private void run(long duration) {
        for (long end = millis + duration; millis < end; ) {
            millis += 25;
            timeout.pulse();
        }
    }
}
