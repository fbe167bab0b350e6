package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.delete;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Nodes whose disks were emptied neither begin their cluster again nor serve without what it acknowledged. */
class EmptiedDisksTest extends ForgetfulDisks {
    @Test
    void twoEmptiedNodesNeitherBeginANewClusterNorServeWithTheThird() throws IOException {
        cluster = new TestCluster(root, 3).startAll();
        cluster.write("n3", "acknowledged");
        List.of("n1", "n2").forEach(cluster::awaitMarkOf);
        long marked = cluster.node(cluster.leader()).status().commitIndex();
        Map<String, byte[]> marks = Map.copyOf(cluster.marks.stored);
        await().until(() -> cluster.node("n3").status().commitIndex() > marked + 20);
        cluster.crash("n1", "n2");
        cluster.crash("n3"); // so that it remembers no later marks
        cluster.marks.stored.putAll(marks);
        for (String id : List.of("n1", "n2")) {
            delete(cluster.directory(id));
            cluster.start(id);
        }
        assertNoLeader();
        cluster.start("n3");
        await().untilAsserted(
                        () -> assertThat(cluster.node("n1").status().problem()).contains("Most voters", "Salvage"));
        assertNoLeader();
    }

    @Test
    void emptyNodesThatOnceMetTheSurvivorFollowItsRestore() throws IOException {
        emptyTwoBesideTheSurvivor();
        RaftLedger.salvage(cluster.config("n3"), root.resolve("saved"));
        delete(cluster.directory("n3"));
        RaftLedger.restore(root.resolve("saved"), Fencing.IF_STOPPED, cluster.config("n3"));

        assertThat(cluster.startAll().has("n1", "acknowledged")).isTrue();
        assertThat(cluster.halts).isEmpty();
    }

    @Test
    void nodesThatNeverHeldAnEntryDoNotBeginTheLogOfAnOldClusterAgain() throws IOException {
        emptyTwoBesideTheSurvivor();
        cluster.marks.stored.keySet().removeIf(name -> !name.endsWith("/n3")); // as if the two were new machines
        delete(cluster.directory("n3"));
        cluster.founders.forEach(founder -> cluster.start(founder.id()));

        await().untilAsserted(
                        () -> assertThat(cluster.node("n1").status().problem()).contains("Every voter's disk"));
        assertNoLeader();
    }

    @Test
    void anEmptiedSoleVoterDoesNotBeginAgainBesideANonVoter() throws IOException {
        cluster = new TestCluster(root, 1).startAll();
        cluster.start("n2");
        cluster.node("n1").membership().add(cluster.member("n2"));
        cluster.write("n2", "acknowledged");
        cluster.awaitMarkOf("n1");
        cluster.crash("n1");
        delete(cluster.directory("n1"));
        RaftLedger emptied = cluster.start("n1");
        await().untilAsserted(() -> assertThat(emptied.status().problem()).contains("No voter's disk has"));
    }

    @Test
    void anEmptiedSoleFounderDoesNotBeginASecondCluster() throws IOException {
        cluster = new TestCluster(root, 1).startAll();
        for (String id : List.of("n2", "n3")) {
            cluster.start(id);
            cluster.node("n1").membership().add(cluster.member(id));
            cluster.node("n1").membership().promote(id);
        }
        cluster.write("n1", "acknowledged");
        cluster.awaitMarkOf("n1");
        cluster.crash("n1");
        delete(cluster.directory("n1"));
        cluster.isolate("n1");
        RaftLedger emptied = cluster.start("n1");

        await().untilAsserted(() -> assertThat(emptied.status().problem()).contains("lives on"));
        cluster.heal();
        assertThat(cluster.has("n1", "acknowledged")).isTrue();
        cluster.assertReplicasAgree();
    }

    /** The leader may still count what the node acknowledged, for an entry that none of the other three has. */
    @Test
    void anEmptiedNodeOfFiveLearnsItsFloorFromTheLeaderToo() throws IOException {
        cluster = new TestCluster(root, 5).startAll();
        long term = cluster.node("n1").status().term();
        String leader = cluster.leader();
        String emptied = cluster.others(leader).getFirst();
        cluster.crash(emptied);
        delete(cluster.directory(emptied));
        cluster.block(emptied, leader);
        RaftLedger node = cluster.start(emptied);

        BooleanSupplier leaderChanged = () -> cluster.node(leader).status().term() > term;
        await().until(() -> leaderChanged.getAsBoolean()
                || String.valueOf(node.status().problem()).endsWith("compare logs with [" + leader + "]"));
        cluster.crash(leader);
        cluster.awaitReady(emptied);
    }

    /** Leaves all three stopped. n1 and n2 hold nothing but the id of n3's cluster. */
    private void emptyTwoBesideTheSurvivor() throws IOException {
        cluster = new TestCluster(root, 3).startAll();
        cluster.write("n3", "acknowledged");
        cluster.ids().forEach(cluster::awaitMarkOf);
        cluster.crash("n1", "n2");
        for (String id : List.of("n1", "n2")) {
            delete(cluster.directory(id));
            cluster.start(id);
            await().until(() -> Files.exists(cluster.directory(id).resolve("identity")));
        }
        cluster.close();
    }
}
