package io.waybill.harness.operations;

import static io.waybill.harness.operations.Operator.waybill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.cli.NodeClient;
import io.waybill.harness.demo.Traffic;
import io.waybill.protocol.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The runbooks in docs/operating/, step by step, while stock clients write. */
class RunbookTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    private LocalCluster cluster;
    private Operator operator;

    @BeforeEach
    void start() {
        cluster = LocalCluster.in(dir).brief().start();
        operator = new Operator(cluster.uris().getFirst());
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aRollingRestartAndANodesDeathFailNoCommitBehindHaProxy() throws Exception {
        try (HaProxy proxy = new HaProxy(cluster.ports().spare(0), cluster.uris(), dir);
                Traffic traffic = new Traffic(proxy.uri(), dir)) {
            for (LocalService node : cluster.nodes()) {
                node.restart();
                await("the runbook's wait for cluster status")
                        .atMost(Duration.ofMinutes(2))
                        .untilAsserted(() -> new Operator(proxy.uri())
                                .run("cluster", "status")
                                .output());
                traffic.awaitCommits();
            }
            cluster.leader().kill();
            traffic.awaitCommits();
            traffic.assertFlawlessAt(proxy.uri());
        }
    }

    @Test
    void replacingADeadNodeAndGrowingTheClusterFailNoCommit() throws Exception {
        try (Traffic traffic = new Traffic(operator.node(), dir)) {
            cluster.node("n3").wipe();
            assertThat(operator.run("cluster", "status").error()).contains("Not every node is ready");

            LocalService n4 = cluster.startOutsider();
            operator.run("member", "replace", "n3", cluster.member(n4)).output();
            n4.awaitReady();
            LocalService n5 = cluster.startOutsider();
            operator.run("member", "add", cluster.member(n5)).output();
            n5.awaitReady();
            assertThat(voters()).containsExactlyInAnyOrder("n1", "n2", "n4");

            operator.run("member", "promote", "n5").output();
            operator.run("cluster", "move-leader", "n4").output();
            assertThat(cluster.leader()).isEqualTo(n4);
            operator.run("member", "remove", "n2").output();
            cluster.node("n2").stop();
            assertThat(voters()).containsExactlyInAnyOrder("n1", "n4", "n5");

            assertThat(operator.json("cluster", "hash").findValuesAsText("id")).hasSize(3);
            traffic.awaitCommits();
            traffic.assertFlawlessAt(n5.uri());
        }
    }

    @Test
    void aBackupRestoresToANewCluster() throws Exception {
        try (Traffic traffic = new Traffic(operator.node(), dir)) {
            Path underLoad = save("under-load");
            assertThat(waybill("backup", "verify", underLoad).output()).contains("log position", "hash");
            damage(underLoad);
            assertThat(waybill("backup", "verify", underLoad).error()).contains("is not a sound backup");
            traffic.assertFlawlessAt(operator.node());

            Path backup = save("nightly");
            UUID forgotten = Keys.mint(System.currentTimeMillis(), new Random());
            NodeClient client = new NodeClient(cluster.uris(), Duration.ofMinutes(1));
            client.post("/v1/namespaces", Map.of("namespace", List.of("later")));
            assertThat(waybill("backup", "restore", backup, "--config", dir.resolve("n1.properties"))
                            .error())
                    .contains("Cannot restore");

            cluster.nodes().forEach(LocalService::wipe);
            waybill("backup", "restore", backup, "--config", dir.resolve("n2.properties"))
                    .output();
            cluster.start();

            traffic.assertFlawlessAt(operator.node());
            assertThatThrownBy(() -> client.get("/v1/namespaces/later")).hasMessageContaining("later");
            assertThat(operator.json("key", forgotten).path("outcome").asText()).isEqualTo("expired");
            client.post("/v1/namespaces", Map.of("namespace", List.of("afterwards")));
            operator.run("cluster", "hash").output();
        }
    }

    private Path save(String name) {
        return Path.of(operator.json("backup", "save", name).path("directory").asText());
    }

    /** Replaces the largest file, since a backup's files may be hard links to the node's own. */
    private static void damage(Path backup) throws IOException {
        try (Stream<Path> files = Files.walk(backup)) {
            Path largest = files.filter(file -> file.toString().endsWith(".sst"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(largest);
            bytes[bytes.length / 3] ^= 1;
            Files.delete(largest);
            Files.write(largest, bytes);
        }
    }

    private List<String> voters() {
        return operator.json("member", "list")
                .valueStream()
                .filter(node -> node.path("voter").asBoolean())
                .map(node -> node.path("id").asText())
                .toList();
    }
}
