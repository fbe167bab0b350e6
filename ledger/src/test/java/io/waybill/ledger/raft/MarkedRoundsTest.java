package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.bytes;
import static io.waybill.ledger.raft.TestCluster.insert;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A round costs the cluster twenty wake-ups, so with slow storage there is one for each mark and no more. */
class MarkedRoundsTest {
    @TempDir
    Path root;

    @Test
    void aBusyLeaderAppendsUnderEightyRoundsASecond() {
        try (TestCluster cluster = new TestCluster(root, 3).startAll()) {
            cluster.marks.beforeWrite = _ -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(40));

            // The leader learns only by degrees how slow storage is.
            await().until(() -> roundsASecond(cluster) < 80);
        }
    }

    private static double roundsASecond(TestCluster cluster) {
        RaftLedger leader = cluster.node(cluster.leader());
        long before = leader.status().commitIndex();
        Stopwatch watch = Stopwatch.createStarted();
        List<CompletableFuture<?>> verdicts = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            verdicts.add(cluster.node("n" + (1 + i % 3))
                    .propose(insert(UUID.randomUUID().toString(), bytes(""))));
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
        verdicts.forEach(CompletableFuture::join);
        return (leader.status().commitIndex() - before)
                * 1000.0
                / watch.elapsed().toMillis();
    }
}
