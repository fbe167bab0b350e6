package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.waybill.ledger.Command;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restored cluster refuses every key that the old one may have decided after the backup. */
class RestoredKeysTest {
    private final TestTime time = new TestTime();

    @TempDir
    Path root;

    @Test
    void aBackupTakenUnderLoadStartsANewClusterThatRefusesLostKeys() throws Exception {
        Path backup = root.resolve("backup");
        Command saved = claim(1);
        Command lost = claim(2);
        try (TestCluster old = new TestCluster(root.resolve("old"), 3, time).startAll();
                Load _ = new Load(old, old.ids())) {
            old.write("n1", "row");
            old.node("n1").propose(saved).join();
            old.node("n2").backup(backup);
            old.node("n1").propose(lost).join();
        }
        try (TestCluster cluster = new TestCluster(root.resolve("new"), 3, time)) {
            RaftLedger.restore(backup, Fencing.IF_STOPPED, cluster.config("n2"));
            assertThat(cluster.startAll().has("n1", "row")).isTrue();
            assertThat(cluster.node("n3").propose(saved).join()).isInstanceOf(Verdict.Duplicate.class);
            assertThat(cluster.node("n3").propose(lost).join()).isEqualTo(new Verdict.Expired());
            assertThat(cluster.node("n3").propose(claim(3)).join()).isEqualTo(new Verdict.Applied());
            cluster.assertReplicasAgree();

            cluster.crash("n2");
            assertThatIllegalStateException()
                    .isThrownBy(() -> RaftLedger.restore(backup, Fencing.IF_STOPPED, cluster.config("n2")));
        }
    }

    @Test
    void aLostKeyThatWasDatedAheadStaysRefusedAndOneWrongClockDatesNoRestore() {
        Path backup = root.resolve("backup");
        Command saved = claim(1, Duration.ofMinutes(4));
        List<Command> lost = List.of(claim(2, Duration.ofMinutes(4)), claim(3, Duration.ofDays(3)));
        try (TestCluster old = new TestCluster(root.resolve("old"), 1, time).startAll();
                TestCluster cluster = new TestCluster(root.resolve("new"), 3, time)) {
            old.node("n1").propose(saved).join();
            old.node("n1").backup(backup);
            old.node("n1").propose(lost.getFirst()).join();
            old.crash("n1");
            old.startAll().node("n1").propose(lost.getLast()).join();
            cluster.marks.stored.putAll(old.marks.stored);

            cluster.clockOffsets.put("n2", Duration.ofDays(2));
            RaftLedger.restore(backup, Fencing.IF_STOPPED, cluster.config("n2"));
            RaftLedger node = cluster.startAll().node("n1");

            assertThat(node.propose(saved).join()).isInstanceOf(Verdict.Duplicate.class);
            assertThat(lost).allMatch(command -> node.propose(command).join().equals(new Verdict.Expired()));
            assertThat(node.propose(claim(4)).join()).isEqualTo(new Verdict.Applied());
            assertThat(node.propose(claim(5, Duration.ofMinutes(4))).join()).isEqualTo(new Verdict.Applied());
            cluster.assertReplicasAgree();
        }
    }

    @Test
    void moreEarlyKeysThanAreRememberedAreStillRefused() {
        Path backup = root.resolve("backup");
        try (TestCluster old = new TestCluster(root.resolve("old"), 1, time).startAll();
                TestCluster cluster = new TestCluster(root.resolve("new"), 1, time)) {
            old.node("n1").backup(backup);
            List<Command> lost = LongStream.range(0, EarlyKeys.MAX_KEYS + 100)
                    .mapToObj(serial -> claim(serial, Duration.ofMinutes(4)))
                    .toList();
            lost.stream().map(old.node("n1")::propose).toList().forEach(CompletableFuture::join);
            cluster.marks.stored.putAll(old.marks.stored);

            RaftLedger.restore(backup, Fencing.IF_STOPPED, cluster.config("n1"));
            assertThat(lost.stream().map(cluster.startAll().node("n1")::propose).toList())
                    .allMatch(verdict -> verdict.join().equals(new Verdict.Expired()));
        }
    }

    @Test
    void earlyKeysAreFoundUnderALocationThatNoLongerComesFirst() {
        Command lost = claim(1, Duration.ofMinutes(4));
        try (TestCluster old = new TestCluster(root.resolve("old"), 1, time).startAll();
                TestCluster cluster = new TestCluster(root.resolve("new"), 1, time)) {
            old.node("n1").backup(root.resolve("backup"));
            old.node("n1").propose(lost).join();
            cluster.marks.further.add(old.marks);

            RaftLedger.restore(root.resolve("backup"), Fencing.IF_STOPPED, cluster.config("n1"));
            assertThat(cluster.startAll().node("n1").propose(lost).join()).isEqualTo(new Verdict.Expired());
        }
    }

    @Test
    void anEarlyKeyThatCameWhileStorageWasDownIsListedOnceItIsBack() {
        Command lost = claim(1, Duration.ofMinutes(4));
        try (TestCluster old = new TestCluster(root.resolve("old"), 1, time).startAll();
                TestCluster cluster = new TestCluster(root.resolve("new"), 1, time)) {
            old.node("n1").backup(root.resolve("backup"));
            old.marks.down = true;
            CompletableFuture<Verdict> verdict = old.node("n1").propose(lost);
            await().until(() -> old.marks.refusedReads.stream().anyMatch(name -> name.startsWith("early-keys/")));
            old.marks.down = false;
            verdict.join();
            await().until(() -> !old.marks.list("early-keys/").isEmpty());
            cluster.marks.stored.putAll(old.marks.stored);

            RaftLedger.restore(root.resolve("backup"), Fencing.IF_STOPPED, cluster.config("n1"));
            assertThat(cluster.startAll().node("n1").propose(lost).join()).isEqualTo(new Verdict.Expired());
        }
    }

    private Command claim(long serial) {
        return claim(serial, Duration.ZERO);
    }

    private Command claim(long serial, Duration lead) {
        return TestCluster.claim(serial, time.instant().plus(lead));
    }
}
