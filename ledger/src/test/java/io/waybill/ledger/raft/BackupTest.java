package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static io.waybill.ledger.raft.TestCluster.delete;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.waybill.ledger.BackupHolds;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import io.waybill.ledger.store.Backups;
import io.waybill.ledger.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a backup holds, also one that is salvaged from a single node. */
class BackupTest {
    @TempDir
    Path root;

    @Test
    void nodesThatWereRestoredSeparatelyDoNotFormACluster() {
        Path backup = root.resolve("backup");
        try (TestCluster old = new TestCluster(root.resolve("old"), 1).startAll()) {
            old.node("n1").backup(backup);
        }
        try (TestCluster cluster = new TestCluster(root.resolve("new"), 3)) {
            // As drills, since a later restore would fence an earlier one before their nodes could meet.
            cluster.founders.forEach(node -> RaftLedger.restore(backup, Fencing.NONE, cluster.config(node.id())));
            cluster.founders.forEach(node -> cluster.startOrHalt(node.id()));
            await().untilAsserted(() ->
                    assertThat(cluster.halts.values()).anyMatch(why -> why.contains("belong to another")));
        }
    }

    @Test
    void nothingIsSavedAsWholeWithoutItsHold() {
        try (TestCluster cluster = new TestCluster(root.resolve("old"), 3)) {
            cluster.tuning =
                    config -> config.self().id().equals("n1") ? config.patience(Duration.ofSeconds(2)) : config;
            cluster.startAll().write("n2", "row");
            cluster.isolate("n1");

            // The majority may be back by the time of the save.
            assertThatThrownBy(() -> BackupHolds.around(cluster.node("n1"), () -> fail("It has no hold")))
                    .isInstanceOf(UnavailableException.class);

            cluster.node("n2").backup(root.resolve("backup"));
            RaftLedger saver = cluster.node("n2");
            long savedAt = saver.now();
            await().until(() -> saver.now() > savedAt);
            assertThat(BackupHolds.horizon(saver))
                    .isEqualTo(BackupHolds.newestMillis(saver.rows()))
                    .isLessThanOrEqualTo(savedAt);
        }
    }

    @Test
    void theSurvivorOfTwoLostDisksIsSavedWithItsWholeLogAndSaysWhatItLacks() throws IOException {
        try (TestCluster old = new TestCluster(root.resolve("old"), 3).startAll()) {
            old.write("n3", "kept");
            old.crash("n3");
            forgetUnflushed(old.directory("n3"));
            IntStream.range(0, 5).forEach(i -> old.write("n1", "lost" + i));
            await().untilAsserted(() -> {
                Path backup = root.resolve("stopped" + System.nanoTime());
                RaftLedger.salvage(old.config("n3"), backup);
                assertThat(Backups.caveat(backup)).contains("may be missing", "the log went on to entry");
            });

            old.crash("n1", "n2");
            old.tuning = config -> config.patience(Duration.ofSeconds(1));
            old.start("n3").backup(root.resolve("running"));
            assertThat(Backups.caveat(root.resolve("running"))).contains("from node n3 alone");
        }
        try (TestCluster cluster = new TestCluster(root.resolve("new"), 1)) {
            RaftLedger.restore(root.resolve("running"), Fencing.IF_STOPPED, cluster.config("n1"));
            assertThat(cluster.startAll().has("n1", "kept")).isTrue();
            assertThat(cluster.has("n1", "lost0")).isFalse();
        }
    }

    @Test
    void salvageLeavesOutWhatALaterLeaderDroppedAndKeepsWhatNoMarkShows() throws IOException {
        try (TestCluster old = new TestCluster(root.resolve("old"), 3).startAll()) {
            String deposed = old.leader();
            String other = old.others(deposed).getFirst();
            old.awaitMarkOf(deposed);
            Map<String, byte[]> early = Map.copyOf(old.marks.stored);
            old.write(deposed, "kept");
            old.assertReplicasAgree();
            long term = old.node(deposed).status().term();
            old.isolate(deposed);
            var _ = old.node(deposed).propose(TestCluster.insert("dropped", bytes("")));
            await().until(() -> old.node(deposed).status().leader() == null);
            Instant lastCommit = Instant.ofEpochMilli(old.node(deposed).now());
            old.crash(deposed);
            old.write(other, "lost");
            old.awaitMarkOf(other);
            await().until(() -> old.marks.list("term-ends/").stream().anyMatch(name -> name.endsWith("/" + term)));
            old.crash(old.ids().toArray(String[]::new));

            old.marks.down = true;
            RaftLedger.salvage(old.config(deposed), root.resolve("blind"));
            String time = Backups.caveat(root.resolve("blind")).replaceAll(".*Commits after (\\S+) .*", "$1");
            assertThat(Instant.parse(time)).isBeforeOrEqualTo(lastCommit);

            old.marks.down = false;
            early.forEach(
                    (name, mark) -> old.marks.stored.compute(name, (_, now) -> name.endsWith(deposed) ? mark : now));
            forgetUnflushed(old.directory(deposed));
            RaftLedger.salvage(old.config(deposed), root.resolve("backup"));

            // As if the others had been lost before they noted where the term ended.
            old.marks.stored.keySet().removeIf(name -> name.startsWith("term-ends/"));
            forgetUnflushed(old.directory(deposed));
            RaftLedger.salvage(old.config(deposed), root.resolve("unnoted"));
        }
        try (TestCluster cluster = new TestCluster(root.resolve("unsure"), 1)) {
            RaftLedger.restore(root.resolve("unnoted"), Fencing.IF_STOPPED, cluster.config("n1"));
            assertThat(cluster.startAll().has("n1", "kept")).isTrue();
        }
        try (TestCluster cluster = new TestCluster(root.resolve("new"), 1)) {
            RaftLedger.restore(root.resolve("backup"), Fencing.IF_STOPPED, cluster.config("n1"));
            assertThat(cluster.startAll().has("n1", "kept")).isTrue();
            assertThat(cluster.has("n1", "dropped")).isFalse();
        }
    }

    /** As after a kill, the store has lost what it had not flushed. */
    private static void forgetUnflushed(Path node) throws IOException {
        delete(node.resolve("store"));
        Store.open(node.resolve("store")).close();
    }
}
