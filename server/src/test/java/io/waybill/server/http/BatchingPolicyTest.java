package io.waybill.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingPolicyTest {
    private static final Duration TICK = Duration.ofMillis(10);

    private BatchingPolicy policy = new BatchingPolicy(8, Saving.ALL);

    @ParameterizedTest
    @CsvSource({
        "4000, 0.95, 30, 4000",
        "4000, 0.675, 30, 2000",
        "4000, 0.95, 3000, 4000",
        "4000, 0.95, 3, 500",
        "4000, 0.5, 30, 0",
        "4000, -1, 30, 0",
        "4000, NaN, 30, 0",
        "500, 1, 30, 4000",
        "200, 1, 30, 0"
    })
    void onlyABusyNodeThatIsShortOfCpuPausesAndForAFractionOfARequestToStorage(
            int requestsPerSecond, double load, int storageMillis, long pauseMicros) {
        for (int tick = 0; tick < 100; tick++) {
            policy.noteRequests(TICK, requestsPerSecond / 100, 0, 0);
            policy.noteMachine(load, Duration.ofMillis(storageMillis));
        }

        assertThat(policy.pause()).isCloseTo(Duration.ofNanos(1000 * pauseMicros), Duration.ofNanos(1000));
    }

    @ParameterizedTest
    @CsvSource({"8, 4000, 2", "8, 500, 8", "1, 4000, 1"})
    void onlyABusyNodeGivesUpTheCarriersThatItDoesNotNeed(int most, int requestsPerSecond, int kept) {
        policy = new BatchingPolicy(most, Saving.ALL);
        sample(100, requestsPerSecond / 100, 0);

        assertThat(policy.carriers()).isEqualTo(kept);
    }

    @Test
    void aNodeThatIsShortOfCpuGoesDownToOneCarrier() {
        policy.noteMachine(0.9, Duration.ofMillis(30));
        sample(100, 40, 0);

        assertThat(policy.carriers()).isOne();
    }

    @Test
    void aQueueThatAdmissionAllowsBringsBackEveryCarrier() {
        sample(100, 40, 0);

        sample(1, 40, 64);
        assertThat(policy.carriers()).isEqualTo(3);
        sample(30, 40, 64);
        assertThat(policy.carriers()).isEqualTo(8);
    }

    @Test
    void oneSampleInWhichNothingStartsBringsBackEveryCarrier() {
        sample(100, 40, 0);
        sample(1, 0, 1);

        assertThat(policy.carriers()).isEqualTo(8);
    }

    @ParameterizedTest
    @CsvSource({"PAUSES, 8, true", "FEW_CARRIERS, 2, false", "FEW_LOOPS, 8, false"})
    void eachSavingWorksWithoutTheOthers(Saving only, int carriers, boolean pauses) {
        policy = new BatchingPolicy(8, Set.of(only));
        policy.noteMachine(0.9, Duration.ofMillis(30));
        sample(100, 40, 0);

        assertThat(policy.carriers()).isEqualTo(carriers);
        assertThat(policy.pause().isPositive()).isEqualTo(pauses);
    }

    private void sample(int times, long started, long queued) {
        for (int tick = 0; tick < times; tick++) {
            policy.noteRequests(TICK, started, 0, queued);
        }
    }
}
