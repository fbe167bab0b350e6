package io.waybill.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

/** In each round trip a thousand requests want a place. */
class CongestionWindowTest {
    private static final int WANTED = 1000;

    private long nanos;
    private final CongestionWindow window = new CongestionWindow(new Ticker() {
        @Override
        public long read() {
            return nanos;
        }
    });
    private final Random random = new Random(1);

    @Test
    void throttledStorageIsSentAllThatItTakesAndUnderThreeTimesThat() {
        assertThat(sentAfter(30, sent -> 1 - 100.0 / sent)).isBetween(100, 300);
    }

    @Test
    void refusalsByChanceHoldNobodyBack() {
        assertThat(sentAfter(30, _ -> 0.3)).isEqualTo(WANTED);
    }

    @Test
    void theFullRateIsBackFourRoundTripsAfterAnOutage() {
        assertThat(sentAfter(30, _ -> 1)).isEqualTo(16);
        assertThat(sentAfter(4, _ -> 0)).isEqualTo(WANTED);
    }

    @Test
    void thoseWhoWaitGetTheirPlacesInOrderAndTheLongestWaitIsKnown() {
        var _ = sentAfter(30, _ -> 1);
        while (tryEnter()) {
            nanos++;
        }
        List<String> admitted = new ArrayList<>();
        CongestionWindow.Entrant impatient = () -> admitted.add("impatient");
        CongestionWindow.Entrant second = () -> admitted.add("second");
        for (CongestionWindow.Entrant entrant : List.of(impatient, second, () -> admitted.add("third"))) {
            assertThat(window.enter(entrant)).isFalse();
            nanos += 10;
        }
        assertThat(window.longestWaitNanos()).isEqualTo(30);

        assertThat(window.withdraw(impatient)).isTrue();
        assertThat(window.longestWaitNanos()).isEqualTo(20);
        window.leave();
        assertThat(window.withdraw(second)).as("it has a place").isFalse();
        window.leave();

        assertThat(admitted).containsExactly("second", "third");
        assertThat(window.longestWaitNanos()).isZero();
    }

    private boolean tryEnter() {
        CongestionWindow.Entrant entrant = () -> {};
        return window.enter(entrant) || !window.withdraw(entrant);
    }

    private int sentAfter(int roundTrips, IntToDoubleFunction refusedShare) {
        int sent = 0;
        while (sent < WANTED && tryEnter()) {
            sent++;
        }
        for (int i = 0; i < sent; i++) {
            window.noteFirstReply(random.nextDouble() < refusedShare.applyAsDouble(sent));
        }
        for (int i = 0; i < sent; i++) {
            window.leave();
        }
        return roundTrips == 0 ? sent : sentAfter(roundTrips - 1, refusedShare);
    }
}
