package io.waybill.harness.operations;

import static io.waybill.harness.operations.Operator.waybill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.waybill.cli.NodeClient;
import io.waybill.cli.Ports;
import io.waybill.server.Node;
import io.waybill.server.NodeConfig;
import io.waybill.server.Seams;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator is told who restores beside a copy of the warehouse under another name. */
class RestoreElsewhereTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Ports ports = Ports.claimFree();
    private final URI uri = URI.create("http://127.0.0.1:" + ports.http(1));
    private final NodeClient client = new NodeClient(List.of(uri), PATIENCE);

    @TempDir
    Path dir;

    @Test
    void theRestoreTheStatusAndHealthTellOfTheTablesThatAreRefused() throws IOException {
        NodeConfig old = NodeConfig.load(settings("east"), Map.of());
        try (Node _ = Node.start(old, Seams.NONE)) {
            client.post("/v1/namespaces", Map.of("namespace", List.of("db")));
            Map<String, Object> schema = Map.of("type", "struct", "fields", List.of());
            client.post("/v1/namespaces/db/tables", Map.of("name", "t", "schema", schema));
        }
        Node.salvage(old, dir.resolve("backup"));
        Files.move(dir.resolve("east"), dir.resolve("west"));
        Path settings = settings("west");

        Operator.Result restore = waybill("backup", "restore", dir.resolve("backup"), "--drill", "--config", settings);

        assertThat(restore.output()).contains("Restored");
        assertThat(restore.err()).contains("outside the warehouse", "refused: 1", "db.t");
        try (Node _ = Node.start(NodeConfig.load(settings, Map.of()), Seams.NONE)) {
            Operator operator = new Operator(uri);
            assertThatThrownBy(() -> client.get("/v1/namespaces/db/tables/t"))
                    .hasMessageContaining("outside the warehouse");
            assertThat(operator.run("table", "health", "--finding", "outside-warehouse")
                            .output())
                    .contains("db.t");
            await().atMost(PATIENCE)
                    .untilAsserted(
                            () -> assertThat(operator.run("cluster", "status").err())
                                    .contains("outside the warehouse", ": 1."));
        }
    }

    private Path settings(String region) throws IOException {
        return Files.writeString(dir.resolve(region + ".properties"), """
                node.id=n1
                members=n1=127.0.0.1:%d:%d
                data.dir=%s
                warehouse=%s
                archive.location=off
                """.formatted(
                        ports.http(1), ports.raft(1), dir.resolve(region + "-disk"), dir.resolve(region)));
    }
}
