package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.insert;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Verdict;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No election helps when proposals wait for storage or for every disk. */
class SlowIsNotCutTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void proposalsThatStayUndecidedCauseNoElection(boolean forStorage, @TempDir Path root) {
        CompletableFuture<Void> mended = new CompletableFuture<>();
        try (TestCluster cluster = new TestCluster(root, 3)) {
            cluster.tuning = config -> config.electionTimeout(TIMEOUT);
            long term = cluster.node(cluster.startAll().leader()).status().term();
            if (forStorage) {
                cluster.marks.beforeWrite = _ -> mended.join();
            } else {
                cluster.ids().forEach(id -> cluster.node(id).logSyncs().afterEach(mended::join));
            }
            List<CompletableFuture<Verdict>> verdicts = cluster.ids().stream()
                    .map(id -> cluster.node(id).propose(insert(id, new byte[100_000])))
                    .toList();

            try {
                await().during(TIMEOUT.multipliedBy(5))
                        .until(() -> verdicts.stream().noneMatch(CompletableFuture::isDone));
            } finally {
                mended.complete(null);
            }

            assertThat(verdicts).extracting(CompletableFuture::join).containsOnly(new Verdict.Applied());
            assertThat(cluster.ids()).allMatch(id -> cluster.node(id).status().term() == term);
        }
    }
}
