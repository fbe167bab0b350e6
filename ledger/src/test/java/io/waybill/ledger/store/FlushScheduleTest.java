package io.waybill.ledger.store;

import static io.waybill.ledger.store.FlushSchedule.LEAST_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FlushScheduleTest {
    private static final long INTERVAL = FlushSchedule.INTERVAL.toNanos();

    private final FlushSchedule schedule = new FlushSchedule(0);

    @Test
    void aBusyStoreIsFlushedOnceInEachInterval() {
        assertThat(schedule.isDueAfter(LEAST_BYTES, INTERVAL - 1)).isFalse();
        assertThat(schedule.isDueAfter(1, INTERVAL)).isTrue();
        assertThat(schedule.isDueAfter(LEAST_BYTES, 2 * INTERVAL - 1)).isFalse();
        assertThat(schedule.isDueAfter(1, 2 * INTERVAL)).isTrue();
    }

    @Test
    void aQuietOneOnlyOnceEnoughHasGathered() {
        assertThat(schedule.isDueAfter(LEAST_BYTES - 1, 100 * INTERVAL)).isFalse();
        assertThat(schedule.isDueAfter(1, 101 * INTERVAL)).isTrue();
        assertThat(schedule.isDueAfter(1, 200 * INTERVAL)).isFalse();
    }
}
