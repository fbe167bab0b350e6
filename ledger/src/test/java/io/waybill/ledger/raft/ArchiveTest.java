package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.waybill.ledger.AgedKeys;
import io.waybill.ledger.BackupHolds;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.archive.ArchiveConfig;
import io.waybill.ledger.raft.archive.Restore;
import io.waybill.ledger.raft.archive.RestoreRequest;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What real clusters ship to the archive through faults, and what a restore makes of it. */
class ArchiveTest {
    private static final Duration RETENTION = Duration.ofHours(2);

    private final TestCluster.MemoryMarks archive = new TestCluster.MemoryMarks();
    private final TestTime time = new TestTime();
    private final List<TestCluster> clusters = new ArrayList<>();
    private ArchiveConfig settings = new ArchiveConfig(archive, RETENTION);

    @TempDir
    Path root;

    /** The rows that a restore kept, and those that it said it left out. */
    private static final class Seen implements Restore.Observer {
        final List<String> rows = new ArrayList<>();
        final List<String> dropped = new ArrayList<>();
        final List<String> progress = new ArrayList<>();

        @Override
        public void dropped(Command command) {
            command.edits().forEach(edit -> dropped.add(new String(((Edit.Put) edit).key(), UTF_8)));
        }

        @Override
        public void restored(Rows restored, long timeMillis) {
            rows.addAll(keysOf(restored));
        }
    }

    @AfterEach
    void stop() {
        clusters.forEach(TestCluster::close);
    }

    @Test
    void aRestoredClusterReplaysArchivedKeysRefusesLostOnesAndHasFencedTheOld() {
        TestCluster old = cluster(1).startAll();
        Command kept = TestCluster.claim(1, time.instant());
        old.node("n1").propose(kept).join();
        old.node("n1").archived().join();
        archive.down = true;
        Command lost = TestCluster.claim(2, time.instant());
        old.node("n1").propose(lost).join();
        old.crash("n1");
        archive.down = false;

        TestCluster restored = successorOf(old);
        restore(restored, null, null, Fencing.IF_STOPPED);
        old.startOrHalt("n1");
        await().untilAsserted(() -> assertThat(old.halts.get("n1")).contains("has replaced this one"));
        restored.startAll();
        assertThat(restored.node("n1").propose(kept).join()).isInstanceOf(Verdict.Duplicate.class);
        assertThat(restored.node("n1").propose(lost).join()).isInstanceOf(Verdict.Expired.class);
    }

    @Test
    void goingBackBeforeAnEarlierRestoreFencesTheClusterThatCameOfIt() {
        TestCluster first = cluster(1).startAll();
        writeAndArchive(first, "n1", "first");
        String id = firstCluster();
        first.crash("n1");
        TestCluster second = successorOf(first);
        restore(second, null, null, Fencing.IF_STOPPED);
        second.startAll().write("n1", "second");

        restore(successorOf(first), id, null, Fencing.EVEN_IF_RUNNING);

        assertThat(first.marks.list("replaced/")).hasSize(2);
        await().untilAsserted(() -> assertThat(second.halts.get("n1")).contains("has replaced this one"));
    }

    @Test
    void theLogHasNoGapAfterAnOutageALeadersDeathAndCheckpointsOfTheNodes() throws InterruptedException {
        TestCluster old = cluster(3);
        old.tuning = config -> config.archive(settings).checkpointBytes(10_000);
        String first = old.startAll().leader();
        old.node(first).archived().join();
        List<String> early = names("/checkpoints/");
        try (Load load = new Load(old, old.others(first))) {
            archive.down = true;
            load.awaitMore();
            old.crash(first);
            IntStream.range(0, 5).forEach(_ -> load.awaitMore());
            assertThat(old.node(old.leader()).archived()).isNotDone();
            archive.down = false;
        }
        RaftLedger follower = old.node(old.others(old.leader()).getFirst());
        follower.archived().join();
        List<String> all = keysOf(follower.rows());
        old.close();
        names("/checkpoints/").stream().filter(name -> !early.contains(name)).forEach(archive.stored::remove);

        assertThat(drill(null).rows).isEqualTo(all);
    }

    @Test
    void aFollowerShipsForALeaderWhoseWriteHangsAndTheLateWriteDoesNoHarm() {
        TestCluster old = cluster(3).startAll();
        String leader = old.leader();
        writeAndArchive(old, leader, "before");
        CompletableFuture<String> held = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        archive.beforeWrite = name -> {
            if (held.complete(name)) {
                released.join();
            }
        };
        old.write(leader, "held");
        await().until(held::isDone);
        old.write(leader, "meanwhile");
        time.hurry(old.node(leader).archived());
        released.complete(null);
        await().until(() -> archive.stored.containsKey(held.join()));
        writeAndArchive(old, leader, "after");

        assertThat(drill(null).rows).containsExactlyInAnyOrder("before", "held", "meanwhile", "after");
    }

    @Test
    void anArchiveThatTheLogNoLongerReachesGoesOnFromANewCheckpoint() {
        TestCluster old = cluster(1).startAll();
        writeAndArchive(old, "n1", "before");
        long end = old.node("n1").status().appliedIndex();
        old.crash("n1");
        old.tuning = config -> config.checkpointBytes(1);
        old.startAll().write("n1", "between");
        Instant between = Instant.ofEpochMilli(old.node("n1").now());
        passTimeUntil(old, () -> Connection.engineOf(old.node("n1")).firstIndex() > end + 10);
        old.crash("n1");
        old.tuning = config -> config.archive(settings);
        old.startAll().node("n1").archived().join();
        writeAndArchive(old, "n1", "after");

        assertThat(drill(null).rows).contains("before", "between", "after");
        assertThatThrownBy(() -> drill(between)).hasMessageContaining("has a gap");
    }

    @Test
    void aRestoreToATimeLeavesOutAndReportsWhatCameLater() {
        TestCluster old = cluster(1).startAll();
        writeAndArchive(old, "n1", "in the checkpoint");
        old.write("n1", "in the log");
        long between = old.node("n1").now();
        await().until(() -> old.node("n1").now() > between);
        writeAndArchive(old, "n1", "mistake");

        Seen seen = drill(Instant.ofEpochMilli(between));
        assertThat(seen.rows).containsExactly("in the checkpoint", "in the log");
        assertThat(seen.dropped).containsExactly("mistake");
        assertThatThrownBy(() -> drill(Instant.EPOCH)).hasMessageContaining("goes back only to");
        assertThat(BackupHolds.horizon(old.node("n1")))
                .isLessThanOrEqualTo(old.node("n1").now() - RETENTION.toMillis());
    }

    @Test
    void everyDamagedOrMissingPieceIsRefusedByNameAndFencesNobody() {
        TestCluster old = cluster(1).startAll();
        old.node("n1").archived().join();
        writeAndArchive(old, "n1", "first");
        List<String> first = names("/log/");
        writeAndArchive(old, "n1", "second");
        List<String> second =
                names("/log/").stream().filter(name -> !first.contains(name)).toList();
        writeAndArchive(old, "n1", "third");
        old.crash("n1");
        TestCluster restored = successorOf(old);

        for (String name :
                List.of(names("/checkpoints/").getFirst(), names(".sst.").getFirst(), second.getFirst())) {
            archive.stored.get(name)[0] ^= 1;
            assertThatThrownBy(() -> restore(restored, null, null, Fencing.IF_STOPPED))
                    .hasMessageContaining(name + " is damaged");
            archive.stored.get(name)[0] ^= 1;
        }
        second.forEach(archive.stored::remove);
        String refusal = assertThatThrownBy(() -> restore(restored, null, null, Fencing.IF_STOPPED))
                .hasMessageContaining("has a gap")
                .actual()
                .getMessage();
        assertThat(old.marks.list("replaced/")).isEmpty();
        Instant advised = advisedBy(refusal);
        assertThat(drill(advised).rows).containsExactly("first");
        String chunk = names(".sst.").getFirst();
        archive.stored.remove(chunk);
        assertThatThrownBy(() -> drill(advised)).hasMessageContaining("lacks " + chunk);
    }

    @Test
    void aCheckpointUploadsOnlyTheFilesThatTheLastOneLacks() {
        settings = new ArchiveConfig(archive, RETENTION, 8);
        TestCluster old = cluster(1).startAll();
        writeAndArchive(old, "n1", "first");
        writeAndArchive(old, "n1", "second");
        await().until(() -> names("/checkpoints/").size() >= 2);

        assertThat(names(".sst.")).map(name -> Path.of(name).getFileName()).doesNotHaveDuplicates();
        assertThat(drill(null).rows).containsExactly("first", "second");
    }

    @Test
    void whatHasLeftTheRetentionIsPrunedAndEveryTimeWithinItRestores() {
        settings = new ArchiveConfig(archive, Duration.ofMinutes(1));
        TestCluster old = cluster(1).startAll();
        old.node("n1").archived().join();
        writeAndArchive(old, "n1", "first");
        List<String> early = Stream.of("/log/", "/checkpoints/", "/CURRENT.")
                .flatMap(part -> names(part).stream())
                .toList();
        passTimeUntil(old, () -> early.stream().noneMatch(archive.stored::containsKey));
        writeAndArchive(old, "n1", "last");
        old.crash("n1");

        assertThat(drill(time.instant().minusSeconds(59)).rows)
                .contains("first")
                .doesNotContain("last");
        assertThat(drill(null).rows).contains("first", "last");
    }

    @Test
    void aRestoredClusterShipsBeforeItsTakeoverAndInTimePrunesTheOneItReplaced() {
        settings = new ArchiveConfig(archive, Duration.ofMinutes(1));
        TestCluster old = lostClusterWith("old");
        Set<String> olds = Set.copyOf(archive.stored.keySet());
        time.skip(Duration.ofMinutes(2));
        TestCluster restored = successorOf(old);
        restore(restored, null, null, Fencing.IF_STOPPED);
        writeAndArchive(restored.startAll(), "n1", "new");

        assertThat(restore(successorOf(old), null, null, Fencing.NONE).rows).contains("old", "new");
        assertThat(archive.stored.keySet()).containsAll(olds);
        passTimeUntil(restored, () -> olds.stream().noneMatch(archive.stored::containsKey));
    }

    @Test
    void aRestoredNodeUploadsItsFirstCheckpointBeforeTheOthersHaveCopiedIt() {
        TestCluster old = lostClusterWith("old");
        TestCluster restored = successorOf(old, 3);
        restore(restored, null, null, Fencing.EVEN_IF_RUNNING);
        restored.start("n1");
        time.hurryUntil(() -> names("/checkpoints/").size() == 2);
        restored.start("n2");
        restored.start("n3");
        Command lost = TestCluster.claim(1, time.instant().minusSeconds(600));
        assertThat(restored.awaitReady().node("n2").propose(lost).join()).isInstanceOf(Verdict.Expired.class);
        writeAndArchive(restored, "n2", "new");
        restored.close();

        TestCluster again = successorOf(old);
        assertThat(restore(again, null, null, Fencing.NONE).rows).contains("old", "new");
        assertThat(names("/checkpoints/")).hasSize(2);
        assertThat(again.startAll().node("n1").propose(lost).join()).isInstanceOf(Verdict.Expired.class);
    }

    @Test
    void aClusterThatIsRestoredFromABackupShipsBeforeItsTakeover() {
        TestCluster old = cluster(1);
        old.tuning = config -> config;
        old.startAll().write("n1", "old");
        old.node("n1").backup(root.resolve("backup"));
        TestCluster restored = cluster(1);
        RaftLedger.restore(root.resolve("backup"), Fencing.IF_STOPPED, restored.config("n1"));
        writeAndArchive(restored.startAll(), "n1", "new");

        assertThat(drill(null).rows).contains("old", "new");
    }

    @Test
    void aDrillShipsOnlyIfItTakesOver() {
        TestCluster old = lostClusterWith("old");
        TestCluster drill = successorOf(old, 3);
        restore(drill, null, null, Fencing.NONE);
        writeAndArchive(drill.startAll(), "n2", "new");
        assertThat(names("clusters/")).hasSize(1);

        time.hurry(CompletableFuture.runAsync(() -> drill.node("n2").takeOver(true)));
        drill.node("n2").archived().join();
        assertThat(restore(successorOf(old), null, null, Fencing.NONE).rows).contains("old", "new");
    }

    @Test
    void aSuccessorThatWasLostDuringItsFirstCheckpointIsNotPassedOverInSilence() {
        TestCluster old = lostClusterWith("old");
        String id = firstCluster();
        TestCluster restored = successorOf(old);
        restore(restored, null, null, Fencing.EVEN_IF_RUNNING);
        archive.swallows = name -> name.contains("/checkpoints/");
        restored.startAll().write("n1", "lost");
        await().until(() -> names("clusters/").size() == 2);
        assertThat(restored.node("n1").archived()).isNotDone();
        restored.close();

        assertThatThrownBy(() -> restore(successorOf(old), null, null, Fencing.NONE))
                .hasMessageContainingAll("--cluster", "what it committed cannot be restored");
        assertThat(restore(successorOf(old), id, null, Fencing.NONE).rows).containsExactly("old");
    }

    @Test
    void anArchiveThatLacksItsLastSegmentIsRefusedUntilItArrivesOrIsGivenUp() {
        TestCluster old = cluster(1).startAll();
        writeAndArchive(old, "n1", "first");
        List<String> arrived = names("/log/");
        long between = old.node("n1").now();
        await().until(() -> old.node("n1").now() > between);
        writeAndArchive(old, "n1", "last");
        old.crash("n1");
        Map<String, byte[]> whole = Map.copyOf(archive.stored);
        names("/log/").stream().filter(name -> !arrived.contains(name)).forEach(archive.stored::remove);

        String refusal = assertThatThrownBy(() -> restore(successorOf(old), null, null, Fencing.EVEN_IF_RUNNING))
                .hasMessageContaining("has lost its end")
                .actual()
                .getMessage();

        assertThat(old.marks.list("replaced/")).isEmpty();
        assertThat(restore(successorOf(old), null, advisedBy(refusal), Fencing.NONE).rows)
                .containsExactly("first");
        archive.stored.putAll(whole);
        assertThat(restore(successorOf(old), null, null, Fencing.NONE).rows).containsExactly("first", "last");
    }

    @Test
    void aReplicaThatLacksAnySegmentsIsRefusedWithAdviceThatLeadsToAllBeforeTheFirstOfThem() {
        TestCluster old = cluster(1).startAll();
        old.node("n1").archived().join();
        List<String> rows = List.of("0", "1", "2", "3");
        List<List<String>> segments = new ArrayList<>();
        for (String row : rows) {
            List<String> earlier = names("/log/");
            time.skip(Duration.ofMillis(10));
            writeAndArchive(old, "n1", row);
            segments.add(names("/log/").stream()
                    .filter(name -> !earlier.contains(name))
                    .toList());
        }
        old.crash("n1");
        Map<String, byte[]> whole = Map.copyOf(archive.stored);

        for (Set<Integer> absent : Sets.powerSet(Set.of(1, 2, 3))) {
            archive.stored.putAll(whole);
            absent.forEach(i -> segments.get(i).forEach(archive.stored::remove));
            Instant until = null;
            List<String> restored = null;
            for (int tries = 0; restored == null && tries <= absent.size(); tries++) {
                try {
                    restored = restore(successorOf(old), null, until, Fencing.NONE).rows;
                } catch (IllegalStateException refusal) {
                    until = advisedBy(refusal.getMessage());
                }
            }
            assertThat(until == null)
                    .as("whether it restored unasked without %s", absent)
                    .isEqualTo(absent.isEmpty());
            assertThat(restored).isEqualTo(rows.subList(0, absent.stream().reduce(rows.size(), Math::min)));
        }
    }

    @Test
    void aCommandIsShippedButDoesNotCountAsArchivedWhileItsReceiptIsRefused() {
        TestCluster old = cluster(1).startAll();
        writeAndArchive(old, "n1", "first");
        old.marks.beforeWrite = name -> checkState(!name.startsWith("archived/"), "Refused");
        old.write("n1", "second");
        CompletableFuture<Void> archived = old.node("n1").archived();

        await().until(() -> drill(null).rows.contains("second"));
        assertThat(archived).isNotDone();
        old.marks.beforeWrite = _ -> {};
        archived.join();
    }

    /** The first node is alone for long enough to ship, at which time it cannot know that the archive's end is lost history. */
    @ParameterizedTest
    @ValueSource(longs = {8, Long.MAX_VALUE})
    void afterEveryDiskGoesBackTheArchiveFollowsTheHistoryThatWentOn(long checkpointBytes) throws IOException {
        TestCluster old = cluster(3);
        old.tuning = config -> config.archive(settings).withoutDiskGuard();
        writeAndArchive(old.startAll(), "n1", "before");
        List<String> ids = old.ids();
        old.node("n1").membership().moveLeader("n1");
        old.node("n1")
                .store
                .checkpoint(root.resolve("flushed")); // A store that was never flushed comes back empty, and waits.
        for (String id : ids) {
            old.awaitMarkOf(id);
            TestCluster.copy(old.directory(id), root.resolve(id));
        }
        IntStream.range(0, 50).forEach(i -> old.write("n1", "forgotten" + i));
        old.node("n1").archived().join();
        old.close();
        for (String id : ids) {
            DiskFaults.rollBack(old.directory(id), root.resolve(id));
        }
        settings = new ArchiveConfig(archive, RETENTION, checkpointBytes);
        CompletableFuture<String> listed = new CompletableFuture<>();
        archive.beforeList = listed::complete;
        old.start("n1");
        time.hurry(listed);
        old.start("n2");
        old.start("n3");
        old.awaitReady().node("n1").membership().moveLeader("n1");

        writeAndArchive(old, "n1", "instead");

        assertThat(restore(successorOf(old), null, null, Fencing.NONE).rows).containsExactly("before", "instead");
    }

    /** Both histories have the same terms and indexes, so nothing in a piece's name tells them apart. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void aHistoryThatRepeatsAnArchivedTermConfirmsNothingUntilItHasALaterTerm(int writes) throws IOException {
        TestCluster old = cluster(1);
        old.tuning = config -> config.archive(settings).withoutDiskGuard();
        writeAndArchive(old.startAll(), "n1", "before");
        old.crash("n1");
        TestCluster.copy(old.directory("n1"), root.resolve("image"));
        Map<String, byte[]> marks = Map.copyOf(old.marks.stored);
        old.startAll();
        IntStream.range(0, 50).forEach(i -> old.write("n1", "forgotten" + i));
        old.node("n1").archived().join();
        long term = old.node("n1").status().term();
        old.crash("n1");
        DiskFaults.rollBack(old.directory("n1"), root.resolve("image"));
        old.marks.stored.putAll(marks);
        archive.down = true;
        old.startAll();
        IntStream.range(0, writes).forEach(i -> old.write("n1", "instead" + i));
        assertThat(old.node("n1").status().term()).isEqualTo(term);
        List<String> pieces = names("");
        AtomicInteger listings = new AtomicInteger();
        archive.beforeList = _ -> listings.incrementAndGet();
        archive.down = false;

        CompletableFuture<Void> archived = old.node("n1").archived();
        await().until(() -> archived.isDone() || listings.get() > 5);
        assertThat(archived).isNotCompleted();
        assertThat(names("")).hasSameElementsAs(pieces);

        old.crash("n1");
        writeAndArchive(old.startAll(), "n1", "later");
        assertThat(restore(successorOf(old), null, null, Fencing.NONE).rows)
                .isEqualTo(keysOf(old.node("n1").rows()));
    }

    @Test
    void aRunningClusterStopsConfirmingOnceAnotherHistoryHasClaimedALaterTerm() {
        TestCluster old = cluster(1).startAll();
        writeAndArchive(old, "n1", "before");
        AtomicInteger listings = new AtomicInteger();
        archive.write(firstCluster() + "/claims/1000-7", new byte[0]);
        archive.beforeList = folder -> listings.addAndGet(folder.endsWith("/claims/") ? 1 : 0);
        time.hurryUntil(() -> listings.get() >= 2);

        old.write("n1", "after");
        CompletableFuture<Void> archived = old.node("n1").archived();
        int seen = listings.get();
        await().until(() -> listings.get() > seen + 2);

        assertThat(archived).isNotCompleted();
    }

    /** Machines that go back with their memory go on in the same term, under the same claim. */
    @Test
    void twoHistoriesWithinOneTermAreRefusedAndNeverJoined() {
        TestCluster old = cluster(1).startAll();
        old.node("n1").archived().join();
        writeAndArchive(old, "n1", "first");
        List<String> common = names("/log/");
        time.skip(Duration.ofMillis(10));
        writeAndArchive(old, "n1", "second");
        List<String> second =
                names("/log/").stream().filter(name -> !common.contains(name)).toList();
        writeAndArchive(old, "n1", "third");
        old.crash("n1");
        String later = "-" + time.instant().plusSeconds(60).toEpochMilli() + "-9";
        second.forEach(name -> archive.write(name.replaceFirst("-\\d+-\\d+$", later), new byte[9]));

        String refusal = assertThatThrownBy(() -> drill(null))
                .hasMessageContaining("two histories")
                .actual()
                .getMessage();

        assertThat(drill(advisedBy(refusal)).rows).containsExactly("first");
    }

    @Test
    void onlyADrillGoesBackPastTheRetentionWhereFilesWereNotKept() {
        settings = new ArchiveConfig(archive, Duration.ofMinutes(1));
        TestCluster old = cluster(1).startAll();
        writeAndArchive(old, "n1", "first");
        Instant early = Instant.ofEpochMilli(old.node("n1").now());
        archive.swallows = name -> name.contains("/checkpoints/"); // So the first checkpoint is not pruned.
        passTimeUntil(old, () -> old.node("n1").now() > early.plusSeconds(65).toEpochMilli());
        writeAndArchive(old, "n1", "last");
        Instant recent = Instant.ofEpochMilli(old.node("n1").now()).minusSeconds(30);
        old.crash("n1");

        assertThatThrownBy(() -> restore(successorOf(old), null, early, Fencing.EVEN_IF_RUNNING))
                .hasMessageContainingAll("archive.retention", "--drill");

        assertThat(old.marks.list("replaced/")).isEmpty();
        assertThat(restore(successorOf(old), null, early, Fencing.NONE).rows).containsExactly("first");
        assertThat(restore(successorOf(old), null, recent, Fencing.EVEN_IF_RUNNING).rows)
                .contains("first")
                .doesNotContain("last");
    }

    @Test
    void aReplacedClustersEndIsRefusedOnceItsSuccessorHasLetItsFilesGo() {
        settings = new ArchiveConfig(archive, Duration.ofMinutes(1));
        TestCluster old = lostClusterWith("old");
        String id = firstCluster();
        Map<String, byte[]> unpruned = Map.copyOf(archive.stored);
        TestCluster restored = successorOf(old);
        restore(restored, null, null, Fencing.EVEN_IF_RUNNING);
        RaftLedger node = restored.startAll().node("n1");
        time.hurry(CompletableFuture.runAsync(() -> node.takeOver(true)));
        passTimeUntil(restored, () -> node.now() > node.restoredAtMillis() + 65_000);
        writeAndArchive(restored, "n1", "new");
        restored.close();
        archive.stored.putAll(unpruned);

        assertThatThrownBy(() -> restore(successorOf(old), id, null, Fencing.EVEN_IF_RUNNING))
                .hasMessageContaining("archive.retention");
    }

    @Test
    void aRestoredClusterIsArchivedWithoutUploadingTheFilesThatItDownloaded() {
        TestCluster old = lostClusterWithKeys();
        List<Path> tables =
                names(".sst.").stream().map(name -> Path.of(name).getFileName()).toList();
        for (String row : List.of("second", "third")) {
            TestCluster restored = successorOf(old);
            restore(restored, null, null, Fencing.EVEN_IF_RUNNING);
            writeAndArchive(restored.startAll(), "n1", row);
            restored.close();
        }

        assertThat(names(".sst.")).map(name -> Path.of(name).getFileName()).containsOnlyOnceElementsOf(tables);
        assertThat(restore(successorOf(old), null, null, Fencing.NONE).rows).contains("old", "second", "third");
    }

    @Test
    void aClusterThatBeganEmptyPrunesNoFileThatARestoredOneCountsOn() {
        settings = new ArchiveConfig(archive, Duration.ofMinutes(1));
        TestCluster old = lostClusterWithKeys();
        TestCluster restored = successorOf(old);
        restore(restored, null, null, Fencing.EVEN_IF_RUNNING);
        writeAndArchive(restored.startAll(), "n1", "new");
        restored.close();
        List<String> needed = names("");

        TestCluster accident = successorOf(old).startAll();
        writeAndArchive(accident, "n1", "accident");
        for (int prunings = 0; prunings < 2; prunings++) {
            List<String> own = names("/checkpoints/").stream()
                    .filter(name -> !needed.contains(name))
                    .toList();
            passTimeUntil(accident, () -> !archive.stored.keySet().containsAll(own));
        }

        assertThat(archive.stored.keySet()).containsAll(needed);
    }

    @Test
    void aRestoreNamesASuccessorThatNeverReachedTheArchive() {
        TestCluster old = lostClusterWith("old");
        TestCluster restored = successorOf(old);
        restore(restored, null, null, Fencing.EVEN_IF_RUNNING);
        archive.down = true;
        restored.startAll().write("n1", "lost");
        String id = restored.node("n1").cluster();
        restored.close();
        archive.down = false;

        assertThat(restore(successorOf(old), null, null, Fencing.NONE).progress)
                .anySatisfy(line -> assertThat(line).contains(id, "left out"));
    }

    /** An upgrade from a release without an archive is the same. */
    @Test
    void commitsDuringTheFirstCheckpointOfAnExistingStoreCountAsArchivedOnlyOnceTheyCanBeRestored() {
        TestCluster old = cluster(1);
        old.tuning = config -> config;
        old.startAll().write("n1", "before");
        old.crash("n1");
        CompletableFuture<String> held = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        archive.beforeWrite = name -> {
            if (name.contains(".sst.") && held.complete(name)) {
                released.join();
            }
        };
        old.tuning = config -> config.archive(settings).checkpointBytes(1);
        old.startAll();
        await().until(held::isDone);
        old.write("n1", "meanwhile");
        CompletableFuture<Void> archived = old.node("n1").archived();

        assertThatThrownBy(() -> drill(null)).hasMessageContaining("what it committed cannot be restored");
        assertThat(archived).isNotCompleted();
        released.complete(null);
        old.node("n1").archived().join();
        assertThat(drill(null).rows).containsExactly("before", "meanwhile");
    }

    @Test
    void aClusterThatBeganEmptyIsNotTakenForTheOneThatWasLost() {
        TestCluster old = cluster(1).startAll();
        writeAndArchive(old, "n1", "precious");
        String id = firstCluster();
        old.crash("n1");
        writeAndArchive(cluster(1).startAll(), "n1", "accident");

        assertThatThrownBy(() -> drill(null)).hasMessageContainingAll("--cluster", id);
        assertThat(restore(cluster(1), id, null, Fencing.NONE).rows).containsExactly("precious");
    }

    @Test
    void anIdleClusterWritesNothingAndAStalledArchiveHoldsBackNoCommit() {
        TestCluster old = cluster(1).startAll();
        RaftLedger node = old.node("n1");
        writeAndArchive(old, "n1", "first");
        Set<String> before = Set.copyOf(archive.stored.keySet());
        long index = node.status().appliedIndex();
        time.hurryUntil(() -> node.status().appliedIndex() > index + 20);
        node.archived().join();
        assertThat(archive.stored.keySet()).isEqualTo(before);

        archive.down = true;
        old.write("n1", "second");
        CompletableFuture<Void> archived = node.archived();
        time.hurryUntil(() -> node.archiveLag().orElseThrow().toSeconds() >= 3);
        assertThat(archived).isNotDone();
        archive.down = false;
        archived.join();
    }

    private TestCluster cluster(int voters) {
        TestCluster cluster = new TestCluster(root.resolve("cluster" + clusters.size()), voters, time);
        cluster.tuning = config -> config.archive(settings);
        clusters.add(cluster);
        return cluster;
    }

    private TestCluster lostClusterWith(String row) {
        TestCluster lost = cluster(1).startAll();
        writeAndArchive(lost, "n1", row);
        lost.crash("n1");
        return lost;
    }

    private TestCluster lostClusterWithKeys() {
        TestCluster lost = cluster(1);
        new AgedKeys(1000, time.instant().toEpochMilli())
                .loadInto(List.of(lost.directory("n1").resolve("store")));
        writeAndArchive(lost.startAll(), "n1", "old");
        lost.crash("n1");
        return lost;
    }

    /** Call it while the archive has only that cluster. */
    private String firstCluster() {
        return names("clusters/").getFirst().substring("clusters/".length());
    }

    private static Instant advisedBy(String refusal) {
        return Instant.parse(refusal.substring(refusal.lastIndexOf(' ') + 1));
    }

    private TestCluster successorOf(TestCluster old) {
        return successorOf(old, 1);
    }

    /** A cluster on the same warehouse. */
    private TestCluster successorOf(TestCluster old, int voters) {
        TestCluster next = cluster(voters);
        next.tuning = config -> new RaftConfig(config.self(), config.founders(), config.directory(), old.marks)
                .clock(config.clock())
                .patience(config.patience())
                .onHalt(config.onHalt())
                .archive(settings);
        return next;
    }

    private Seen drill(Instant until) {
        return restore(cluster(1), null, until, Fencing.NONE);
    }

    private static Seen restore(TestCluster into, String cluster, Instant until, Fencing fencing) {
        Seen seen = new Seen();
        RaftLedger.restore(new RestoreRequest(cluster, until, fencing, seen.progress::add), into.config("n1"), seen);
        return seen;
    }

    private void passTimeUntil(TestCluster cluster, Callable<Boolean> condition) {
        await().until(() -> {
            time.skip(Duration.ofSeconds(1));
            cluster.touch("n1");
            return condition.call();
        });
    }

    private static void writeAndArchive(TestCluster cluster, String id, String key) {
        cluster.write(id, key);
        cluster.node(id).archived().join();
    }

    private List<String> names(String part) {
        return archive.stored.keySet().stream()
                .filter(name -> name.contains(part))
                .toList();
    }

    private static List<String> keysOf(Rows rows) {
        List<String> keys = new ArrayList<>();
        rows.scan(bytes(" "), bytes("~"), (key, _) -> keys.add(new String(key, UTF_8)));
        return keys;
    }
}
