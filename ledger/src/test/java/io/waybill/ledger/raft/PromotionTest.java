package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Gap;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.ledger.raft.TestCluster.MemoryMarks;
import io.waybill.ledger.raft.archive.ArchiveConfig;
import io.waybill.ledger.raft.archive.Follower;
import io.waybill.ledger.raft.archive.Restore;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import io.waybill.ledger.raft.guard.DataDirectory;
import io.waybill.ledger.store.Backlog;
import io.waybill.ledger.store.Backlog.Pending;
import io.waybill.ledger.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A standby's ledger, whose replicas a test fills. A command that writes the row "late" lacks its files. */
class PromotionTest {
    private static final Duration RETENTION = Duration.ofHours(2);
    private static final long PROMOTED = 3;
    private static final long RESTORED = 4;

    private final TestTime time = new TestTime();
    private final MemoryMarks archive = new MemoryMarks();
    private final MemoryMarks replica = new MemoryMarks();
    private TestCluster east;
    private TestCluster west;

    @TempDir
    Path root;

    private static final class Referee implements Promotion.Referee {
        private final List<Pending> whole = new ArrayList<>();

        @Override
        public void arrived(Pending command, Rows before) {
            if (!rowsOf(Stream.of(command.command())).contains("late")) {
                whole.add(command);
            }
        }

        @Override
        public List<Backlog.Place> placesOf(Command command) {
            return List.of();
        }

        @Override
        public boolean isHint(byte[] key) {
            return false;
        }

        @Override
        public void catchUp(Follower follower) {
            await().until(() -> !follower.advance());
            whole.forEach(follower.backlog()::release);
        }

        @Override
        public List<Edit.Put> moveIn(Rows rows) {
            return List.of();
        }
    }

    @BeforeEach
    void start() throws IOException {
        east = new TestCluster(root.resolve("east"), 1, time);
        east.tuning = config -> config.archive(new ArchiveConfig(archive, RETENTION));
        west = new TestCluster(root.resolve("west"), 1, time);
        west.tuning = config -> config.origin(east.marks, archive);
        east.startAll();
        write("first");
        replicate();
        follow();
    }

    @AfterEach
    void stop() {
        east.close();
        west.close();
    }

    @Test
    void whatLacksFilesIsNamedAndItsKeyIsRefusedEvenIfItIsDatedAhead() {
        Command late = keyed("late", Duration.ofMinutes(4));
        Command kept = keyed("kept", Duration.ZERO);
        Stream.of(late, kept)
                .forEach(command -> east.node("n1").propose(command).join());
        east.node("n1").archived().join();
        loseTheEast();
        west.marks.list("early-keys/").forEach(west.marks::delete);

        Promotion.Loss loss = promote(Fencing.IF_STOPPED, true);

        assertThat(rowsOf(loss.pending().stream().map(Pending::command))).containsExactly("late");
        RaftLedger promoted = west.startAll().node("n1");
        assertThat(promoted.propose(late).join()).isInstanceOf(Verdict.Expired.class);
        assertThat(promoted.propose(kept).join()).isInstanceOf(Verdict.Duplicate.class);
        assertThat(promoted.rows().get(bytes("late"))).isNull();
    }

    @Test
    void whatLiesPastAGapIsNamedAndLeftOut() {
        Set<String> before = Set.copyOf(archive.stored.keySet());
        write("skipped");
        List<String> gap = archive.stored.keySet().stream()
                .filter(name -> !before.contains(name))
                .toList();
        write("stranded");
        loseTheEast();
        gap.forEach(replica::delete);

        Promotion.Loss loss = promote(Fencing.IF_STOPPED, true);

        assertThat(rowsOf(loss.stranded().stream().map(Promotion.Stranded::command)))
                .containsExactly("stranded");
        assertThat(loss.knownEndMillis()).isPresent();
        assertThat(west.startAll().node("n1").rows().get(bytes("stranded"))).isNull();
    }

    @Test
    void aClusterThatCannotBeFencedNeedsTheOperatorsWordAndIsFencedOnceItsStorageIsBack() {
        loseTheEast();

        assertThatThrownBy(() -> promote(Fencing.IF_STOPPED, false)).hasMessageContaining("--old-cluster-stopped");
        assertThat(west.marks.list("epochs/")).isEmpty();
        promote(Fencing.IF_STOPPED, true);
        RaftLedger promoted = west.startAll().node("n1");
        assertThat(promoted.unfenced()).hasSize(1);

        east.marks.down = false;
        await().until(() -> promoted.unfenced().isEmpty());
        east.startOrHalt("n1");
        await().untilAsserted(() -> assertThat(east.halts.get("n1")).contains("has replaced this one"));
    }

    @Test
    void aRunningClusterIsFencedThroughItsOwnStorageAndNeverByADrillOrARefusedLoss() throws IOException {
        assertThatThrownBy(() -> promotion().run(Fencing.EVEN_IF_RUNNING, false, _ -> {
                    throw new IllegalArgumentException("No consent");
                }))
                .hasMessage("No consent");
        promotion().dryRun(Files.createDirectory(root.resolve("dry")), _ -> {});
        try (TestCluster drill = new TestCluster(root.resolve("drill"), 1, time, west.marks.stored)) {
            drill.tuning = west.tuning;
            new Promotion(drill.config("n1"), saved(), new Referee(), _ -> {}).run(Fencing.NONE, false, _ -> {});
            RaftLedger ledger = drill.startAll().node("n1");
            new FollowedRegion(drill.config("n1")).fenceIfOwed(ledger, 1);
            assertThat(ledger.isDrill()).isTrue();
        }
        assertThat(east.marks.list("replaced/")).isEmpty();

        promote(Fencing.EVEN_IF_RUNNING, false);

        await().untilAsserted(() -> assertThat(east.halts.get("n1")).contains("has replaced this one"));
        assertThat(west.startAll().node("n1").unfenced()).isEmpty();
    }

    @Test
    void whatTheReplicaLacksIsReadFromTheOldRegionIfThatAnswers() {
        write("uncopied");
        east.stop("n1");
        List<Promotion.Loss> asked = new ArrayList<>();
        assertThatThrownBy(() -> promotion().run(Fencing.IF_STOPPED, false, it -> {
                    asked.add(it);
                    checkState(asked.size() < 2, "It dies after its fence");
                }))
                .hasMessage("It dies after its fence");

        Promotion.Loss loss = promote(Fencing.IF_STOPPED, false);

        assertThat(loss.knownEndMillis()).isEmpty();
        assertThat(loss.successors()).isEmpty();
        assertThat(west.startAll().node("n1").rows().get(bytes("uncopied"))).isNotNull();
    }

    @Test
    void anOriginThatIsTheReplicaItselfOrAnotherBucketFencesNobody() {
        west.tuning = config -> config.origin(west.marks, null);
        assertThatThrownBy(() -> promote(Fencing.EVEN_IF_RUNNING, false)).hasMessageContaining("the replica itself");

        west.tuning = config -> config.origin(new MemoryMarks(), null);
        assertThatThrownBy(() -> promote(Fencing.EVEN_IF_RUNNING, false)).hasMessageContaining("has left no marks");
    }

    @Test
    void aClusterLearnsOfItsReplicaOnceAStandbyHasReachedIt() {
        assertThat(east.node("n1").hasReplica()).isFalse();

        new FollowedRegion(west.config("n1")).reach(saved().cluster()).join();

        assertThat(east.node("n1").hasReplica()).isTrue();
    }

    @Test
    void aHomeThatTheClusterHasLeftIsNoFence() {
        east.stop("n1");
        new HomeNote(saved().cluster(), 1, "s3://old", List.of("s3://new")).leaveIn(east.marks);
        assertThatThrownBy(() -> promote(Fencing.IF_STOPPED, false))
                .hasMessageContainingAll("s3://new", "--old-cluster-stopped");

        new HomeNote(saved().cluster(), 2, "s3://old", List.of("s3://old")).leaveIn(east.marks);
        assertThat(promote(Fencing.IF_STOPPED, false).obstacle()).isNull();
    }

    @Test
    void aSuccessorWhoseHomeIsNewIsNamedAndNeverCalledFenced() {
        String successor = restoreInTheEast();
        new HomeNote(successor, 0, "s3://old", List.of("s3://new")).leaveIn(east.marks);

        assertThatThrownBy(() -> promote(Fencing.EVEN_IF_RUNNING, false))
                .hasMessageContainingAll("s3://new", "--old-cluster-stopped");
        assertThat(promote(Fencing.IF_STOPPED, true).successors()).containsExactly(successor);

        RaftLedger promoted = west.startAll().node("n1");
        await().until(() -> east.marks.read(Epochs.REPLACED + successor) != null);
        new FollowedRegion(west.config("n1"))
                .fenceIfOwed(promoted, promoted.epoch().cluster());
        assertThat(promoted.unfenced()).contains(successor);
    }

    @Test
    void theReplicaShowsSuchASuccessorByItsNote() {
        String successor = restoreInTheEast();
        new HomeNote(successor, 0, "s3://old", List.of("s3://new")).leaveIn(east.marks);
        west.marks.stored.putAll(east.marks.stored);
        east.marks.down = true;

        assertThat(promote(Fencing.IF_STOPPED, true).successors()).containsExactly(successor);
    }

    @Test
    void aSuccessorThatHasOnlyClaimedNeedsTheOperatorsWord() {
        String successor = restoreInTheEast();

        assertThatThrownBy(() -> promote(Fencing.IF_STOPPED, false))
                .hasMessageContainingAll(successor, "--old-cluster-stopped");
    }

    @Test
    void aSuccessorThatThePromotionCouldNotSeeIsFencedOnceItsStorageIsBack() {
        String successor = restoreInTheEast();
        east.marks.down = true;
        assertThat(promote(Fencing.IF_STOPPED, true).successors()).isEmpty();
        RaftLedger promoted = west.startAll().node("n1");

        east.marks.down = false;
        await().until(() -> promoted.unfenced().isEmpty());

        assertThat(east.marks.list(Epochs.REPLACED))
                .containsExactlyInAnyOrder(Epochs.REPLACED + saved().cluster(), Epochs.REPLACED + successor);
    }

    @Test
    void aDebtFromABackupSparesTheClusterThatTheCatalogHasMovedBackTo() {
        String production = restoreInTheEast(PROMOTED);

        new FollowedRegion(west.config("n1")).fenceIfOwed(owing(Beginning.RESTORED.put(RESTORED)), RESTORED);

        assertThat(east.marks.list(Epochs.REPLACED)).doesNotContain(Epochs.REPLACED + production);
    }

    @Test
    void soDoesThePromotedClusterThoughItsNoticeIsOnlyInTheOldRegion() {
        String production = restoreInTheEast(PROMOTED);
        Ledger promoted = owing(Beginning.promoted(PROMOTED, HexFormat.fromHexDigitsToLong(saved().cluster())));

        new FollowedRegion(west.config("n1")).fenceIfOwed(promoted, PROMOTED);

        assertThat(east.marks.list(Epochs.REPLACED)).doesNotContain(Epochs.REPLACED + production);
    }

    @Test
    @ExpectedToFail(
            value = "A cluster that has inherited a debt fences only those that the promotion knew of",
            withExceptions = AssertionError.class)
    void aDebtFromABackupStaysWhileASuccessorThatThePromotionCouldNotSeeIsUnfenced() {
        String successor = restoreInTheEast();
        Ledger restored = owing(Beginning.RESTORED.put(RESTORED));

        new FollowedRegion(west.config("n1")).fenceIfOwed(restored, RESTORED);

        assertThat(FollowedRegion.unfencedIn(restored.rows()).isEmpty())
                .isEqualTo(new Epochs(east.config("n1")).isReplaced(successor));
    }

    @Test
    @ExpectedToFail(value = "A debt that was paid once is paid again", withExceptions = AssertionError.class)
    void aDebtFromABackupSparesTheClusterThatWasGoneBackTo() {
        east.stop("n1");
        FollowedRegion region = new FollowedRegion(west.config("n1"));
        String notice = Epochs.REPLACED + saved().cluster();
        region.fenceIfOwed(
                owing(Beginning.promoted(PROMOTED, HexFormat.fromHexDigitsToLong(saved().cluster()))), PROMOTED);
        checkState(east.marks.list(Epochs.REPLACED).contains(notice));
        east.marks.delete(notice);

        region.fenceIfOwed(owing(Beginning.RESTORED.put(RESTORED)), RESTORED);

        assertThat(east.marks.list(Epochs.REPLACED)).doesNotContain(notice);
    }

    @Test
    void aRegionThatFailsOnlyWritesIsReadAndItsFenceIsOwed() {
        write("uncopied");
        east.stop("n1");
        AtomicInteger writesLeft = new AtomicInteger();
        east.marks.beforeWrite = _ -> checkState(writesLeft.getAndDecrement() > 0, "Slow down");

        assertThat(new FollowedRegion(west.config("n1"))
                        .reach(saved().cluster())
                        .join()
                        .obstacle())
                .contains("fails writes");
        writesLeft.set(1); // It begins to fail only after the probe.
        assertThatThrownBy(() -> promote(Fencing.IF_STOPPED, false)).hasMessageContaining("--old-cluster-stopped");
        writesLeft.set(1);
        promote(Fencing.IF_STOPPED, true);

        RaftLedger promoted = west.startAll().node("n1");
        assertThat(promoted.unfenced()).isNotEmpty();
        assertThat(promoted.rows().get(bytes("uncopied"))).isNotNull();
    }

    @Test
    void theClusterToWhichAnOperatorWentBackIsFollowedThoughNoDeletionReplicates() {
        Epochs epochs = new Epochs(west.config("n1"));
        String first = saved().cluster();
        String second = DataDirectory.name(2);
        east.stop("n1");
        time.hurryUntil(CompletableFuture.runAsync(() -> epochs.claim(2, List.of(first)))::isDone);
        Restore.Clusters clusters = Promotion.clustersIn(west.config("n1"));
        assertThat(clusters.successorsOf(first)).containsExactly(second);

        time.hurryUntil(CompletableFuture.runAsync(
                () -> epochs.claim(HexFormat.fromHexDigitsToLong(first), List.of(second)))::isDone);

        assertThat(clusters.isReplaced(first)).isFalse();
        assertThat(clusters.successorsOf(first)).isEmpty();
        assertThat(clusters.successorsOf(second)).containsExactly(first);
    }

    @Test
    void filesThatArriveBeforeTheTakeoverCountAsTheOldRegions() {
        loseTheEast();
        promote(Fencing.IF_STOPPED, true);
        RaftLedger promoted = west.startAll().node("n1");
        west.touch("n1");
        long began = promoted.now();
        time.hurryUntil(() -> promoted.now() > began + 1000);

        promoted.takeOver(false);

        assertThat(Gap.endOf(promoted)).isGreaterThan(began + 1000);
    }

    /** Returns the new cluster, which has only claimed its epoch. */
    private String restoreInTheEast(long... forebears) {
        east.stop("n1");
        List<String> known =
                LongStream.of(forebears).mapToObj(DataDirectory::name).toList();
        Epochs epochs = new Epochs(east.config("n1"));
        time.hurryUntil(CompletableFuture.runAsync(() -> epochs.claim(2, known))::isDone);
        return DataDirectory.name(2);
    }

    /** A ledger that has yet to fence the followed cluster. */
    private Ledger owing(Edit.Put beginning) {
        Ledger ledger = new MemoryLedger(() -> time.instant().toEpochMilli());
        ledger.propose(new Command(
                        null, List.of(), List.of(beginning, FollowedRegion.owing(List.of(saved().cluster())))))
                .join();
        return ledger;
    }

    private void write(String row) {
        east.write("n1", row);
        east.node("n1").archived().join();
    }

    private Command keyed(String row, Duration lead) {
        return new Command(
                TestCluster.claim(row.hashCode(), time.instant().plus(lead)).claim(),
                List.of(),
                List.of(new Edit.Put(bytes(row), bytes(""))));
    }

    private void replicate() {
        east.awaitMarkOf("n1");
        replica.stored.putAll(archive.stored);
        west.marks.stored.putAll(east.marks.stored);
    }

    private void loseTheEast() {
        replicate();
        east.crash("n1");
        east.marks.down = true;
    }

    private void follow() throws IOException {
        Follower.Start start = Follower.Start.atCheckpoint(replica, Promotion.clustersIn(west.config("n1")), _ -> {});
        Path checkpoint = Files.createDirectory(root.resolve("checkpoint"));
        start.fetch(checkpoint);
        try (Store store = Store.open(root.resolve("store"))) {
            store.install(checkpoint);
            Referee referee = new Referee();
            Follower follower = start.resume(store, referee);
            referee.catchUp(follower);
            follower.save(root.resolve("saved"), "");
        }
    }

    private Follower.Start saved() {
        return Follower.Start.savedIn(root.resolve("saved"), replica).orElseThrow();
    }

    private Promotion promotion() {
        return new Promotion(west.config("n1"), saved(), new Referee(), _ -> {});
    }

    private Promotion.Loss promote(Fencing fencing, boolean isOldClusterStopped) {
        List<Promotion.Loss> losses = new ArrayList<>();
        promotion().run(fencing, isOldClusterStopped, losses::add);
        return losses.getLast();
    }

    private static List<String> rowsOf(Stream<Command> commands) {
        return commands.flatMap(command -> command.edits().stream())
                .filter(Edit.Put.class::isInstance)
                .map(edit -> new String(((Edit.Put) edit).key(), UTF_8))
                .filter(row -> row.matches("[a-z]+"))
                .toList();
    }
}
