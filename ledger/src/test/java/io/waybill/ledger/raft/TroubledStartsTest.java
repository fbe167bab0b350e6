package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import io.waybill.ledger.raft.engine.Peers;
import io.waybill.ledger.raft.net.Network;
import io.waybill.ledger.raft.net.Topic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts at which a node draws too strong a conclusion from what it cannot see. */
class TroubledStartsTest {
    @TempDir
    Path root;

    @Test
    void emptiedDisksDoNotServeAnEmptyCatalogOverTheOldWarehouse() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            cluster.write("n1", "acknowledged");
            cluster.awaitMarkOf("n1");
            cluster.crash("n1");
            TestCluster.delete(cluster.directory("n1"));

            cluster.startOrHalt("n1");

            BooleanSupplier refuses = () -> !cluster.halts.isEmpty()
                    || String.valueOf(cluster.node("n1").status().problem()).matches("(?is).*restore.*");
            await().until(() ->
                    refuses.getAsBoolean() || cluster.node("n1").status().ready());
            assertThat(refuses.getAsBoolean())
                    .as("It halts, or asks for a restore")
                    .isTrue();

            cluster.crash("n1");
            cluster.marks.list("founded/").forEach(cluster.marks::delete);
            cluster.startAll().write("n1", "anew");
        }
    }

    @Test
    void aLogThatHasLostTheNameOfItsManifestIsSetAside() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.write("n1", "row");
            cluster.stop("n1");
            cluster.awaitReady().write("n2", "later");

            // A start that hears no good replica in time moves nothing, and leaves this file behind.
            for (int start = 0; start < 10 && !cluster.ids().contains("n1"); start++) {
                Files.deleteIfExists(cluster.directory("n1").resolve("raft/log/CURRENT"));
                cluster.awaitReady().startOrHalt("n1");
            }

            assertThat(cluster.directory("n1")).isDirectoryContaining("glob:**/damaged-*");
        }
    }

    @Test
    void aWriteThatFailsWhileTheLogOpensSetsNothingAside() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.write("n1", "row");
            cluster.stop("n1");
            cluster.awaitReady().write("n2", "later");
            // RocksDB then gets an I/O error when it opens this file for writing, and all its data is intact.
            Path lock = cluster.directory("n1").resolve("raft/log/LOCK");
            Files.delete(lock);
            Files.createDirectory(lock);

            // As a supervisor does. A start that hears no good replica in time moves nothing.
            for (int start = 0; start < 10 && !cluster.ids().contains("n1"); start++) {
                cluster.awaitReady().startOrHalt("n1");
            }

            assertThat(cluster.directory("n1")).isDirectoryNotContaining("glob:**/damaged-*");
        }
    }

    /** Only a node from a forked history can return with a longer log of the leader's term. */
    @Test
    void aLeaderWithAMajorityDoesNotInviteAReturningNodeToStand() throws InterruptedException {
        try (TestCluster cluster = new TestCluster(root, 3).markingEveryCommit(true)) {
            cluster.tuning = config -> config.electionTimeout(Duration.ofSeconds(4));
            String returning = "n1";
            cluster.startAll().crash("n1", "n2", "n3");
            cluster.start("n2");
            cluster.start("n3");
            String leader = cluster.awaitReady().leader();
            long term = cluster.node(leader).status().term();
            long id = Long.parseUnsignedLong(cluster.node(leader).cluster(), 16);
            byte[] preVote = RequestVoteRequest.newBuilder()
                    .setGroupId("any")
                    .setServerId(Peers.peer(cluster.member(returning)).toString())
                    .setPeerId(Peers.peer(cluster.member(leader)).toString())
                    .setPreVote(true)
                    .setTerm(term + 1)
                    .setLastLogTerm(term)
                    .setLastLogIndex(1_000_000)
                    .build()
                    .toByteArray();

            List<byte[]> answers = new ArrayList<>();
            try (Network network = new Network(cluster.config(returning), () -> id, () -> 4000)) {
                for (int ballot = 0; ballot < 100; ballot++) {
                    network.call(cluster.member(leader), Topic.VOTE, preVote, 10_000)
                            .thenAccept(answers::add)
                            .exceptionally(_ -> null)
                            .join();
                    Thread.sleep(100);
                }
            }

            assertThat(answers)
                    .isNotEmpty()
                    .allSatisfy(answer -> assertThat(
                                    RequestVoteResponse.parseFrom(answer).getGranted())
                            .isFalse());
        }
    }

    @Test
    void aFollowerThatRestartsOutOfTheOthersReachCausesNoElection() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            String leader = cluster.leader();
            long term = cluster.node(leader).status().term();
            List<String> followers = cluster.others(leader);
            cluster.crash(followers.getFirst());
            cluster.block(followers.getFirst(), followers.getLast());

            RaftLedger restarted = cluster.start(followers.getFirst());
            await().until(() -> restarted.status().ready() || restarted.status().term() > term);

            assertThat(restarted.status().term()).isEqualTo(term);
        }
    }
}
