package io.waybill.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.Gap;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.ledger.raft.TestCluster.MemoryMarks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of several clusters with the same rows may use one location. */
class LocationClaimTest {
    private static final byte[] KEY = KeyTag.WAREHOUSE.key().tag('c').pack();
    private static final long HOME = 100;
    private static final long ELSEWHERE = 200;

    private final ManualClock clock = new ManualClock();
    private final MemoryMarks location = new MemoryMarks();
    private final Cluster live = new Cluster(1, HOME, 0);

    private final class Cluster extends ForwardingLedger implements LocationClaim.Site {
        final long id;
        final long restoredAt;
        long home;
        long move;
        boolean isMoving;
        boolean isDrill;
        boolean namesHome = true;
        boolean mapsHome;
        boolean sharesStore = true;
        String lastCopy = "";

        Cluster(long id, long home, long restoredAt) {
            super(new MemoryLedger(clock::wallMillis));
            this.id = id;
            this.home = home;
            this.restoredAt = restoredAt;
            edit(formatOf(FormatLevel.NEWEST), Forebears.signatureOf(id));
        }

        /** A new cluster with this one's rows as they are. */
        Cluster as(Beginning beginning, long newId, long newHome) {
            clock.advance(Duration.ofSeconds(1));
            Cluster next = new Cluster(newId, newHome, clock.wallMillis());
            next.lastCopy = beginning == Beginning.RESTORED && newHome != home ? next.cluster() : lastCopy;
            List<Edit> copy = new ArrayList<>();
            rows().scan(new byte[] {0}, new byte[] {-1}, (key, row) -> copy.add(new Edit.Put(key, row)));
            next.edit(copy.toArray(Edit[]::new));
            next.edit(
                    beginning == Beginning.PROMOTED ? Beginning.promoted(newId, id) : beginning.put(newId),
                    new Epoch(newId, newId, false).put());
            return next;
        }

        /** One that has just started. */
        LocationClaim node() {
            return new LocationClaim(this, location, this, clock);
        }

        boolean holds() {
            try {
                node().require();
                return true;
            } catch (UnavailableException e) {
                assertThat(e).hasMessage("Not held");
                return false;
            }
        }

        void moveTo(long newHome) {
            home = newHome;
            move++;
        }

        void edit(Edit... edits) {
            propose(new Command(null, List.of(), List.of(edits))).join();
        }

        @Override
        public Member self() {
            return Member.parse("n1=127.0.0.1:1:2");
        }

        @Override
        public byte[] key() {
            return KEY;
        }

        @Override
        public List<Long> homes() {
            return List.of(home);
        }

        @Override
        public LocationClaim.Home home(Ledger ledger) {
            return new LocationClaim.Home(move, isMoving ? List.of() : homes());
        }

        @Override
        public boolean namesHome() {
            return namesHome;
        }

        @Override
        public boolean mapsHome() {
            return mapsHome;
        }

        @Override
        public boolean sharesStore() {
            return sharesStore;
        }

        @Override
        public String lastCopy(Rows rows) {
            return lastCopy;
        }

        @Override
        public String refusal() {
            return "Not held";
        }

        @Override
        public String cluster() {
            return Long.toHexString(id);
        }

        @Override
        public long restoredAtMillis() {
            return restoredAt;
        }

        @Override
        public boolean isDrill() {
            return isDrill;
        }
    }

    @Test
    void aCopyWithAnotherHomeLeavesTheLocationToTheRunningCluster() {
        assertThat(live.holds()).isTrue();
        Cluster copy = live.as(Beginning.RESTORED, 2, ELSEWHERE);

        assertThat(copy.holds()).isFalse();
        assertThat(copy.node().isRecorded()).isFalse();
        assertThat(copy.as(Beginning.RESTORED, 3, ELSEWHERE).holds()).isFalse();
        assertThat(live.holds()).isTrue();
        assertThat(location.stored).hasSize(1);
    }

    @Test
    void aRestoreInTheSameHomeInheritsItAtOnceAndSoDoesTheClusterThatIsGoneBackTo() {
        assertThat(live.holds()).isTrue();
        Cluster next = live.as(Beginning.RESTORED, 2, HOME);
        long before = clock.nanoTime();

        assertThat(next.holds()).isTrue();
        assertThat(clock.nanoTime()).isEqualTo(before);
        assertThat(live.holds()).isFalse();
        assertThat(next.holds()).isTrue();

        live.edit(new Epoch(1, 3, false).put());
        assertThat(live.holds()).isTrue();
        assertThat(next.holds()).isFalse();
    }

    @Test
    void aClusterThatIsGoneBackToAsksAgainWhoHoldsIt() {
        live.node().require();
        live.as(Beginning.RESTORED, 2, HOME).node().adopt(false);

        live.edit(new Epoch(1, 3, false).put());

        assertThat(LocationClaim.isOpenQuestion(live, KEY, 0)).isTrue();
        assertThat(LocationClaim.isRecorded(live, KEY, 0)).isFalse();
    }

    /** On another machine or network, the home's address may lead to a copy while the location's does not. */
    @Test
    void aRestoreInheritsNoLocationInAnotherStore() {
        assertThat(live.holds()).isTrue();
        Cluster next = live.as(Beginning.RESTORED, 2, HOME);
        next.sharesStore = false;

        assertThat(List.of(next.holds(), live.holds())).containsExactly(false, true);
    }

    @Test
    void aRestoreInheritsItInAHomeToWhichTheClusterHasMoved() {
        assertThat(live.holds()).isTrue();
        live.moveTo(ELSEWHERE);
        assertThat(live.holds()).isTrue();

        assertThat(live.as(Beginning.RESTORED, 2, ELSEWHERE).holds()).isTrue();
    }

    @Test
    void aRestoreInAHomeThatTheClusterHasLeftInheritsNothing() {
        live.node().require();
        live.moveTo(ELSEWHERE);
        live.node().require();
        Cluster copy = live.as(Beginning.RESTORED, 2, HOME);

        assertThat(List.of(copy.holds(), live.holds())).containsExactly(false, true);
    }

    @Test
    void aMoveReachesALocationThatNobodyUsesAndSoDoesTheMoveBack() {
        live.node().require();
        Cluster fromBefore = live.as(Beginning.RESTORED, 2, HOME);
        live.moveTo(ELSEWHERE);

        assertThat(LocationClaim.isOpenQuestion(live, KEY, live.move)).isTrue();
        assertThat(live.node().isRecorded()).isTrue();
        assertThat(LocationClaim.isOpenQuestion(live, KEY, live.move)).isFalse();
        assertThat(fromBefore.holds()).isFalse();

        live.moveTo(HOME);
        assertThat(live.node().isRecorded()).isTrue();
        assertThat(live.as(Beginning.RESTORED, 3, ELSEWHERE).holds()).isFalse();
        assertThat(live.as(Beginning.RESTORED, 4, HOME).holds()).isTrue();
    }

    @Test
    void nobodyInheritsFromAClusterWhoseNodesAreInTwoHomes() {
        live.node().require();
        live.moveTo(ELSEWHERE);
        live.isMoving = true;
        live.node().require();

        assertThat(live.as(Beginning.RESTORED, 2, HOME).holds()).isFalse();
        assertThat(live.as(Beginning.RESTORED, 3, ELSEWHERE).holds()).isFalse();
        assertThat(live.holds()).isTrue();
    }

    @Test
    void aClusterThatMovesYieldsToAnHeirThatHasNotSeenTheMove() {
        live.node().require();
        Cluster heir = live.as(Beginning.RESTORED, 2, HOME);
        live.moveTo(ELSEWHERE);
        location.beforeWrite = _ -> {
            location.beforeWrite = _ -> {};
            assertThat(heir.holds()).isTrue();
        };

        assertThat(List.of(live.holds(), heir.holds())).containsExactly(false, true);
    }

    @Test
    void aMoveThatASilentLocationMissesIsToldLaterAndLosesNothingMeanwhile() {
        live.node().require();
        live.moveTo(ELSEWHERE);
        location.down = true;
        assertThat(live.node().isRecorded()).isTrue();
        assertThat(LocationClaim.isOpenQuestion(live, KEY, live.move)).isTrue();

        location.down = false;
        assertThat(live.node().isRecorded()).isTrue();
        assertThat(live.as(Beginning.RESTORED, 2, HOME).holds()).isFalse();
    }

    @Test
    void aClusterThatIsGoneBackToFindsWhatWasAdoptedWithoutARequestToIt() {
        live.node().require();
        live.as(Beginning.RESTORED, 2, ELSEWHERE).node().adopt(false);

        live.edit(new Epoch(1, 3, false).put());

        assertThat(live.node().isRecorded()).isFalse();
    }

    @Test
    void anAdoptionOutlastsTheHoldersNodesAndRefusesTheKeysThatTheyMayHaveDecided() {
        LocationClaim paused = live.node();
        paused.require();
        Cluster copy = live.as(Beginning.RESTORED, 2, ELSEWHERE);
        Cluster fromAnOldBackup = live.as(Beginning.RESTORED, 3, HOME);
        location.beforeWrite = _ -> {
            assertThat(live.holds()).isTrue();
            location.beforeWrite = _ -> {};
        };

        copy.node().adopt(false);

        assertThatThrownBy(paused::require).hasMessage("Not held");
        assertThat(copy.holds()).isTrue();
        assertThat(Gap.in(copy.rows()).keysMillis()).isGreaterThanOrEqualTo(clock.wallMillis());
        assertThat(Gap.doubtOf(copy)).isGreaterThanOrEqualTo(clock.wallMillis());
        assertThat(fromAnOldBackup.holds()).isFalse();
        assertThatThrownBy(live.node()::begin).hasMessageContaining("Another cluster uses");

        live.node().adopt(false);
        assertThat(List.of(live.holds(), copy.holds())).containsExactly(true, false);
    }

    @Test
    void anAdopterRefusesAKeyFromAFastClockThatTheHolderDecided() {
        assertThat(live.holds()).isTrue();
        Cluster copy = live.as(Beginning.RESTORED, 2, ELSEWHERE);
        UUID key = new UUID(((clock.wallMillis() + Duration.ofMinutes(4).toMillis()) << 16) | 0x7000, 1);
        Command change = new Command(new Command.Claim(key, 0, new byte[0]), List.of(), List.of());
        assertThat(live.node().noting(live).propose(change).join()).isInstanceOf(Verdict.Applied.class);

        copy.node().adopt(false);

        assertThat(new LostKeys(copy.rows(), copy::propose).propose(change, key).join())
                .isInstanceOf(Verdict.Expired.class);
    }

    @Test
    void ofTwoAdoptionsAtOnceOnlyOneWins() {
        assertThat(live.holds()).isTrue();
        Cluster slow = live.as(Beginning.RESTORED, 2, ELSEWHERE);
        Cluster quick = live.as(Beginning.RESTORED, 3, ELSEWHERE + 1);
        location.beforeWrite = _ -> {
            location.beforeWrite = _ -> {};
            clock.advance(Duration.ofSeconds(1));
            quick.node().adopt(false);
        };

        assertThatThrownBy(() -> slow.node().adopt(false)).hasMessageContaining("meanwhile");

        assertThat(List.of(live.holds(), slow.holds(), quick.holds())).containsExactly(false, false, true);
    }

    @Test
    void anHeirYieldsToAnAdoptionThatOvertakesIt() {
        assertThat(live.holds()).isTrue();
        Cluster heir = live.as(Beginning.RESTORED, 2, HOME);
        Cluster copy = live.as(Beginning.RESTORED, 3, ELSEWHERE);
        location.beforeWrite = _ -> {
            location.beforeWrite = _ -> {};
            clock.advance(Duration.ofSeconds(1));
            copy.node().adopt(false);
        };

        assertThat(List.of(heir.holds(), copy.holds())).containsExactly(false, true);
    }

    @Test
    void aPromotionInheritsOnlyWhatItsForebearsClaimedBeforeIt() {
        assertThat(live.holds()).isTrue();
        Cluster promoted = live.as(Beginning.PROMOTED, 2, ELSEWHERE);
        Cluster idle = live.as(Beginning.PROMOTED, 3, ELSEWHERE);
        assertThat(promoted.holds()).isTrue();
        assertThat(promoted.as(Beginning.RESTORED, 4, ELSEWHERE + 1).holds()).isFalse();

        live.node().adopt(false);

        assertThat(List.of(live.holds(), promoted.holds(), idle.holds())).containsExactly(true, false, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopysPromotionInheritsOnlyWhatTheCopyHeld(boolean isClaimed) {
        assertThat(!isClaimed || live.holds()).isTrue();
        Cluster copy = live.as(Beginning.RESTORED, 2, ELSEWHERE);

        assertThat(copy.as(Beginning.PROMOTED, 3, ELSEWHERE + 1).holds()).isFalse();
        assertThat(live.holds()).isTrue();

        copy.node().adopt(false);
        assertThat(copy.as(Beginning.PROMOTED, 4, ELSEWHERE + 1).holds()).isTrue();
    }

    @Test
    void aPromotionInheritsWhatTheFollowedClusterHeldThoughThatDescendsFromACopy() {
        assertThat(live.holds()).isTrue();
        Cluster copy = live.as(Beginning.RESTORED, 2, ELSEWHERE);
        copy.node().adopt(false);
        Cluster followed = copy.as(Beginning.RESTORED, 3, ELSEWHERE);
        assertThat(followed.holds()).isTrue();

        assertThat(followed.as(Beginning.PROMOTED, 4, ELSEWHERE + 1).holds()).isTrue();
        assertThat(followed.holds()).isFalse();
    }

    @Test
    void aPromotionInheritsFromAForebearThoughTheFollowedClusterNeverAsked() {
        assertThat(live.holds()).isTrue();
        Cluster followed = live.as(Beginning.RESTORED, 2, HOME);

        assertThat(followed.as(Beginning.PROMOTED, 3, ELSEWHERE).holds()).isTrue();
    }

    @Test
    void aPromotionInheritsFromTheLastCopyThoughTheFollowedClusterNeverAsked() {
        assertThat(live.holds()).isTrue();
        Cluster copy = live.as(Beginning.RESTORED, 2, ELSEWHERE);
        copy.node().adopt(false);
        Cluster followed = copy.as(Beginning.RESTORED, 3, ELSEWHERE);

        assertThat(followed.as(Beginning.PROMOTED, 4, ELSEWHERE + 1).holds()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "ORIGINAL, false, false, true, false",
        "ORIGINAL, true, true, false, true",
        "RESTORED, true, true, true, false",
        "RESTORED, true, false, false, false",
        "RESTORED, true, false, true, true",
        "PROMOTED, true, true, false, true"
    })
    void aLocationWithoutAClaimNeedsTheOperatorsWordUnlessNoOtherClusterCanBeUsingIt(
            Beginning beginning, boolean namesHome, boolean mapsHome, boolean sharesStore, boolean holds) {
        Cluster next = live.as(beginning, 2, HOME);
        next.namesHome = namesHome;
        next.mapsHome = mapsHome;
        next.sharesStore = sharesStore;

        assertThat(next.holds()).isEqualTo(holds);
        if (!holds) {
            assertThatThrownBy(() -> next.node().adopt(false)).hasMessageContaining("--old-cluster-stopped");
            assertThat(location.stored).isEmpty();
            next.node().adopt(true);
            assertThat(next.holds()).isTrue();
        }
    }

    @Test
    void aClusterClaimsNothingUntilItsLastMemberWouldHeedAnothersClaim() {
        live.edit(formatOf(FormatLevel.V4));
        assertThat(live.holds()).isTrue();
        assertThat(live.node().begin()).isEmpty();
        assertThat(location.stored).isEmpty();

        live.edit(formatOf(FormatLevel.V5));
        assertThat(live.node().isRecorded()).isTrue();
        assertThat(location.stored).hasSize(1);
    }

    @Test
    void aDrillReadsWithoutAClaimAndHasNoneOnceItTakesOver() {
        assertThat(live.holds()).isTrue();
        Cluster drill = live.as(Beginning.RESTORED, 2, ELSEWHERE);
        drill.isDrill = true;
        LocationClaim node = drill.node();
        node.require();

        drill.isDrill = false;

        assertThatThrownBy(node::require).hasMessage("Not held");
        assertThat(location.stored).hasSize(1);
    }

    @Test
    void aSilentLocationIsServedOnlyForTheLengthOfALeaseAndIsNotGivenUp() {
        LocationClaim node = live.node();
        node.require();
        location.down = true;

        clock.advance(Duration.ofSeconds(29));
        node.require();
        clock.suspendFor(Duration.ofSeconds(1));
        assertThatThrownBy(node::require).hasMessageContaining("does not say");
        node.requireUnlessSilent();

        location.down = false;
        assertThat(live.holds()).isTrue();
    }

    @Test
    void storageIsAskedOnceInTenSecondsAndNotForBackgroundWork() {
        LocationClaim node = live.node();
        node.require();
        AtomicInteger listings = new AtomicInteger();
        location.beforeList = _ -> listings.incrementAndGet();

        for (int i = 0; i < 9; i++) {
            clock.advance(Duration.ofSeconds(1));
            node.require();
        }
        clock.advance(Duration.ofDays(1));
        assertThat(node.isRecorded()).isTrue();

        assertThat(listings).hasValue(0);
    }

    private static Edit formatOf(FormatLevel level) {
        return new Edit.Put(
                FormatLevel.key(), new Packer().number(level.number()).pack());
    }
}
