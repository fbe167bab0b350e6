package io.waybill.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.raft.guard.LedgerClock;
import io.waybill.ledger.raft.guard.LedgerClock.Reading;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LedgerClockTest {
    private static final long DAY = Duration.ofDays(1).toMillis();

    private long nanos;
    private long trueTime = 20_000 * DAY;
    private final LedgerClock clock = new LedgerClock(() -> nanos);

    @ParameterizedTest
    @ValueSource(longs = {-2, 2})
    void oneWrongClockMovesNothingEvenWithANodeDown(long days) {
        run(10, 0, 0, 0);
        run(10_000, days * DAY, 0, 0);
        assertThat(clock.now()).isBetween(trueTime - 100, trueTime);
        run(10_000, days * DAY, 0);
        assertThat(clock.now()).isBetween(trueTime - 100, trueTime);
    }

    @Test
    void isSetOnlyByAMajorityAndThenToThePresent() {
        clock.advanceTo(trueTime - 30 * DAY);
        run(10, 0);
        assertThat(clock.isSet()).isFalse();
        run(2, 2 * DAY, 0);
        assertThat(clock.isSet()).isTrue();
        assertThat(clock.now()).isBetween(trueTime - 100, trueTime);
    }

    @Test
    void oneSurveyThatCatchesTwoWrongClocksIsNotEnough() {
        run(10, 0, 0, 0);
        run(1, 2 * DAY, 2 * DAY, 0);
        run(10, 0, 2 * DAY, 0);
        assertThat(clock.now()).isLessThanOrEqualTo(trueTime);
    }

    @Test
    void followsALeapOfAMajorityOnlyIfItLastsTenMinutes() {
        run(10, 0, 0, 0);
        for (int leap = 0; leap < 2; leap++) {
            run(5900, 2 * DAY, 2 * DAY, 0);
            assertThat(clock.now()).isBetween(trueTime - 100, trueTime);
            run(1, 0, 0, 0);
        }
        run(6100, 2 * DAY, 2 * DAY, 0);
        assertThat(clock.now() - 2 * DAY).isBetween(trueTime - 100, trueTime);
    }

    @Test
    void followsALeapOfAllAfterTenSeconds() {
        run(10, 0, 0, 0);
        run(90, DAY, DAY, DAY);
        assertThat(clock.now()).isBetween(trueTime - 100, trueTime);
        run(20, DAY, DAY, DAY);
        assertThat(clock.now() - DAY).isBetween(trueTime - 100, trueTime);
    }

    @Test
    void aSurveyFromBeforeAPauseDoesNotMakeItDoubtTheTime() {
        run(10, 0, 0, 0);
        nanos += Duration.ofSeconds(45).toNanos();
        trueTime += 45_000;
        run(1, -45_000, -45_000, -45_000);
        run(2, 0, 0, 0);
        assertThat(clock.now()).isBetween(trueTime - 100, trueTime);
    }

    @Test
    void knowsThatItMayBeBehindUntilItFollowsALeapOfAll() {
        run(10, 0, 0, 0);
        run(10, DAY, DAY, 0);
        assertThat(clock.trailsAll()).isFalse();
        run(1, DAY, DAY, DAY);
        assertThat(clock.trailsAll()).isTrue();
        run(110, DAY, DAY, DAY);
        assertThat(clock.trailsAll()).isFalse();
    }

    @Test
    void startingAmongWrongClocksTrustsANodeThatKeptRunning() {
        clock.follow(trueTime, true);
        run(100, 2 * DAY, 2 * DAY, 0);
        assertThat(clock.isSet()).isTrue();
        assertThat(clock.now()).isBetween(trueTime - 100, trueTime);
    }

    @Test
    void leapsAtOnceFromATimeThatOnlyOneWrongClockAgreedWith() {
        run(10, -2 * DAY, 0);
        run(2, -2 * DAY, 0, 0);
        assertThat(clock.now()).isBetween(trueTime - 100, trueTime);
    }

    @Test
    void letsAMajorityCatchUpWithoutSteppingBack() {
        run(10, 5000, 5000, 5000);
        for (int i = 0; i < 600; i++) {
            long before = clock.now();
            run(1, 0, 0, 0);
            assertThat(clock.now()).isGreaterThan(before);
        }
        assertThat(clock.now()).isBetween(trueTime, trueTime + 1100);
    }

    /** As with a wrong frequency of the processor's counter: its monotonic clock and its wall clock alike. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aLeaderWhoseClocksRunFastMovesNoClockFarNorItsOwn(int up) {
        long start = trueTime;
        List<LedgerClock> clocks = Stream.of(10, 1, 1)
                .limit(up)
                .map(speed -> new LedgerClock(() -> speed * nanos))
                .toList();
        for (int survey = 0; survey < 2000; survey++) {
            nanos += 100_000_000;
            trueTime += 100;
            List<Long> walls = Stream.of(start + 10 * (trueTime - start), trueTime, trueTime)
                    .limit(up)
                    .toList();
            long stamped = clocks.getFirst().isSet() ? clocks.getFirst().now() : 0;
            assertThat(stamped).isLessThan(trueTime + 3000);
            for (LedgerClock one : clocks) {
                one.advanceTo(stamped);
                List<Reading> readings = IntStream.range(0, up)
                        .mapToObj(i -> new Reading(
                                walls.get(i),
                                clocks.get(i).isSet() ? clocks.get(i).now() : 0,
                                false))
                        .toList();
                one.keepPace(one.isSet() ? one.now() : 0, readings, 2);
                one.observe(walls, 2);
            }
        }
        assertThat(clocks).allSatisfy(one -> assertThat(one.now()).isBetween(trueTime - 1000, trueTime + 3000));
    }

    @Test
    void standsStillWhileNoMajorityChecksItsPace() {
        run(10, 0, 0, 0);
        long cutOffAt = trueTime;
        run(1000, 0);
        assertThat(clock.isSet()).isFalse();
        assertThat(clock.now()).isLessThan(cutOffAt + 6000);
        run(2, 0, 0);
        assertThat(clock.now()).isBetween(trueTime - 100, trueTime);
    }

    @Test
    void itsEstimateGoesOnWithoutAMajorityAndThroughAPause() {
        run(10, 0, 0, 0);
        run(1000, 0);
        assertThat(clock.estimate()).isBetween(trueTime - 100, trueTime);

        nanos += Duration.ofDays(1).toNanos();
        trueTime += DAY;
        for (int survey = 0; survey < 10; survey++) {
            run(1, 0, 0);
            assertThat(clock.estimate()).isBetween(trueTime - 100, trueTime);
        }
    }

    @Test
    @ExpectedToFail(
            value = "Clocks that all agree pass for right, so a key that is decided meanwhile is dated in the past",
            withExceptions = AssertionError.class)
    void clocksThatAreAllBehindAreKnownToLag() {
        run(10, -2 * DAY, -2 * DAY, -2 * DAY);
        assertThat(clock.possibleLagOf(clock.now())).isPositive();
    }

    /** Surveys, 100 ms apart, in which the voters that answer have these errors. */
    private void run(int surveys, long... errors) {
        for (int i = 0; i < surveys; i++) {
            nanos += 100_000_000;
            trueTime += 100;
            clock.observe(
                    LongStream.of(errors).mapToObj(error -> trueTime + error).toList(), 2);
        }
    }
}
