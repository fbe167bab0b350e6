package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
    @TempDir
    Path root;

    @Test
    void growsToFiveVotersAndSurvivesTwoDeathsUnderLoad() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            Membership membership = cluster.node("n3").membership();
            try (Load _ = new Load(cluster, cluster.ids())) {
                for (String id : List.of("n4", "n5", "n6")) {
                    cluster.start(id);
                    membership.add(cluster.member(id));
                }
                cluster.awaitReady();
            }
            try (Load load = new Load(cluster, List.of("n3", "n4", "n5", "n6"))) {
                membership.promote("n4");
                membership.promote("n5");
                membership.moveLeader("n4");
                load.awaitMore();
                membership.moveLeader("n1");
                cluster.crash("n1", "n2");
            }
            Roster roster = cluster.node("n6").status().roster();
            assertThat(roster.voters()).map(Member::id).containsExactly("n1", "n2", "n3", "n4", "n5");
            assertThat(roster.nonVoters()).map(Member::id).containsExactly("n6");
            cluster.assertReplicasAgree();
        }
    }

    @Test
    void replacesADeadNodeAndRemovesTheLeaderUnderLoad() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            Membership membership = cluster.node("n3").membership();
            try (Load _ = new Load(cluster, List.of("n3"))) {
                cluster.crash("n1");
                cluster.start("n4");
                membership.replace("n1", cluster.member("n4"));
                membership.moveLeader("n2");
                membership.remove("n2");
                cluster.stop("n2");
            }
            assertThat(cluster.node("n4").status().roster().all())
                    .map(Member::id)
                    .containsExactly("n3", "n4");
            cluster.crash("n3", "n4");
            TestCluster.delete(cluster.directory("n4"));
            cluster.start("n3");
            cluster.start("n4");
            cluster.assertReplicasAgree();
        }
    }

    @Test
    void aNodeThatStartedAsANonVoterStandsForElectionOncePromoted() {
        try (TestCluster cluster = new TestCluster(root, 2).startAll()) {
            Membership membership = cluster.node("n1").membership();
            cluster.start("n3");
            membership.add(cluster.member("n3"));
            cluster.awaitReady().stop("n3");
            cluster.start("n3");
            membership.moveLeader("n1");
            membership.promote("n3");
            cluster.isolate("n2");
            cluster.write("n3", "only on n1 and n3");
            cluster.crash("n1");
            cluster.heal();
            assertThat(cluster.has("n2", "only on n1 and n3")).isTrue();
        }
    }

    @Test
    void refusesChangesThatMakeNoSenseOrWouldCostTheMajority() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            Membership membership = cluster.node("n1").membership();
            cluster.crash("n3");
            cluster.write("n1", "row");
            Member n2 = cluster.member("n2");
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> membership.remove("n2"))
                    .withMessageContaining("only 1 are up");
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> membership.moveLeader("n3"))
                    .withMessageContaining("down");
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> membership.promote("n9"))
                    .withMessageContaining("no member n9");
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> membership.add(new Member("n9", n2.host(), n2.httpPort(), n2.raftPort())))
                    .withMessageContaining("address is used twice");
            assertThat(cluster.node("n1").status().roster().all()).isEqualTo(cluster.founders);
        }
    }

    @Test
    void aPlannedStopLeavesALeaderBehind() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            String leader = cluster.leader();
            RaftLedger stopping = cluster.node(leader);
            long term = stopping.status().term();
            cluster.stop(leader);
            assertThat(stopping.status().term()).isGreaterThan(term);
            await().until(() -> !cluster.leader().equals(leader));
        }
    }
}
