package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static io.waybill.ledger.raft.TestCluster.copy;
import static io.waybill.ledger.raft.TestCluster.insert;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unless every voter vouched for it, whatever is acknowledged or read is in the marks of a majority. */
class ShortRollbackTest {
    @TempDir
    Path root;

    private volatile boolean pledging;

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2"})
    void aDiskThatGoesBackToJustBeforeACommitIsFoundOut(String forgetful) throws IOException {
        String other = forgetful.equals("n1") ? "n2" : "n1";
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.crash("n3", forgetful);
            copy(cluster.directory(forgetful), root.resolve("old"));
            cluster.marks.beforeWrite = _ -> checkState(pledging);
            cluster.start(forgetful);
            cluster.start("n3");
            cluster.awaitReady().node("n1").membership().moveLeader("n1");
            cluster.crash("n3");
            cluster.marks.down = true;
            pledging = true;

            // No mark is written in the background, so the commit has none unless it waits for its own.
            CompletableFuture<Verdict> verdict = cluster.node("n1").propose(insert("acknowledged", bytes("")));
            verdict.copy().completeOnTimeout(null, 2, SECONDS).join();
            cluster.marks.down = verdict.isDone();
            assertThat(verdict.join()).isEqualTo(new Verdict.Applied());
            cluster.crash("n1", "n2");
            cluster.marks.down = false;
            DiskFaults.rollBack(cluster.directory(forgetful), root.resolve("old"));

            RaftLedger node = cluster.start(forgetful);
            cluster.start("n3");
            await().untilAsserted(() -> assertThat(node.status().problem()).endsWith("with [" + other + "]"));
            cluster.start(other);
            assertThat(cluster.ids()).allMatch(id -> cluster.has(id, "acknowledged"));
        }
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, true"})
    void votersThatAllGoBackToJustBeforeACommitDoNotServe(int voters, boolean markEveryCommit) throws IOException {
        try (TestCluster cluster = new TestCluster(root, voters)
                .markingEveryCommit(markEveryCommit)
                .startAll()) {
            List<String> ids = cluster.ids();
            cluster.close();
            for (String id : ids) {
                copy(cluster.directory(id), root.resolve("old-" + id));
            }
            // No mark is written in the background, so the commit has none unless it waits for its own.
            cluster.marks.beforeWrite = name -> checkState(name.startsWith("pledges/") && pledging);
            cluster.startAll();
            CompletableFuture<Verdict> verdict = cluster.node("n1").propose(insert("acknowledged", bytes("")));
            verdict.copy().completeOnTimeout(null, 2, SECONDS).join();
            pledging = !verdict.isDone();
            assertThat(verdict.join()).isEqualTo(new Verdict.Applied());
            cluster.close();

            for (String id : ids) {
                DiskFaults.rollBack(cluster.directory(id), root.resolve("old-" + id));
                cluster.start(id);
            }

            await().until(() -> problems(cluster).anyMatch(text -> text.matches("null|No voter's disk has.*")));
            await().during(Duration.ofSeconds(2)).until(() -> problems(cluster).noneMatch("null"::equals));
        }
    }

    private static Stream<String> problems(TestCluster cluster) {
        return cluster.ids().stream()
                .map(id -> String.valueOf(cluster.node(id).status().problem()));
    }
}
