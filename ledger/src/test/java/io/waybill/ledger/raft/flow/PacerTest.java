package io.waybill.ledger.raft.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
    @ParameterizedTest
    @CsvSource({"1, 0, 1", "1, 25, 1", "100, 0, 2", "100, 10, 2", "2, 25, 3", "3, 25, 5", "100, 25, 6", "100, 5000, 8"})
    void onlyABusyNodeWithSlowStoragePausesForOverTwoMilliseconds(int items, int writeMillis, int pauseMillis) {
        assertThat(Pacer.pauseMillis(items, Duration.ofMillis(writeMillis), Duration.ZERO))
                .isEqualTo(pauseMillis);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "100, 11"})
    void aShortageOfCpuLengthensOnlyThePausesOfABusyNode(int items, int pauseMillis) {
        assertThat(Pacer.pauseMillis(items, Duration.ofMillis(30), Duration.ofMillis(4)))
                .isEqualTo(pauseMillis);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 2", "6, 0, 6", "35, 0, 15", "35, 4, 19"})
    void roundsThatWaitForMarksPauseNoLongerThanAMarkTakes(int writeMillis, int extraMillis, int pauseMillis) {
        assertThat(Pacer.markedPauseMillis(Duration.ofMillis(writeMillis), Duration.ofMillis(extraMillis)))
                .isEqualTo(pauseMillis);
    }
}
