package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.InvalidProtocolBufferException;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.net.Frame;
import io.waybill.ledger.raft.net.Topic;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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
    void aVoterHelpsToElectOneWhosePromotionItMissed() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.crash("n1");
            cluster.start("n4");
            cluster.node("n2").membership().replace("n3", cluster.member("n4"));
            cluster.write("n4", "acknowledged");
            cluster.crash("n2", "n3", "n4");
            cluster.start("n1");
            cluster.start("n4");

            assertThat(cluster.has("n1", "acknowledged")).isTrue();
        }
    }

    /** Only n1 has the entry that ends its removal. It may not stand, and without n4 the others need its vote. */
    @Test
    void aLeaderWhoseRemovalWasCutShortVotesForAShorterLog() {
        try (TestCluster cluster = new TestCluster(root, 4).startAll()) {
            cluster.crash("n4");
            RaftLedger leaving = cluster.node("n1");
            await().ignoreExceptions().untilAsserted(() -> leaving.membership().moveLeader("n1"));
            cluster.write("n1", "acknowledged");
            CompletableFuture<Void> cutShort = new CompletableFuture<>();
            for (String id : List.of("n2", "n3")) {
                Connection.between(leaving, id, Topic.Lane.LOG)
                        .forEach(connection -> connection.loseRequestsFrom(frame -> {
                            boolean last = endsARemoval(frame);
                            if (last) {
                                cluster.isolate("n1");
                                cutShort.complete(null);
                            }
                            return last;
                        }));
            }
            CompletableFuture<Void> removal =
                    CompletableFuture.runAsync(() -> leaving.membership().remove("n1"), Engine.THREADS);
            await().until(() -> cutShort.isDone() || removal.isDone());
            cluster.crash("n1");
            cluster.heal();
            cluster.start("n1");

            assertThat(cluster.has("n2", "acknowledged")).isTrue();
        }
    }

    @Test
    void aMoveOfTheLeaderOutlastsAnElectionThatItsHeirLoses() {
        try (TestCluster cluster = new TestCluster(root, 3)) {
            cluster.tuning = config -> config.electionTimeout(Duration.ofSeconds(2));
            RaftLedger leader = cluster.startAll().node(cluster.leader());
            String heir = cluster.others(leader.status().leader()).getFirst();
            long term = leader.status().term();
            Connection.between(leader, heir, Topic.Lane.CONTROL)
                    .forEach(link -> link.beforeHandOver(() -> cluster.isolate(heir)));

            var move = CompletableFuture.runAsync(() -> leader.membership().moveLeader(heir));
            await().until(() -> Connection.engineOf(cluster.node(heir)).term() > term);
            Connection.engineOf(leader).spendVote(term + 1);
            await().until(() -> leader.status().term() > term);
            cluster.time.stop(); // The heir may take any time to catch up.
            cluster.heal();

            assertThat(move).succeedsWithin(1, MINUTES);
            assertThat(cluster.leader()).isEqualTo(heir);
        }
    }

    @Test
    @Timeout(value = 2, unit = MINUTES, threadMode = SEPARATE_THREAD)
    void aPlannedStopLeavesALeaderBehind() {
        try (TestCluster cluster = new TestCluster(root, 3)) {
            // Only the handover may change the leader, however slow the machine is.
            cluster.tuning = config -> config.electionTimeout(Duration.ofSeconds(10));
            String leader = cluster.startAll().leader();
            RaftLedger stopping = cluster.node(leader);
            long term = stopping.status().term();
            cluster.time.stop();
            cluster.stop(leader);
            assertThat(stopping.status().term()).isGreaterThan(term);
            await().until(() -> !cluster.leader().equals(leader));
        }
    }

    private static boolean endsARemoval(Frame frame) {
        try {
            return AppendEntriesRequest.parseFrom(frame.body()).getEntriesList().stream()
                    .anyMatch(entry -> entry.getPeersCount() == 3 && entry.getOldPeersCount() == 0);
        } catch (InvalidProtocolBufferException _) {
            return false; // another kind of message
        }
    }

    /** Whichever entry a change of leader leaves as the last, the node is then a member. */
    @Test
    void aPromotionNeverPassesThroughARosterWithoutItsNode(@TempDir Path folder) {
        try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
            cluster.start("n2");
            cluster.node("n1").membership().add(cluster.member("n2"));
            Engine engine = Connection.engineOf(cluster.node("n1"));
            long added = engine.lastEntry().getIndex();
            cluster.node("n1").membership().promote("n2");
            cluster.write("n2", "needs both");

            assertThat(LongStream.rangeClosed(added, engine.lastEntry().getIndex())
                            .mapToObj(engine::entry)
                            .filter(entry -> entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION))
                    .isNotEmpty()
                    .allMatch(entry -> (entry.getPeers() + " " + entry.getLearners()).contains("n2@"));
        }
    }

    /** JRaft would let it follow and vote, but never stand, and so its longer log could block every election. */
    @Test
    void aNodeThatIsListedUnderAnotherSpellingOfItsAddressHaltsAndIsNotPromoted(@TempDir Path folder) {
        try (TestCluster cluster = new TestCluster(folder, 1)) {
            cluster.startAll().start("n2");
            Member own = cluster.member("n2");
            Member misspelled = new Member("n2", own.host(), TestCluster.freePort(), own.raftPort());
            cluster.node("n1").membership().add(misspelled);

            await().untilAsserted(() -> assertThat(cluster.halts.get("n2")).contains(misspelled.toString()));
            assertThat(cluster.node("n1").status().roster().voters()).hasSize(1);
        }
    }
}
