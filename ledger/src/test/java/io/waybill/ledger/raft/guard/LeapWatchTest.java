package io.waybill.ledger.raft.guard;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.raft.ManualClock;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeapWatchTest {
    private final ManualClock machine = new ManualClock();
    private final LedgerClock clock = new LedgerClock(machine::nanoTime);
    private final LeapWatch leaps = new LeapWatch(machine, clock);

    /** The second survey makes the jump of the start. */
    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "2, true", "2, false", "3, true", "3, false", "10, true", "10, false"})
    void aLeapIsReportedUntilTheLedgersClockHasFollowedIt(int surveysBefore, boolean suspended) {
        for (int i = 0; i < surveysBefore; i++) {
            survey();
        }
        if (suspended) {
            machine.suspendFor(Duration.ofSeconds(20));
        } else {
            machine.advance(Duration.ofSeconds(20));
        }
        long wokeAt = machine.wallMillis();

        for (int i = 0; i < 3; i++) {
            assertThat(leaps.hasLeapt()).isEqualTo(clock.now() < wokeAt);
            survey();
        }
        assertThat(leaps.hasLeapt()).isFalse();
    }

    private void survey() {
        machine.advance(Duration.ofMillis(100));
        long lead = leaps.lead();
        clock.observe(List.of(machine.wallMillis()), 1);
        leaps.weighed(lead);
    }
}
