package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static io.waybill.ledger.raft.TestCluster.insert;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.engine.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Disks that go back to just before a vote, and so still reach all their marks. See journal/bugs/forgotten-vote.md. */
class ForgottenVoteTest extends ForgetfulDisks {
    /** A long election timeout stands for two leaders that are paused, and so do not step down. */
    @Test
    void aDiskThatGoesBackToJustBeforeAVoteDoesNotHelpTheFormerLeaderToCommitInItsTerm() throws IOException {
        startWithN1LeadingAndNoTimeouts();
        cluster.marks.beforeWrite = name -> checkState(!name.contains("/n3"));
        cluster.isolate("n1");
        DiskFaults.snapshot(cluster.directory("n3"), root.resolve("old"));
        electWithoutN1();
        long forgotten = engine("n3").term();

        cluster.crash("n3");
        DiskFaults.rollBack(cluster.directory("n3"), root.resolve("old"));
        cluster.marks.beforeWrite = _ -> {};
        cluster.isolate("n2");
        cluster.unblock("n1", "n3");
        cluster.start("n3");

        CompletableFuture<Verdict> verdict = cluster.node("n1").propose(insert("acknowledged", bytes("")));
        await().until(() -> {
            if (!engine("n1").node().isLeader()) {
                engine("n1").giveUpOnLeader();
            }
            return verdict.isDone();
        });
        assertThat(verdict).isCompletedWithValue(new Verdict.Applied());
        assertThat(engine("n1").term()).isGreaterThan(forgotten);
        cluster.heal();
        assertThat(cluster.ids()).allMatch(id -> cluster.has(id, "acknowledged"));
        assertThat(cluster.halts).isEmpty();
    }

    @Test
    void twoDisksThatForgetAnElectionDuringAStorageOutageDoNotUseItsTermAgain() throws IOException {
        startWithN1LeadingAndNoTimeouts();
        List<String> forgetful = List.of("n1", "n3");
        cluster.marks.down = true;
        for (String id : forgetful) {
            DiskFaults.snapshot(cluster.directory(id), root.resolve("old-" + id));
        }
        cluster.node("n2").membership().moveLeader("n2");
        long forgotten = engine("n2").term();

        cluster.close();
        cluster.marks.down = false;
        cluster.tuning = config -> config;
        for (String id : forgetful) {
            DiskFaults.rollBack(cluster.directory(id), root.resolve("old-" + id));
            cluster.start(id);
        }

        cluster.write("n1", "acknowledged");
        assertThat(engine("n1").term()).isGreaterThan(forgotten);
    }

    @Test
    void anEmptiedDiskAlsoAsksTheVoterThatADeposedLeaderHasBegunToRemove() throws IOException {
        startWithN1LeadingAndNoTimeouts();
        cluster.isolate("n1");
        engine("n1").node().removePeer(Peers.peer(cluster.member("n2")), _ -> {});
        electAmong(List.of("n2", "n3"));
        cluster.write("n2", "acknowledged");

        cluster.crash("n3");
        TestCluster.delete(cluster.directory("n3"));
        cluster.isolate("n2");
        cluster.unblock("n1", "n3");
        RaftLedger emptied = cluster.start("n3");

        await().until(() -> Connection.guardOf(emptied).mayFollow()
                || String.valueOf(emptied.status().problem()).endsWith("logs with [n2]"));
        assertThat(Connection.guardOf(emptied).mayFollow()).isFalse();
        cluster.heal();
        await().until(() -> {
            cluster.ids().stream()
                    .filter(id -> !engine(id).node().isLeader())
                    .forEach(id -> engine(id).giveUpOnLeader());
            return emptied.rows().get(bytes("acknowledged")) != null;
        });
        assertThat(cluster.halts).isEmpty();
    }

    @Test
    void aVoterThatRestartsBesideTheOthersCausesNoElectionThoughItIsCutOffAtFirst() {
        startWithN1LeadingAndNoTimeouts();
        long term = engine("n1").term();
        cluster.crash("n3");
        cluster.isolate("n3");
        cluster.start("n3");
        await().during(Duration.ofSeconds(2))
                .until(() ->
                        String.valueOf(cluster.node("n3").status().problem()).contains("forgotten a vote"));

        cluster.heal();
        cluster.write("n3", "later");

        assertThat(cluster.ids()).allMatch(id -> engine(id).term() == term);
    }

    @Test
    void nobodyIsElectedInATermUntilStorageHasReservedIt() {
        cluster = new TestCluster(root, 3).startAll();
        for (int block = 1; block <= 2; block++) {
            cluster.close();
            AtomicInteger refused = refuseReservations();
            cluster.start("n1");
            cluster.start("n2");
            await().until(() -> refused.get() > 10);
            assertThat(cluster.ids()).allMatch(id -> cluster.node(id).status().term() == 0);

            cluster.marks.beforeWrite = _ -> {};
            cluster.awaitReady();
            assertThat(engine("n1").term() / RaftStatus.BLOCK_OF_TERMS).isEqualTo(block);
        }
    }

    @Test
    void votersWhoseTermsHaveRunOutElectNobodyUntilStorageHasReservedMore() {
        cluster = new TestCluster(root, 3).startAll();
        AtomicInteger refused = refuseReservations();
        await().until(() -> {
            cluster.ids().forEach(id -> engine(id).spendVote(RaftStatus.BLOCK_OF_TERMS));
            return cluster.ids().stream().allMatch(id -> engine(id).term() >= RaftStatus.BLOCK_OF_TERMS);
        });

        await().until(() -> refused.get() > 10);
        await().during(Duration.ofSeconds(3))
                .until(() -> cluster.ids().stream().allMatch(id -> engine(id).term() == RaftStatus.BLOCK_OF_TERMS));

        cluster.marks.beforeWrite = _ -> {};
        cluster.write("n1", "later");
    }

    private AtomicInteger refuseReservations() {
        AtomicInteger refused = new AtomicInteger();
        cluster.marks.beforeWrite = name -> checkState(!name.startsWith("terms/") || refused.incrementAndGet() < 0);
        return refused;
    }

    private void startWithN1LeadingAndNoTimeouts() {
        cluster = new TestCluster(root, 3);
        cluster.tuning = config -> config.electionTimeout(Duration.ofSeconds(60));
        cluster.founders.forEach(founder -> cluster.start(founder.id()));
        electAmong(cluster.ids());
        cluster.node("n1").membership().moveLeader("n1");
        cluster.ids().forEach(id -> cluster.node(id).sync().join());
    }

    /** A rival can depose a winner before its term has begun, and no timeout then starts another election. */
    private void electAmong(List<String> ids) {
        await().until(() -> {
            Optional<String> leader =
                    ids.stream().filter(id -> engine(id).node().isLeader()).findAny();
            if (leader.isEmpty()) {
                ids.forEach(id -> engine(id).giveUpOnLeader());
                return false;
            }
            return ids.stream()
                    .map(id -> cluster.node(id).status())
                    .allMatch(status -> status.ready() && leader.get().equals(status.leader()));
        });
    }

    private void electWithoutN1() {
        await().until(() -> {
            cluster.others("n1").forEach(id -> engine(id).giveUpOnLeader());
            return cluster.others("n1").stream()
                    .anyMatch(id -> engine(id).node().isLeader());
        });
    }

    private Engine engine(String id) {
        return Connection.engineOf(cluster.node(id));
    }
}
