package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static io.waybill.ledger.raft.TestCluster.insert;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Verdict;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Unless every voter vouches, no command is committed until storage has the marks of a majority. Nor is any change of voters. */
class WaitForMarksTest {
    @TempDir
    Path root;

    private volatile boolean pledging;

    @ParameterizedTest
    @CsvSource({"2, false", "2, true", "3, true"})
    void nothingIsShownUntilStorageHasTheMarks(int up, boolean markEveryCommit) {
        try (TestCluster cluster =
                new TestCluster(root, 3).markingEveryCommit(markEveryCommit).startAll()) {
            cluster.node("n1").membership().moveLeader("n1");
            cluster.write("n2", "before");
            if (up < 3) {
                cluster.crash("n3");
            }
            cluster.marks.down = true;

            CompletableFuture<Verdict> verdict = cluster.node("n1").propose(insert("during", bytes("")));
            await().during(Duration.ofSeconds(3))
                    .until(() -> !verdict.isDone() && cluster.node("n2").rows().get(bytes("during")) == null);

            cluster.marks.down = false;
            assertThat(verdict.join()).isEqualTo(new Verdict.Applied());
            assertThat(cluster.ids()).allMatch(id -> cluster.has(id, "during"));
        }
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "3, true"})
    void aLaterTermCommitsNoWaitingCommandWithoutMarks(int voters, boolean markEveryCommit) {
        try (TestCluster cluster = new TestCluster(root, voters)
                .markingEveryCommit(markEveryCommit)
                .startAll()) {
            cluster.write("n1", "before");
            String leader = cluster.leader();
            cluster.marks.beforeWrite = _ -> checkState(pledging);
            if (voters > 1 && !markEveryCommit) {
                cluster.outlastVouching();
            }
            cluster.proposeInVain(leader, "waiting");
            cluster.crash(leader);
            cluster.start(leader);

            await().during(Duration.ofSeconds(8))
                    .until(() -> cluster.ids().stream()
                            .allMatch(id -> cluster.node(id).rows().get(bytes("waiting")) == null));

            pledging = true;
            assertThat(cluster.has(leader, "before")).isTrue();
        }
    }

    /** Or a disk that goes back to before it would commit with the former voters. */
    @Test
    void aChangeOfVotersWaitsForTheMarksOfTheFormerOnesInALaterTermToo() {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            cluster.start("n2");
            cluster.node("n1").membership().add(cluster.member("n2"));
            cluster.awaitReady().write("n2", "before");
            cluster.marks.beforeWrite = name -> checkState(pledging || !name.matches("pledges/.*/n1.*"));

            CompletableFuture<Void> promotion = CompletableFuture.runAsync(
                    () -> cluster.node("n1").membership().promote("n2"), Thread::startVirtualThread);

            await().until(() -> cluster.node("n1").status().roster().voters().size() == 2);
            await().during(Duration.ofSeconds(3))
                    .until(() -> !promotion.isDone() || promotion.isCompletedExceptionally());
            cluster.crash("n1");
            cluster.start("n1");
            await().during(Duration.ofSeconds(8))
                    .until(() -> !cluster.node("n1").status().ready());
            pledging = true;
            cluster.awaitReady().write("n2", "after");
        }
    }
}
