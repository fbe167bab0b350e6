package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static io.waybill.ledger.raft.TestCluster.insert;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Verdict;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A long election timeout stands for two leaders that are paused, and so do not step down. See journal/bugs/forgotten-vote.md. */
class ForgottenVoteTest extends ForgetfulDisks {
    @Test
    @ExpectedToFail(
            value = "No mark shows a vote, so the disk passes for intact",
            withExceptions = AssertionError.class)
    void aDiskThatGoesBackToJustBeforeAVoteDoesNotHelpTheFormerLeaderToCommit() throws IOException {
        cluster = new TestCluster(root, 3);
        cluster.tuning = config -> config.electionTimeout(Duration.ofSeconds(60));
        cluster.startAll().node("n1").membership().moveLeader("n1");
        cluster.ids().forEach(id -> cluster.node(id).sync().join());
        cluster.marks.beforeWrite = name -> checkState(!name.contains("/n3"));
        cluster.isolate("n1");
        DiskFaults.snapshot(cluster.directory("n3"), root.resolve("old"));
        await().until(() -> {
            cluster.others("n1")
                    .forEach(id -> Connection.engineOf(cluster.node(id)).giveUpOnLeader());
            return cluster.others("n1").stream()
                    .anyMatch(id -> Connection.engineOf(cluster.node(id)).node().isLeader());
        });

        cluster.crash("n3");
        DiskFaults.rollBack(cluster.directory("n3"), root.resolve("old"));
        cluster.marks.beforeWrite = _ -> {};
        cluster.isolate("n2");
        cluster.unblock("n1", "n3");
        cluster.start("n3");

        Verdict verdict = cluster.node("n1")
                .propose(insert("acknowledged", bytes("")))
                .exceptionally(_ -> null)
                .completeOnTimeout(null, 20, SECONDS)
                .join();
        assertThat(verdict).isNull();
    }
}
