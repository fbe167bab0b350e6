package io.waybill.harness.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.waybill.cli.NodeClient;
import io.waybill.cli.Ports;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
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

/** A node's first start in a new cluster, after a restore, and with another archive. */
class FirstStartsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Ports ports = Ports.claimFree();
    private final NodeClient client =
            new NodeClient(List.of(URI.create("http://127.0.0.1:" + ports.http(1))), PATIENCE);

    @TempDir
    Path dir;

    @Test
    void aNewClustersFirstChangeHasItsEvent() {
        try (Node _ = Node.start(config("data", "archive"), Seams.NONE)) {
            create("db");

            assertThat(client.get("/v1/events?since-ms=0").findValuesAsText("operation"))
                    .containsExactly("create-namespace");
        }
    }

    @Test
    void aRestoredClusterWaitsForTheArchivesVolume() throws IOException {
        runUntilItArchivesIn("archive");
        Node.salvage(config("data", "archive"), dir.resolve("backup"));
        Path archive = dir.resolve("archive");
        Files.move(archive, dir.resolve("volume"));
        Files.createDirectory(archive);
        Node.restore(config("new-disk", "archive"), dir.resolve("backup"), Fencing.IF_STOPPED);

        try (Node _ = Node.start(config("new-disk", "archive"), Seams.NONE)) {
            await().during(Duration.ofSeconds(5))
                    .atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(archive).isEmptyDirectory());

            Files.move(dir.resolve("volume/_waybill"), archive.resolve("_waybill"));

            awaitClustersIn("archive", 2);
        }
    }

    @Test
    void aRestoreClaimsNoEpochOnAnEmptyMountPoint() throws IOException {
        runUntilItArchivesIn("archive");
        Node.salvage(config("data", "archive"), dir.resolve("backup"));
        Path warehouse = dir.resolve("lake");
        Files.move(warehouse, dir.resolve("volume"));
        Files.createDirectory(warehouse);

        assertThatThrownBy(() -> Node.restore(config("new-disk", "archive"), dir.resolve("backup"), Fencing.IF_STOPPED))
                .hasMessageContaining("Mount its volume");

        assertThat(warehouse).isEmptyDirectory();
    }

    @Test
    void aClusterMovesItsArchiveToAnEmptyDirectoryUnasked() {
        runUntilItArchivesIn("archive");
        runUntilItArchivesIn("elsewhere");
    }

    private void runUntilItArchivesIn(String archive) {
        try (Node _ = Node.start(config("data", archive), Seams.NONE)) {
            create(archive);
            await().atMost(PATIENCE)
                    .ignoreExceptions()
                    .untilAsserted(
                            () -> assertThat(dir.resolve(archive)).isDirectoryRecursivelyContaining("glob:**/claims"));
        }
    }

    private void awaitClustersIn(String archive, int count) {
        Path clusters = dir.resolve(archive).resolve("_waybill/archive/clusters");
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(clusters.toFile().list()).hasSize(count));
    }

    private void create(String namespace) {
        client.post("/v1/namespaces", Map.of("namespace", List.of(namespace)));
    }

    private NodeConfig config(String data, String archive) {
        return new NodeConfig(Map.of(
                "node.id", "n1",
                "members", "n1=127.0.0.1:%d:%d".formatted(ports.http(1), ports.raft(1)),
                "data.dir", dir.resolve(data).toString(),
                "warehouse", dir.resolve("lake").toString(),
                "archive.location", dir.resolve(archive).toString()));
    }
}
