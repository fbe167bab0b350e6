package io.waybill.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

/** In each round trip a thousand requests want a place. */
class CongestionWindowTest {
    private static final int WANTED = 1000;

    private final CongestionWindow window = new CongestionWindow();
    private final Random random = new Random(1);

    @Test
    void throttledStorageIsSentAllThatItTakesAndUnderThreeTimesThat() throws InterruptedException {
        assertThat(sentAfter(30, sent -> 1 - 100.0 / sent)).isBetween(100, 300);
    }

    @Test
    void refusalsByChanceHoldNobodyBack() throws InterruptedException {
        assertThat(sentAfter(30, _ -> 0.3)).isEqualTo(WANTED);
    }

    @Test
    void theFullRateIsBackFourRoundTripsAfterAnOutage() throws InterruptedException {
        assertThat(sentAfter(30, _ -> 1)).isEqualTo(16);
        assertThat(sentAfter(4, _ -> 0)).isEqualTo(WANTED);
    }

    private int sentAfter(int roundTrips, IntToDoubleFunction refusedShare) throws InterruptedException {
        int sent = 0;
        while (sent < WANTED && window.enter(0)) {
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
