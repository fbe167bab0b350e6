package io.waybill.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Random;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;

class HedgePolicyTest {
    private static final int REQUESTS = 20_000;

    private final Random random = new Random(1);
    private long now = -5;
    private final HedgePolicy policy = new HedgePolicy(
            new Ticker() {
                @Override
                public long read() {
                    return now;
                }
            },
            0.1);

    @Test
    void aboutATenthOfRequestsAreHedgedWhenDelaysAreLuck() {
        assertThat(hedgedShare(() -> 25 * Math.exp(0.77 * random.nextGaussian())))
                .isBetween(0.08, 0.12);
    }

    @Test
    void nothingIsHedgedWhenStorageIsFast() {
        assertThat(hedgedShare(() -> 19 * random.nextDouble())).isZero();
    }

    @Test
    void hedgesThatNeverWinShrinkToATrickle() {
        assertThat(hedgedShare(() -> 200 + random.nextDouble())).isLessThan(0.02);
    }

    @Test
    void theBudgetHoldsWhenEveryRequestIsLateAndEveryHedgeWins() {
        int hedges = 0;
        for (int i = 0; i < REQUESTS; i++) {
            var _ = policy.begin(0);
            if (policy.trySpend(0)) {
                policy.noteRace(true);
                hedges++;
            }
        }
        assertThat(hedges).isLessThanOrEqualTo(32 + REQUESTS * 12 / 100);
    }

    @Test
    void aLargeUploadCostsMoreOfTheBudget() {
        int hedges = 0;
        while (policy.trySpend(256 << 10)) {
            hedges++;
        }
        assertThat(hedges).isEqualTo(3);
    }

    @Test
    void nothingIsHedgedUntilFiveSecondsAfterTheLastSlowDown() {
        for (int i = 0; i < 3; i++) {
            policy.noteSlowDown();
            now += Duration.ofSeconds(4).toNanos();
            assertThat(policy.trySpend(0)).isFalse();
        }
        now += Duration.ofSeconds(1).toNanos();
        assertThat(policy.trySpend(0)).isTrue();
    }

    private double hedgedShare(DoubleSupplier millis) {
        int hedges = 0;
        for (int i = 0; i < REQUESTS; i++) {
            double delay = (double) policy.begin(0).toNanos();
            double took = 1e6 * millis.getAsDouble();
            if (took > delay && policy.trySpend(0)) {
                double second = delay + 1e6 * millis.getAsDouble();
                policy.noteRace(second < took);
                took = Math.min(took, second);
                hedges++;
            }
            policy.noteAnswer((long) took);
        }
        return (double) hedges / REQUESTS;
    }
}
