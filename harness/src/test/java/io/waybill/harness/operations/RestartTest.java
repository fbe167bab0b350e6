package io.waybill.harness.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartTest {
    @Test
    void aNodeRehearsesCommitsWhenItRestartsButNotWhenItIsNew(@TempDir Path dir) {
        try (LocalCluster cluster = LocalCluster.in(dir).nodes(1).brief().start()) {
            LocalService node = cluster.leader();
            node.kill();
            assertThat(node.process().log()).content().doesNotContain("Rehearsed");

            node.start().awaitReady();

            await().atMost(Duration.ofMinutes(3))
                    .untilAsserted(
                            () -> assertThat(node.process().log()).content().contains("Rehearsed 1000 commits"));
            assertThat(cluster.admin().get("/v1/namespaces").path("namespaces")).isEmpty();
        }
    }
}
