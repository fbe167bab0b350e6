package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static io.waybill.ledger.raft.TestCluster.delete;
import static io.waybill.ledger.raft.TestCluster.insert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.ledger.Messenger;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.engine.Peers;
import io.waybill.ledger.raft.net.Network;
import io.waybill.ledger.raft.net.Topic;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Data, peers and disks that a node will not work with. */
class RefusalTest {
    @TempDir
    Path root;

    @Test
    void refusesADirectoryOfAnotherNodeOrFormatOrWithADamagedLog() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            cluster.crash("n1");
            Path identity = cluster.directory("n1").resolve("identity");
            String saved = Files.readString(identity);

            Files.writeString(identity, saved.replace("format=2", "format=3"));
            assertRefusesToStart(cluster, "has format 3");
            Files.writeString(identity, saved.replace("n1=", "n7="));
            assertRefusesToStart(cluster, "belongs to node n7");
            Files.writeString(identity, saved);
            Files.writeString(cluster.directory("n1").resolve("raft/log/CURRENT"), "garbage");
            assertRefusesToStart(cluster, "is damaged");
        }
    }

    @Test
    void replacesADirectoryWhoseVoteIsDamagedFromTheOthers() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.crash("n1");
            cluster.write("n2", "row");
            Files.writeString(cluster.directory("n1").resolve("raft/vote/raft_meta"), "\0\0\0\1?\0\0\0\0");
            cluster.start("n1");

            assertThat(cluster.directory("n1")).isDirectoryContaining("glob:**/damaged-*");
            assertThat(cluster.has("n1", "row")).isTrue();
        }
    }

    @Test
    void saysWhichPortIsTaken() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1)) {
            int port = cluster.member("n1").raftPort();
            try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                assertRefusesToStart(cluster, "port " + port);
            }
            cluster.startAll().write("n1", "row");
        }
    }

    @Test
    void haltsOnDataOfAnotherClusterAndLeavesThisOneAlone() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.close();
            Path foreign = Files.move(cluster.directory("n3"), root.resolve("foreign"));
            delete(cluster.directory("n1"));
            delete(cluster.directory("n2"));
            cluster.marks.list("founded/").forEach(cluster.marks::delete);
            cluster.startAll().crash("n3");
            delete(cluster.directory("n3"));
            Files.move(foreign, cluster.directory("n3"));
            cluster.startOrHalt("n3");

            await().untilAsserted(() -> assertThat(cluster.halts.get("n3")).contains("belong to another"));
            cluster.write("n1", "row");
        }
    }

    @Test
    void haltsWhenItsDiskFailsAndTheOthersGoOn() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3)) {
            cluster.tuning = config -> config.checkpointBytes(10_000);
            String leader = cluster.startAll().leader();
            Path checkpoints = cluster.directory(leader).resolve("raft/checkpoints");
            delete(checkpoints);
            Files.createFile(checkpoints);
            String survivor = cluster.others(leader).getFirst();
            cluster.node(survivor).propose(insert("large", new byte[12_000])).join();

            await().untilAsserted(() -> assertThat(cluster.halts.get(leader)).contains("halted", "MB free"));
            assertThatThrownBy(() -> cluster.node(leader).sync().join()).hasMessageContaining("halted");
            cluster.write(survivor, "row");
        }
    }

    @Test
    void haltsWhenItsStoreIsStuck() {
        try (TestCluster cluster = new TestCluster(root, 3)) {
            cluster.tuning = config -> config.stuckAfter(Duration.ofSeconds(3));
            String leader = cluster.startAll().leader();
            String stuck = cluster.others(leader).getFirst();
            synchronized (cluster.node(stuck).store) {
                IntStream.range(0, 20).forEach(i -> cluster.write(leader, "row " + i));
                await().untilAsserted(() -> assertThat(cluster.halts.get(stuck)).contains("applied nothing for 3 s"));
            }
            assertThat(cluster.halts).containsOnlyKeys(stuck);
        }
    }

    @Test
    void hangsUpOnAPeerOfAnotherFormat() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).startAll();
                Socket socket = new Socket(
                        InetAddress.getLoopbackAddress(), cluster.member("n1").raftPort())) {
            socket.setSoTimeout(30_000);
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            out.writeInt(8);
            out.write(bytes("\1unknown"));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
            cluster.write("n1", "row");
        }
    }

    /** Otherwise a node that took over another's address would be live, and own tables, under that one's name. */
    @Test
    void answersNeitherInAnotherNodesNameNorToAnotherCluster() {
        try (TestCluster cluster = new TestCluster(root, 1).startAll();
                Network outsider = new Network(cluster.config("n1"), () -> 7)) {
            cluster.node("n1").messenger().answer(Messenger.Kind.PING, CompletableFuture::completedFuture);
            Member n1 = cluster.member("n1");
            Member formerTenant = new Member("n2", n1.host(), n1.httpPort(), n1.raftPort());

            assertThatThrownBy(outsider.call(formerTenant, Topic.PING, new byte[0], 60_000)::join)
                    .hasMessageContaining("This is node n1");
            assertThatThrownBy(outsider.call(n1, Topic.PING, new byte[0], 60_000)::join)
                    .hasMessageContaining("not in the caller's cluster");
        }
    }

    /** A sender takes any other failure for a sign that its request may have killed the node. */
    @Test
    void aRequestThatReachedNoHandlerCountsAsUnsent() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.write("n1", "row");
            cluster.node("n2").messenger().answer(Messenger.Kind.PING, _ -> {
                throw UnavailableException.unsent("The handler's own message");
            });
            Messenger sender = cluster.node("n1").messenger();

            assertThatThrownBy(sender.ask("n2", Messenger.Kind.REQUEST, new byte[0])::join)
                    .rootCause()
                    .hasMessageContaining("knows no such request")
                    .hasFieldOrPropertyWithValue("unsent", true);
            assertThatThrownBy(sender.ask("n2", Messenger.Kind.PING, new byte[0])::join)
                    .rootCause()
                    .hasFieldOrPropertyWithValue("unsent", false);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"n1", "n1=host:1", "=host:1:2", "n 1=host:1:2", "n1=a/b:1:2", "n1=host:1:70000", "n1=h:1:1"})
    void refusesAMalformedMember(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> Member.parse(text));
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1=db-1.example.com:8181:8182", "a.b=[::1]:1:2"})
    void aMemberSurvivesBeingWrittenDown(String text) {
        Member member = Member.parse(text);
        assertThat(member)
                .hasToString(text)
                .isEqualTo(Peers.member(Peers.peer(member).toString()));
    }

    private static void assertRefusesToStart(TestCluster cluster, String why) {
        assertThatIllegalStateException().isThrownBy(() -> cluster.start("n1")).withMessageContaining(why);
    }
}
