package io.waybill.catalog.turns;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PaceTest {
    private static final Writer FIRST = new Writer("client", 1L, false);
    private static final Writer SECOND = new Writer("client", 2L, false);
    private static final Duration TURN = Duration.ofMillis(150);
    private static final Duration LATER = Duration.ofSeconds(2);

    private final Pace granted = Pace.UNKNOWN.afterGrant(FIRST, 0, TURN, TurnKind.SHORT);

    @Test
    void aWriterThatComesBackLateShowsWhatItNeeds() {
        assertThat(granted.afterLoss(late(SECOND, LATER)).need()).isEqualTo(LATER);
    }

    @Test
    void aSlowWriterIsKnownByItsSnapshotAmidItsClientsOtherLoads() {
        assertThat(granted.afterLoss(late(FIRST, Duration.ZERO)).need()).isEqualTo(LATER);
    }

    @Test
    void theTimeSinceAnAbandonedTurnIsNotTakenForTheNextCommitsNeed() {
        assertThat(granted.afterLoss(late(SECOND, Duration.ZERO)).need()).isEqualTo(TURN);
    }

    @Test
    void anAbandonedValidationDoesNotLengthenTheNextCommitsTurn() {
        Pace abandoned = Pace.UNKNOWN.afterGrant(new Writer("client", 1L, false, true), 0, LATER, TurnKind.LONG);

        assertThat(abandoned.afterLoss(late(SECOND, TURN)).need()).isEqualTo(TURN);
    }

    @ParameterizedTest
    @CsvSource({"10,false,150", "300,false,600", "900,false,1000", "1100,false,0", "1100,true,2200", "5100,true,0"})
    void aTurnIsTwiceTheNeedOrNoneIfThatCannotBeMet(long need, boolean proven, long turn) {
        Pace.Standing standing = proven ? Pace.Standing.PROVEN : Pace.Standing.UNPROVEN;

        assertThat(new Pace(Duration.ofMillis(need), standing, null).nextTurn(new Writer("writer", null, false), TURN))
                .hasMillis(turn);
    }

    private static Pace.Arrival late(Writer writer, Duration sinceLoad) {
        return new Pace.Arrival(writer, false, LATER.toNanos(), sinceLoad, null);
    }
}
