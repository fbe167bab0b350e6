package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.ledger.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import io.waybill.ledger.raft.flow.Reads;
import io.waybill.ledger.raft.guard.DataDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a restore, only the cluster that has taken the warehouse over deletes files, and the old one stops. */
class TakeoverTest {
    private final TestTime time = new TestTime();

    @TempDir
    Path root;

    @Test
    void eachRestoreNeedsATakeoverOfItsOwn() {
        for (int generation = 0; generation < 3; generation++) {
            try (TestCluster cluster = new TestCluster(root.resolve("cluster" + generation), 1, time)) {
                if (generation > 0) {
                    RaftLedger.restore(
                            root.resolve("backup" + (generation - 1)), Fencing.IF_STOPPED, cluster.config("n1"));
                }
                RaftLedger node = cluster.startAll().node("n1");
                boolean restored = generation > 0;
                await().during(Duration.ofSeconds(2)).until(() -> node.mayDeleteFiles() != restored);
                node.takeOver(false);
                assertThat(node.mayDeleteFiles()).isTrue();
                node.backup(root.resolve("backup" + generation));
            }
        }
    }

    @Test
    void aClusterThatReturnsAfterItsSuccessorTookOverDoesNotStartUntilThatIsUndone() {
        try (TestCluster old = new TestCluster(root.resolve("old"), 1, time).startAll();
                TestCluster cluster = new TestCluster(root.resolve("new"), 1, time)) {
            takeOverFrom(old, cluster);
            old.crash("n1");
            old.marks.stored.putAll(cluster.marks.stored);
            assertThatIllegalStateException().isThrownBy(() -> old.start("n1")).withMessageContaining("replaced");

            old.marks.stored.keySet().removeIf(name -> name.startsWith("replaced/"));
            RaftLedger returned = old.startAll().node("n1");
            assertThat(returned.mayDeleteFiles()).isFalse();
            await().during(Duration.ofSeconds(2))
                    .until(() ->
                            !returned.mayDeleteFiles() && cluster.node("n1").mayDeleteFiles());

            returned.takeOver(false);
            cluster.marks.stored.putAll(old.marks.stored);
            await().until(() -> returned.mayDeleteFiles() && !cluster.node("n1").mayDeleteFiles());
        }
    }

    @Test
    void aRunningClusterHaltsWhenItIsReplacedWhicheverLocationComesFirst() {
        try (TestCluster old = new TestCluster(root.resolve("old"), 1, time).startAll();
                TestCluster cluster = new TestCluster(root.resolve("new"), 1, time)) {
            old.write("n1", "row");
            old.awaitMarkOf("n1");
            old.node("n1").backup(root.resolve("backup"));
            cluster.marks.further.add(old.marks);
            RaftLedger.restore(root.resolve("backup"), Fencing.EVEN_IF_RUNNING, cluster.config("n1"));

            await().untilAsserted(() -> assertThat(old.halts.get("n1")).contains("replaced"));
            cluster.startAll().write("n1", "later");
        }
    }

    @Test
    void aReplacedClusterThatStartedWithoutStorageCommitsNothingOnceItIsBack() {
        try (TestCluster old = new TestCluster(root.resolve("old"), 3, time).startAll();
                TestCluster cluster = new TestCluster(root.resolve("new"), 1, time)) {
            takeOverFrom(old, cluster);
            old.crash("n1", "n2", "n3");
            old.marks.stored.putAll(cluster.marks.stored);
            old.marks.down = true;
            old.founders.forEach(node -> old.start(node.id()));
            CompletableFuture<Verdict> verdict = old.node("n1").propose(TestCluster.claim(1, time.instant()));
            CompletableFuture<Void> read = old.node("n1").sync();
            await().during(Duration.ofSeconds(8)).until(() -> !verdict.isDone() && !read.isDone());

            old.marks.down = false;
            assertThatThrownBy(verdict::join).hasMessageContaining("replaced");
            assertThatThrownBy(read::join).hasMessageContaining("replaced");
        }
    }

    @Test
    void aReplacedClusterThatCannotReachStorageCommitsNothing() {
        try (TestCluster old = new TestCluster(root.resolve("old"), 1, time).startAll();
                TestCluster cluster = new TestCluster(root.resolve("new"), 1, time)) {
            takeOverFrom(old, cluster);
            old.marks.down = true;
            old.marks.stored.putAll(cluster.marks.stored);
            CompletableFuture<Verdict> verdict = old.node("n1").propose(TestCluster.claim(1, time.instant()));
            await().during(Duration.ofSeconds(4)).until(() -> !verdict.isDone());

            old.marks.down = false;
            assertThatThrownBy(verdict::join).hasMessageContaining("replaced");
        }
    }

    /** Its writes to storage still succeed, so nothing but the fence stands in the way. */
    @Test
    void threeReplacedVotersThatNeedNoMarksCommitNothingWithoutWordFromStorage() {
        try (TestCluster old = new TestCluster(root.resolve("old"), 3, time)
                        .markingEveryCommit(false)
                        .startAll();
                TestCluster cluster = new TestCluster(root.resolve("new"), 1, time)) {
            takeOverFrom(old, cluster);
            old.awaitVouching();
            old.marks.beforeRead = name -> checkState(!name.startsWith("replaced/"));
            old.marks.stored.putAll(Maps.filterKeys(cluster.marks.stored, name -> name.startsWith("replaced/")));
            Instant deadline = time.instant().plusSeconds(3);
            await().until(() -> {
                var _ = old.node("n1").propose(TestCluster.insert("busy", new byte[0]));
                return time.instant().isAfter(deadline);
            });

            CompletableFuture<Verdict> verdict = old.node("n1").propose(TestCluster.claim(1, time.instant()));
            await().during(Duration.ofSeconds(3)).until(() -> !verdict.isDone());

            old.marks.beforeRead = _ -> {};
            assertThatThrownBy(verdict::join).hasMessageContaining("replaced");
        }
    }

    @Test
    void aReplacedClusterThatCannotReachStorageAnswersNoRead() {
        try (TestCluster old = new TestCluster(root.resolve("old"), 1, time).startAll();
                TestCluster cluster = new TestCluster(root.resolve("new"), 1, time)) {
            old.write("n1", "row");
            old.awaitMarkOf("n1");
            old.node("n1").backup(root.resolve("backup"));
            cluster.marks.stored.putAll(old.marks.stored);
            // It reaches storage until the last moment, and a second location throughout.
            old.marks.further.add(new TestCluster.MemoryMarks());
            cluster.marks.beforeWrite = name -> {
                if (name.startsWith("replaced/")) {
                    old.marks.down = true;
                }
            };

            RaftLedger.restore(root.resolve("backup"), Fencing.EVEN_IF_RUNNING, cluster.config("n1"));

            assertThat(old.node("n1").status().problem()).contains("cannot reach storage");
            assertThatThrownBy(() -> time.hurry(old.node("n1").sync())).hasCauseInstanceOf(UnavailableException.class);
        }
    }

    @Test
    void readsResumeWithStorageAndDoNotDependOnASecondLocation() {
        CountDownLatch answer = new CountDownLatch(1);
        try (TestCluster cluster = new TestCluster(root, 1, time)) {
            RaftLedger node = cluster.startAll().node("n1");
            TestCluster.MemoryMarks second = new TestCluster.MemoryMarks();
            second.beforeRead = _ -> Uninterruptibles.awaitUninterruptibly(answer);
            cluster.marks.further.add(second);

            cluster.marks.down = true;
            time.hurryUntil(() -> Reads.NO_LEASE.equals(node.status().problem()));
            CompletableFuture<Void> read = node.sync();
            await().during(Duration.ofSeconds(1)).until(() -> !read.isDone());

            cluster.marks.down = false;
            read.join();
        } finally {
            answer.countDown();
        }
    }

    @Test
    void aDrillThatIsToldToTakeOverLeavesTheLiveClusterAlone() {
        try (TestCluster live = new TestCluster(root.resolve("live"), 1, time).startAll();
                TestCluster drill = new TestCluster(root.resolve("drill"), 1, time)) {
            live.node("n1").backup(root.resolve("backup"));
            live.awaitMarkOf("n1");
            drill.marks.further.add(live.marks);
            RaftLedger.restore(root.resolve("backup"), Fencing.NONE, drill.config("n1"));
            RaftLedger node = drill.startAll().node("n1");
            String mark =
                    DataDirectory.name(Long.parseUnsignedLong(live.node("n1").cluster(), 16)) + "/n1";
            // However slow the machine is, the live node writes its mark between any two readings.
            live.marks.beforeList = _ -> {
                long index = live.node("n1").status().commitIndex();
                await().until(() -> live.node("n1").status().commitIndex() > index);
                live.awaitMarkOf("n1");
            };

            assertThatIllegalArgumentException()
                    .isThrownBy(() -> node.takeOver(false))
                    .withMessageContaining(mark);

            assertThat(live.marks.list("replaced/")).isEmpty();
            assertThat(node.mayDeleteFiles()).isFalse();
            live.write("n1", "later");
        }
    }

    @Test
    void aDrillAfterATakeoverServesAndDeletesNothing() {
        try (TestCluster old = new TestCluster(root.resolve("old"), 1, time).startAll();
                TestCluster cluster = new TestCluster(root.resolve("new"), 1, time);
                TestCluster drill = new TestCluster(root.resolve("drill"), 1, time)) {
            takeOverFrom(old, cluster);
            drill.marks.stored.putAll(cluster.marks.stored);
            RaftLedger.restore(root.resolve("backup"), Fencing.NONE, drill.config("n1"));
            drill.startAll().write("n1", "drilled");
            assertThat(drill.node("n1").mayDeleteFiles()).isFalse();
        }
    }

    /** On a copy of the old cluster's marks, so that the old one does not hear of it yet. */
    private void takeOverFrom(TestCluster old, TestCluster cluster) {
        old.write("n1", "row");
        old.awaitMarkOf("n1");
        old.node("n1").backup(root.resolve("backup"));
        cluster.marks.stored.putAll(old.marks.stored);
        RaftLedger.restore(root.resolve("backup"), Fencing.IF_STOPPED, cluster.config("n1"));
        cluster.startAll().node("n1").takeOver(false);
    }
}
