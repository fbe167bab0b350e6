package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static io.waybill.ledger.raft.TestCluster.copy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.ledger.UnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a cluster does while storage is down, whether it runs on or starts. */
class StorageOutageTest {
    @TempDir
    Path root;

    @Test
    void allVotersReadAndElectAndKeepTimeWithoutStorage() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.write("n2", "before");
            cluster.ids().forEach(id -> cluster.has(id, "before")); // so that each knows it to be committed
            cluster.marks.down = true;
            String next = cluster.others(cluster.leader()).getFirst();

            cluster.node(next).membership().moveLeader(next);

            assertThat(cluster.ids()).allMatch(id -> cluster.has(id, "before"));
            long time = cluster.node(next).now();
            await().until(() -> cluster.node(next).now() > time + 3000);
        }
    }

    /** It would skip the reserved terms and so unseat the leader, and nobody can be elected beyond those. */
    @Test
    void aRestartedVoterThatHearsTooFewOthersDoesNotStopReadsWhileStorageRefusesWrites() {
        try (TestCluster cluster = new TestCluster(root, 3)) {
            cluster.tuning = config -> config.electionTimeout(Duration.ofSeconds(3));
            cluster.startAll().write("n1", "before");
            cluster.ids().forEach(id -> cluster.has(id, "before"));
            List<String> followers = cluster.others(cluster.leader());
            cluster.stop(followers.getFirst());
            AtomicBoolean askedForTerms = new AtomicBoolean();
            cluster.marks.beforeWrite = name -> {
                askedForTerms.compareAndSet(false, name.startsWith("terms/"));
                throw new IllegalStateException("The bucket is read-only");
            };

            cluster.block(followers.getFirst(), cluster.leader()); // which would ask the third voter for it
            cluster.start(followers.getFirst());
            await().untilTrue(askedForTerms);
            cluster.heal();

            assertThat(cluster.awaitReady().ids()).allMatch(id -> cluster.has(id, "before"));
        }
    }

    @Test
    void aSoleVoterDoesNotServeUntilItHasReadItsMark() {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            cluster.write("n1", "acknowledged");
            cluster.crash("n1");
            cluster.marks.down = true;

            RaftLedger node = cluster.start("n1");
            await().during(Duration.ofSeconds(9)).until(() -> !node.status().ready());

            cluster.marks.down = false;
            assertThat(cluster.has("n1", "acknowledged")).isTrue();
        }
    }

    @Test
    void votersThatAllGoBackAndStartWithoutStorageDoNotServe() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            List<String> ids = cluster.ids();
            cluster.close();
            for (String id : ids) {
                copy(cluster.directory(id), root.resolve("old-" + id));
            }
            cluster.startAll().write("n1", "acknowledged");
            cluster.close();

            cluster.marks.down = true;
            for (String id : ids) {
                DiskFaults.rollBack(cluster.directory(id), root.resolve("old-" + id));
                cluster.start(id);
            }

            assertThatThrownBy(() -> cluster.time.hurry(cluster.node("n1").sync()))
                    .hasCauseInstanceOf(UnavailableException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void votersThatAllStartWithoutStorageCommitNoWaitingCommand(boolean markEveryCommit) {
        try (TestCluster cluster =
                new TestCluster(root, 3).markingEveryCommit(markEveryCommit).startAll()) {
            cluster.write("n1", "before");
            cluster.marks.down = true;
            if (!markEveryCommit) {
                cluster.outlastVouching();
            }
            cluster.proposeInVain(cluster.leader(), "waiting");
            cluster.close();
            cluster.founders.forEach(node -> cluster.start(node.id()));

            cluster.time.hurry(cluster.node("n1").sync().exceptionally(_ -> null));
            assertThat(cluster.node("n1").rows().get(bytes("waiting"))).isNull();
        }
    }
}
