package io.waybill.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Command;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.ledger.raft.TestCluster.MemoryMarks;
import io.waybill.ledger.raft.guard.DataDirectory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which clusters a claim in the location "lake" would halt from outside their homes. */
class HomeNoteTest {
    private static final long FOREBEAR = 1;
    private static final long OTHER = 2;

    private final ManualClock clock = new ManualClock();
    private final MemoryMarks lake = new MemoryMarks();
    private final Ledger restored = new MemoryLedger(clock::wallMillis);

    @BeforeEach
    void sign() {
        restored.propose(new Command(null, List.of(), List.of(Forebears.signatureOf(FOREBEAR))))
                .join();
    }

    @Test
    void theLastMoveCountsThoughAnEarlierNoteLandsLate() {
        note(FOREBEAR, 2, "new");
        note(FOREBEAR, 0, "lake");
        assertThat(homesBeyond()).containsExactly("new");

        note(FOREBEAR, 3, "lake", "new");
        assertThat(homesBeyond()).containsExactly("new");

        note(FOREBEAR, 4, "lake");
        assertThat(homesBeyond()).isEmpty();
    }

    @Test
    void aHomeThatIsClaimedTooIsNoObstacle() {
        note(FOREBEAR, 1, "new");
        new HomeNote(DataDirectory.name(FOREBEAR), 1, "new", List.of("new")).leaveIn(lake);

        assertThat(homesBeyond()).isEmpty();
    }

    @Test
    void aSuccessorThatTheRowsDoNotNameCountsAndAClusterThatItHasReplacedDoesNot() {
        note(FOREBEAR, 1, "lost");
        note(OTHER, 0, "new");
        var _ = new Epochs(lake, clock).claim(OTHER, Forebears.in(restored.rows()));

        assertThat(homesBeyond()).containsExactly("new");
    }

    @Test
    void aNoticeCountsOnlyInAPlaceWhereItsClusterHasLeftANote() {
        MemoryMarks copy = new MemoryMarks();
        lake.further.add(copy);
        note(FOREBEAR, 1, "new");
        new HomeNote(DataDirectory.name(FOREBEAR), 1, "new", List.of("new")).leaveIn(copy);
        var _ = new Epochs(copy, clock).claim(OTHER, Forebears.in(restored.rows()));
        HomeNotes notes = HomeNotes.leftIn(Map.of("lake", lake, "new-copy", copy));

        assertThat(Forebears.homesBeyond(lake, notes, restored.rows(), DataDirectory.NONE))
                .containsExactly("new");
    }

    @Test
    void aClusterIsAwayWhileItHasTwoHomesThoughBothAreReached() {
        assertThat(HomeNotes.allIn(lake).showAway(FOREBEAR)).isFalse();

        new HomeNote(DataDirectory.name(FOREBEAR), 1, "new", List.of("lake", "new")).leaveIn(lake);
        note(FOREBEAR, 1, "lake", "new");
        assertThat(HomeNotes.allIn(lake).showAway(FOREBEAR)).isTrue();

        note(FOREBEAR, 2, "new");
        assertThat(HomeNotes.allIn(lake).showAway(FOREBEAR)).isFalse();
    }

    @Test
    void anIndependentClusterThatTheClaimLeavesAloneDoesNotCount() {
        note(OTHER, 0, "elsewhere");

        assertThat(homesBeyond()).isEmpty();
    }

    @Test
    void aFormerLocationGetsANoteOnlyIfItStillHasTheClustersMarks() {
        HomeNote note = new HomeNote(DataDirectory.name(FOREBEAR), 1, "lake", List.of("new"));
        note.leaveBesideOwnMarks(lake);
        assertThat(lake.stored).isEmpty();

        lake.write(note.cluster() + "/n1", new byte[0]);
        note.leaveBesideOwnMarks(lake);
        assertThat(homesBeyond()).containsExactly("new");
    }

    private void note(long cluster, long move, String... homes) {
        new HomeNote(DataDirectory.name(cluster), move, "lake", List.of(homes)).leaveIn(lake);
    }

    private List<String> homesBeyond() {
        return Forebears.homesBeyond(lake, HomeNotes.allIn(lake), restored.rows(), DataDirectory.NONE);
    }
}
