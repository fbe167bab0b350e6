package io.waybill.ledger.raft.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Storage's clock at a start. It may run on a voter's machine, and so be wrong along with that voter. */
class RefereeTest {
    private static final long DAY = Duration.ofDays(1).toMillis();

    private long nanos;
    private long trueTime = 20_000 * DAY;
    private final LedgerClock clock = new LedgerClock(() -> nanos);

    @Test
    void storageAndOneVoterOfThreeCauseNoJump() {
        survey(2, 2 * DAY, 2 * DAY, 0);
        assertRight();
    }

    @Test
    void storageAndTwoVotersOfFiveCauseNoJump() {
        survey(3, 2 * DAY, 2 * DAY, 2 * DAY, 0, 0);
        assertRight();
    }

    @Test
    void storageAndOneVoterHoldAJumpBack() {
        survey(2, 0, 0, 2 * DAY, 2 * DAY);
        assertRight();
    }

    @Test
    void aLagEndsOnceTheSlowClockIsPutRight() {
        survey(2, -DAY, -DAY, 0, 0);
        survey(2, 0, 0, 0, 0);
        assertRight();
    }

    /** They look just like two voters that are ahead. The catalog answers 503 while the time may lag. */
    @Test
    void storageAndOneVoterThatAreBehindHoldTheOthersBackAndTheLagIsKnown() {
        survey(2, -DAY, -DAY, 0, 0);
        assertThat(clock.now()).isBetween(trueTime - DAY - 100, trueTime - DAY);
        assertThat(clock.mayLag()).isTrue();
    }

    @Test
    void aLeapOfAllVotersIsNotFollowedWhileStorageDisagrees() {
        survey(2, 0, 0, 0, 0);
        survey(2, 0, DAY, DAY, DAY);
        assertRight();
        assertThat(clock.mayLag()).isTrue();
    }

    @Test
    void silentStorageConfirmsNoLongJump() {
        survey(2, 0, 0, 0, 0);
        survey(2, -trueTime, DAY, DAY, DAY);
        assertRight();
    }

    @Test
    void storageThatIsAheadOrUnderFiveMinutesBehindConfirmsAStart() {
        survey(2, -240_000, 0, 0, 0);
        assertRight();

        trueTime += DAY;
        survey(2, DAY, 0, 0, 0);
        assertRight();
    }

    @Test
    void aTimeThatIsHeldBackIsKnownToLag() {
        survey(2, -DAY, -DAY, 0, 0);
        assertThat(clock.possibleLagOf(clock.now())).isBetween(DAY, DAY + 100);

        survey(2, 0, -DAY, 0);
        assertThat(clock.possibleLagOf(clock.now())).isBetween(DAY, DAY + 100);

        survey(2, 0, 0, 0);
        assertThat(clock.possibleLagOf(clock.now())).isZero();
    }

    @Test
    void oneClockThatIsAheadRaisesNoDoubt() {
        survey(2, 0, DAY, 0);
        assertThat(clock.possibleLagOf(clock.now())).isZero();

        survey(2, DAY, 0, 0);
        assertThat(clock.possibleLagOf(clock.now())).isZero();
    }

    private void assertRight() {
        assertThat(clock.isSet()).isTrue();
        assertThat(clock.now()).isBetween(trueTime - 100, trueTime);
    }

    /** Twenty seconds of surveys, in which storage and the voters that answer have these errors. */
    private void survey(int majority, long storage, long... voters) {
        for (int i = 0; i < 200; i++) {
            nanos += 100_000_000;
            trueTime += 100;
            clock.observe(
                    LongStream.of(voters).mapToObj(error -> trueTime + error).toList(),
                    majority,
                    OptionalLong.of(trueTime + storage));
        }
    }
}
