package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.ledger.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.ledger.Command;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import io.waybill.ledger.raft.guard.DataDirectory;
import io.waybill.ledger.store.Backups;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored backup either holds the newest epoch, and then no other cluster writes, or is a drill. */
class OneWriterTest {
    private final TestTime time = new TestTime();
    private final List<TestCluster> clusters = new ArrayList<>();

    @TempDir
    Path root;

    private TestCluster old;
    private Path backup;

    @BeforeEach
    void saveABackup() {
        old = new TestCluster(root.resolve("old"), 1, time).startAll();
        clusters.add(old);
        old.write("n1", "row");
        old.awaitMarkOf("n1");
        backup = root.resolve("backup");
        old.node("n1").backup(backup);
    }

    @AfterEach
    void stop() {
        clusters.forEach(TestCluster::close);
    }

    /** The old node hears nothing from storage meanwhile, and is never restarted, as on a suspended machine. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClusterThatSleptThroughItsSuccessorDoesNotDecideThatOnesKey(boolean noticeIsDeleted) {
        old.marks.down = true;
        RaftLedger successor = restore(1, Fencing.EVEN_IF_RUNNING).startAll().node("n1");
        Command key = TestCluster.claim(1, time.instant());
        assertThat(successor.propose(key).join()).isEqualTo(new Verdict.Applied());
        clusters.getLast().crash("n1");
        if (noticeIsDeleted) {
            deleteNotices();
        }

        CompletableFuture<Verdict> resend = old.node("n1").propose(key);
        old.marks.down = false;

        if (noticeIsDeleted) {
            assertThat(resend.join()).isEqualTo(new Verdict.Expired());
            assertThat(old.node("n1").isDrill()).isTrue();
        } else {
            assertThatThrownBy(resend::join).hasMessageContaining("replaced");
        }
    }

    /** A suspended machine keeps what it had yet to send, so its marks land after the successor's last. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesAnyOfThreeNodesWhoseRequestsToStorageArriveAsTheyWake(boolean noticeIsDeleted) {
        TestCluster three = new TestCluster(root.resolve("three"), 3, time).startAll();
        TestCluster next = new TestCluster(root.resolve("next"), 1, time, three.marks.stored);
        clusters.addAll(List.of(three, next));
        three.write("n1", "row");
        three.node("n1").sign().join();
        three.node("n1").backup(root.resolve("of three"));
        CompletableFuture<Void> woken = new CompletableFuture<>();
        three.marks.beforeWrite = _ -> woken.join();
        three.marks.beforeRead = _ -> woken.join();
        three.marks.beforeList = _ -> woken.join();
        List<CompletableFuture<Verdict>> resends;
        Command key;
        try {
            three.proposeInVain(three.leader(), "under way");
            RaftLedger.restore(root.resolve("of three"), Fencing.EVEN_IF_RUNNING, next.config("n1"));
            RaftLedger successor = next.startAll().node("n1");
            key = TestCluster.claim(1, time.instant());
            assertThat(successor.propose(key).join()).isEqualTo(new Verdict.Applied());
            next.crash("n1");
            three.marks.stored.keySet().removeIf(name -> noticeIsDeleted && name.startsWith("replaced/"));
            resends =
                    three.ids().stream().map(id -> three.node(id).propose(key)).toList();
        } finally {
            woken.complete(null);
        }

        assertThat(resends.stream().map(it -> it.exceptionally(_ -> null).join()))
                .isSubsetOf(null, new Verdict.Expired());
        if (noticeIsDeleted) {
            three.awaitReady();
            assertThat(three.ids())
                    .allMatch(id -> three.node(id).propose(key).join().equals(new Verdict.Expired()));
        } else {
            await().until(() -> three.halts.size() == 3);
            assertThat(three.halts.values()).allMatch(reason -> reason.contains("replaced"));
        }
    }

    @Test
    void goingBackNeedsNoListingToBeSafeAndANewEpochToWrite() {
        old.crash("n1");
        TestCluster successor = restore(1, Fencing.IF_STOPPED).startAll();
        successor.crash("n1");
        deleteNotices();

        old.marks.beforeList = _ -> checkState(false);
        RaftLedger back = old.start("n1");
        await().until(() -> Succession.UNSETTLED.equals(back.status().problem()));
        CompletableFuture<Boolean> isDrill = CompletableFuture.supplyAsync(back::isDrill);
        old.marks.beforeList = _ -> {};

        assertThat(isDrill.join()).isTrue();
        assertThat(back.mayDeleteFiles()).isFalse();
        back.claimEpoch(false);
        assertThat(back.isDrill()).isFalse();
        assertThat(back.mayDeleteFiles()).isFalse();
        assertThat(back.epoch().number()).isEqualTo(2);
        assertThatIllegalStateException()
                .isThrownBy(() -> successor.start("n1"))
                .withMessageContaining("replaced");
        back.takeOver(false);
        assertThat(back.mayDeleteFiles()).isTrue();
    }

    /** A successor that kept its files never became the one that storage names, so storage still names the old cluster. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClusterThatClaimsAnEpochDeletesNothingUntilItsNextTakeover(boolean hadTakenOver) {
        if (hadTakenOver) {
            old.node("n1").takeOver(false);
        }
        old.crash("n1");
        TestCluster drill = restore(1, Fencing.NONE).startAll();
        drill.node("n1").claimEpoch(false);
        drill.crash("n1");
        deleteNotices();
        RaftLedger back = old.startAll().node("n1");

        back.claimEpoch(false);

        assertThat(back.isDrill()).isFalse();
        assertThat(back.mayDeleteFiles()).isFalse();
        back.takeOver(false);
        assertThat(back.mayDeleteFiles()).isTrue();
    }

    /** The old cluster's marks are all in its first location, which is out of the restore's reach. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClaimInAFurtherLocationAloneEndsTheBackupsCluster(boolean byADrill) {
        old.node("n1").sign().join();
        old.node("n1").backup(root.resolve("signed"));
        old.crash("n1");
        TestCluster next = new TestCluster(root.resolve("next"), 1, time);
        clusters.add(next);
        old.marks.further.add(next.marks);
        RaftLedger.restore(root.resolve("signed"), byADrill ? Fencing.NONE : Fencing.IF_STOPPED, next.config("n1"));
        next.startAll().node("n1").claimEpoch(false);
        Command key = TestCluster.claim(1, time.instant());
        assertThat(next.node("n1").propose(key).join()).isEqualTo(new Verdict.Applied());
        next.crash("n1");

        assertThatIllegalStateException().isThrownBy(() -> old.start("n1")).withMessageContaining("replaced");

        deleteNotices();
        next.marks.list("replaced/").forEach(next.marks::delete);
        assertThat(old.start("n1").isDrill()).isTrue();
        assertThat(old.node("n1").propose(key).join()).isEqualTo(new Verdict.Expired());
    }

    @Test
    void anEpochStaysEndedThoughALateWriteTakesTheListOfSuccessorsBack() {
        old.crash("n1");
        TestCluster first = restore(1, Fencing.IF_STOPPED).startAll();
        first.crash("n1");
        restore(1, Fencing.IF_STOPPED);
        deleteNotices();
        old.marks.stored.keySet().removeIf(name -> name.startsWith("successors/"));

        assertThat(first.start("n1").isDrill()).isTrue();
    }

    @Test
    void aRestoreIsRefusedWhileTheOldClusterRunsAndADrillIsNot() {
        old.marks.beforeList = prefix -> {
            if (prefix.equals(
                    "00")) { // However slow the machine is, the node writes its mark between any two readings.
                old.touch("n1");
                old.awaitMarkOf("n1");
            }
        };
        assertThatIllegalArgumentException()
                .isThrownBy(() -> restore(1, Fencing.IF_STOPPED))
                .withMessageContaining("Another cluster runs");
        old.marks.beforeList = _ -> {};

        assertThat(restore(1, Fencing.NONE).start("n1").isDrill()).isTrue();
        assertThat(old.marks.list("epochs/")).isEmpty();
        assertThat(old.node("n1").isDrill()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesThatStartApartAreOfOneEpoch(boolean isDrill) {
        old.crash("n1");
        TestCluster next = restore(3, isDrill ? Fencing.NONE : Fencing.IF_STOPPED);
        next.start("n2");
        next.start("n1");
        next.start("n3");
        next.awaitReady();

        assertThat(next.ids()).allMatch(id -> next.node(id).isDrill() == isDrill);

        next.crash("n3");
        next.node("n2").claimEpoch(false);
        next.start("n3");
        assertThat(next.ids()).noneMatch(id -> next.node(id).isDrill());
        assertThat(next.ids()).noneMatch(id -> next.node(id).mayDeleteFiles());
        assertThat(old.marks.list("epochs/claimed/")).hasSize(1);
    }

    @Test
    void ofTwoRestoresOnlyTheLaterStarts() {
        old.crash("n1");
        TestCluster earlier = restore(1, Fencing.IF_STOPPED);
        TestCluster later = restore(1, Fencing.IF_STOPPED);

        assertThatIllegalStateException().isThrownBy(() -> earlier.start("n1")).withMessageContaining("replaced");
        assertThat(later.start("n1").isDrill()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"epochs/claimed/", "replaced/", "successors/"})
    void aRestoreThatFailsHalfWayLeavesNoLedgerAndCanBeRunAgain(String failingWrite) {
        old.crash("n1");
        old.marks.beforeWrite = name -> checkState(!name.startsWith(failingWrite));
        assertThatThrownBy(() -> restore(1, Fencing.IF_STOPPED)).isInstanceOf(UnavailableException.class);
        TestCluster next = clusters.getLast();
        assertThat(next.directory("n1").resolve("store")).doesNotExist();
        old.marks.beforeWrite = _ -> {};

        RaftLedger.restore(backup, Fencing.IF_STOPPED, next.config("n1"));

        assertThat(next.start("n1").isDrill()).isFalse();
        assertThat(next.has("n1", "row")).isTrue();
        assertThatIllegalStateException().isThrownBy(() -> old.start("n1")).withMessageContaining("replaced");
    }

    @Test
    void aRestoreThatDiedBeforeItNamedItsClusterDoesNotStart() {
        TestCluster next = beside(1);
        Backups.restore(backup, next.directory("n1").resolve("store"));

        assertThatIllegalStateException().isThrownBy(() -> next.start("n1")).withMessageContaining("did not finish");
    }

    @Test
    void aBackupThatTheLastReleaseRestoredStartsAsADrill() {
        TestCluster next = beside(1);
        try (DataDirectory directory = DataDirectory.open(next.directory("n1"), next.member("n1"))) {
            Backups.restore(backup, directory.store());
            directory.join(DataDirectory.newCluster());
        }

        assertThat(next.start("n1").isDrill()).isTrue();
    }

    @Test
    void aRestoreThatItsCheckRefusesFencesNobody() {
        old.crash("n1");
        RaftConfig config =
                beside(1).config("n1").restoreCheck(rows -> checkState(rows.get(TestCluster.bytes("row")) == null));

        assertThatIllegalStateException().isThrownBy(() -> RaftLedger.restore(backup, Fencing.IF_STOPPED, config));

        assertThat(old.marks.list("replaced/")).isEmpty();
        assertThat(old.marks.list("epochs/")).isEmpty();
    }

    private TestCluster restore(int voters, Fencing fencing) {
        TestCluster next = beside(voters);
        RaftLedger.restore(backup, fencing, next.config("n1"));
        return next;
    }

    /** On the old cluster's storage, by a path of its own that does not go down with the old one's. */
    private TestCluster beside(int voters) {
        TestCluster next = new TestCluster(root.resolve("cluster" + clusters.size()), voters, time, old.marks.stored);
        next.marks.beforeWrite = name -> old.marks.beforeWrite.accept(name);
        next.marks.beforeList = prefix -> old.marks.beforeList.accept(prefix);
        clusters.add(next);
        return next;
    }

    private void deleteNotices() {
        old.marks.stored.keySet().removeIf(name -> name.startsWith("replaced/"));
    }
}
