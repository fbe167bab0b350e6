package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.copy;
import static io.waybill.ledger.raft.TestCluster.delete;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node whose disk is old, copied or cut short helps to lose nothing. */
class DiskGuardTest extends ForgetfulDisks {
    @ParameterizedTest
    @EnumSource
    void aForgetfulNodeAndALaggingOneDoNotGoOnWithoutTheThird(Loss loss) throws IOException {
        cluster = new TestCluster(root, 3).startAll();
        forgetWhatOnlyTwoAcknowledged(loss);

        assertNoLeader();
        assertThat(cluster.node("n2").status().problem()).contains("waits", "n1");
        cluster.heal();
        cluster.awaitReady();
        assertThat(cluster.ids()).allMatch(id -> cluster.has(id, "acknowledged"));
        cluster.assertReplicasAgree();
    }

    @Test
    void twoIntactNodesResumeWhileTheThirdIsGone() {
        cluster = new TestCluster(root, 3).startAll();
        cluster.crash("n3");
        cluster.write("n1", "acknowledged");
        cluster.crash("n1", "n2");
        cluster.start("n3");
        cluster.start("n2");

        assertThat(cluster.has("n3", "acknowledged")).isTrue();
        cluster.write("n3", "later");
    }

    @Test
    void allThreeWaitForTheMarkStoreAndThenResume() {
        cluster = new TestCluster(root, 3).startAll();
        cluster.write("n1", "acknowledged");
        cluster.crash("n1", "n2", "n3");
        cluster.marks.down = true;

        cluster.founders.forEach(node -> cluster.start(node.id()));
        await().during(Duration.ofSeconds(8))
                .until(() -> cluster.ids().stream()
                        .allMatch(id -> cluster.node(id).status().leader() == null));

        cluster.marks.down = false;
        assertThat(cluster.awaitReady().has("n2", "acknowledged")).isTrue();
    }

    @Test
    void marksCountWhenAnotherLocationComesFirst() throws IOException {
        copyASoleVoterAndThenCommit();
        DiskFaults.rollBack(cluster.directory("n1"), root.resolve("old"));
        cluster.marks.moveToASecondLocation();
        RaftLedger node = cluster.start("n1");
        await().untilAsserted(() -> assertThat(node.status().problem()).contains("No voter's disk has"));
    }

    /** It could otherwise vote again in a term that has had a leader. */
    @Test
    void aNodeThatLostItsVoteWaitsForTheOthers() throws IOException {
        cluster = new TestCluster(root, 3).startAll();
        cluster.write("n2", "acknowledged");
        cluster.crash("n1", "n2", "n3");
        Files.delete(cluster.directory("n2").resolve("raft/vote/raft_meta"));
        RaftLedger forgetful = cluster.start("n2");
        cluster.start("n3");
        await().untilAsserted(() -> assertThat(forgetful.status().problem()).endsWith("compare logs with [n1]"));
        assertNoLeader();
        cluster.start("n1");
        cluster.assertReplicasAgree();
    }

    @Test
    void aSoleVoterThatLostItsVoteGoesOnInALaterTerm() throws IOException {
        cluster = new TestCluster(root, 1);
        for (int i = 0; i < 3; i++) {
            cluster.startAll().close();
        }
        long term = cluster.startAll().node("n1").status().term();
        cluster.crash("n1");
        Files.delete(cluster.directory("n1").resolve("raft/vote/raft_meta"));
        cluster.startAll().write("n1", "later");
        assertThat(cluster.node("n1").status().term()).isGreaterThan(term);
    }

    @Test
    void aClusterWhoseDisksAreAllOldRefusesToServe() throws IOException {
        copyASoleVoterAndThenCommit();
        delete(cluster.directory("n1"));
        copy(root.resolve("old"), cluster.directory("n1"));
        RaftLedger node = cluster.start("n1");

        await().untilAsserted(() -> assertThat(node.status().problem()).contains("restore a backup"));
    }

    @Test
    void aFounderRolledBackToWhenItWasAloneWaitsForTheOthers() throws IOException {
        cluster = new TestCluster(root, 1).startAll();
        cluster.crash("n1");
        copy(cluster.directory("n1"), root.resolve("old"));
        cluster.startAll().write("n1", "acknowledged");
        for (String id : List.of("n2", "n3")) {
            cluster.start(id);
            cluster.node("n1").membership().add(cluster.member(id));
            cluster.node("n1").membership().promote(id);
        }
        cluster.awaitMarkOf("n1");
        cluster.crash("n1");
        DiskFaults.rollBack(cluster.directory("n1"), root.resolve("old"));
        cluster.isolate("n1");
        RaftLedger old = cluster.start("n1");

        await().untilAsserted(() -> assertThat(old.status().problem()).contains("No voter's disk has"));
        assertThat(old.status().leader()).isNull();
        cluster.heal();
        assertThat(cluster.has("n1", "acknowledged")).isTrue();
        cluster.assertReplicasAgree();
    }

    /** A flipped bit among a log's last entries passes for a write that a crash cut short, and a mark may lag. */
    @Test
    void aLogThatLostWhatItsStoreAppliedHelpsToElectNoShorterOne() throws IOException {
        cluster = new TestCluster(root, 3).startAll();
        cutOffTheLastWriteOf("n2", () -> cluster.crash("n3"));
        cluster.crash("n1");
        cluster.start("n2");
        cluster.start("n3");

        assertNoLeader();
        cluster.start("n1");
        assertThat(cluster.ids()).allMatch(id -> cluster.has(id, "acknowledged"));
        cluster.assertReplicasAgree();
    }

    @Test
    void aSoleVoterWhoseLogLostWhatItsStoreAppliedSaysSoAndCanBeSalvaged() throws IOException {
        cluster = new TestCluster(root, 1).startAll();
        cutOffTheLastWriteOf("n1", () -> {});
        RaftLedger node = cluster.start("n1");
        await().untilAsserted(() -> assertThat(node.status().problem()).contains("log is damaged"));

        cluster.crash("n1");
        RaftLedger.salvage(cluster.config("n1"), root.resolve("saved"));
        delete(cluster.directory("n1"));
        RaftLedger.restore(root.resolve("saved"), Fencing.IF_STOPPED, cluster.config("n1"));
        assertThat(cluster.startAll().has("n1", "acknowledged")).isTrue();
    }

    @Test
    void aTornCopyIsSetAsideAndTheNodeCatchesUp() throws IOException {
        cluster = new TestCluster(root, 3).startAll();
        cluster.write("n1", "acknowledged");
        cluster.crash("n2");
        copy(cluster.directory("n2"), root.resolve("old"));
        delete(cluster.directory("n2"));
        copy(root.resolve("old"), cluster.directory("n2"));
        for (Path file : MoreFiles.listFiles(cluster.directory("n2").resolve("raft/log"))) {
            if (file.toString().contains("MANIFEST")) {
                Files.delete(file);
            }
        }
        cluster.start("n2");

        assertThat(cluster.has("n2", "acknowledged")).isTrue();
    }

    /** Leaves the node stopped, with a store that has a write, and a log and marks that end before it. */
    private void cutOffTheLastWriteOf(String id, Runnable beforeTheWrite) throws IOException {
        Path raft = cluster.directory(id).resolve("raft");
        cluster.stop(id);
        copy(raft, root.resolve("old"));
        cluster.start(id);
        cluster.awaitReady();
        beforeTheWrite.run();
        cluster.write(id, "acknowledged");
        cluster.crash(id);
        cluster.marks.stored.clear();
        DiskFaults.replace(raft, root.resolve("old"));
    }

    private void copyASoleVoterAndThenCommit() throws IOException {
        cluster = new TestCluster(root, 1).startAll();
        cluster.crash("n1");
        copy(cluster.directory("n1"), root.resolve("old"));
        cluster.startAll().write("n1", "acknowledged");
        cluster.awaitMarkOf("n1");
        cluster.crash("n1");
    }
}
