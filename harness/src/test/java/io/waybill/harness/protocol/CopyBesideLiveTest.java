package io.waybill.harness.protocol;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.NodeClient;
import io.waybill.cli.Ports;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import io.waybill.server.Node;
import io.waybill.server.NodeConfig;
import io.waybill.server.Seams;
import io.waybill.storage.Storage;
import java.io.IOException;
import java.io.Reader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A staging cluster that is restored on a mapped bucket, while the cluster that it was copied from runs on. */
class CopyBesideLiveTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Ports ports = Ports.claimFree();
    private final URI copyUri = URI.create("http://127.0.0.1:" + ports.http(1));
    private final NodeClient copy = new NodeClient(List.of(copyUri), PATIENCE);

    @TempDir
    Path dir;

    private LocalCluster live;
    private Path backup;
    private String sales;

    @BeforeEach
    void start() {
        live = LocalCluster.in(dir.resolve("live"))
                .nodes(1)
                .brief()
                .config("warehouse", "s3://warehouse,s3://second")
                .start();
        sales = live.admin()
                .post("/v1/admin/warehouses", Map.of("name", "sales", "location", "s3://sales"))
                .get("prefix")
                .asText();
        backup = Path.of(live.admin()
                .post("/v1/admin/backups", Map.of("name", "copy"))
                .get("directory")
                .asText());
    }

    @AfterEach
    void stop() {
        live.close();
    }

    @Test
    void itLeavesATeamsStorageAloneUntilItAdoptsThatAndThenTheLiveClusterDoes() throws IOException {
        NodeConfig config = mapping("warehouse", "second");
        Node.restore(config, backup, Fencing.IF_STOPPED);
        try (Node _ = Node.start(config, Seams.NONE)) {
            copy.post("/v1/admin/takeover", Map.of());
            String key = Rest.newKey();

            assertThat(create(live.uris().getFirst(), key).status()).isEqualTo(200);
            assertThat(create(copyUri, key).text()).contains("\"code\":503", "--adopt");
            assertThat(List.of(holdsSales(live.admin()), holdsSales(copy))).containsExactly(true, false);

            copy.post("/v1/admin/warehouses/sales", Map.of("adopt", true));

            assertThat(create(live.uris().getFirst(), Rest.newKey()).text()).contains("\"code\":503", "--adopt");
            assertThat(create(copyUri, key).status()).isEqualTo(422);
            assertThat(create(copyUri, Rest.newKey()).status()).isEqualTo(200);
            assertThat(List.of(holdsSales(live.admin()), holdsSales(copy))).containsExactly(false, true);
            live.admin().post("/v1/namespaces", Map.of("namespace", List.of("first")));
        }
    }

    @Test
    void itClaimsNoLocationOfTheLiveClustersWithoutTheOperatorsWord() throws IOException {
        NodeConfig config = mapping("warehouse");
        for (Fencing fencing : List.of(Fencing.IF_STOPPED, Fencing.EVEN_IF_RUNNING)) {
            assertThatThrownBy(() -> Node.restore(config, backup, fencing))
                    .hasMessageContainingAll("s3://second", "--old-cluster-stopped");
        }

        Node.restore(config, backup, Fencing.NONE);
        try (Node _ = Node.start(config, Seams.NONE)) {
            copy.get("/v1/" + sales + "/namespaces");
            assertThatThrownBy(() -> copy.post("/v1/admin/takeover", Map.of("halt-running", true)))
                    .hasMessageContaining("--old-cluster-stopped");
        }

        live.admin().post("/v1/namespaces", Map.of("namespace", List.of("first")));

        live.nodes().getFirst().stop();
        Files.move(dir.resolve("copy"), dir.resolve("drill"));
        Node.restore(config, backup, Fencing.SAID_STOPPED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s3://second,s3://warehouse", "s3://second"})
    void aLocationThatIsNoLongerTheLiveClustersFirstDoesNotPassForItWhateverTheBackupSays(String locations)
            throws IOException {
        NodeConfig fromBefore = mapping("second");
        live.nodes().getFirst().stop();
        Files.writeString(dir.resolve("live/n1.properties"), "\nwarehouse=" + locations, APPEND);
        live.nodes().getFirst().start().awaitReady();
        Path later = Path.of(live.admin()
                .post("/v1/admin/backups", Map.of("name", "later"))
                .get("directory")
                .asText());
        try (FileIO storage = Storage.open(List.of("s3://warehouse"), live.storageProperties())) {
            await().atMost(PATIENCE)
                    .until(() -> Iterables.size(((SupportsPrefixOperations) storage)
                                    .listPrefix("s3://warehouse/_waybill/marks/homes/"))
                            == 2);
        }

        for (Path source : List.of(backup, later)) {
            assertThatThrownBy(() -> Node.restore(fromBefore, source, Fencing.IF_STOPPED))
                    .hasMessageContainingAll("is now s3://second", "--old-cluster-stopped");
        }
        Node.restore(fromBefore, backup, Fencing.NONE);
        try (Node _ = Node.start(fromBefore, Seams.NONE)) {
            assertThatThrownBy(() -> copy.post("/v1/admin/takeover", Map.of()))
                    .hasMessageContainingAll("is now s3://second", "--old-cluster-stopped");
        }
        live.admin().post("/v1/namespaces", Map.of("namespace", List.of("first")));
    }

    private NodeConfig mapping(String... buckets) throws IOException {
        Properties ofLive = new Properties();
        try (Reader in = Files.newBufferedReader(dir.resolve("live/n1.properties"))) {
            ofLive.load(in);
        }
        Map<String, String> settings = new HashMap<>(Maps.fromProperties(ofLive));
        settings.putAll(Map.of(
                "members", "n1=127.0.0.1:%d:%d".formatted(ports.http(1), ports.raft(1)),
                "data.dir", dir.resolve("copy").toString(),
                "archive.location", "off"));
        for (String bucket : buckets) {
            settings.put("storage.s3.access-points." + bucket, bucket + "-staging");
        }
        return new NodeConfig(settings);
    }

    private Rest.Answer create(URI node, String key) {
        return Rest.at(node).keyed(key).post("/v1/" + sales + "/namespaces", "{\"namespace\": [\"db\"]}");
    }

    private static boolean holdsSales(NodeClient cluster) {
        return cluster.get("/v1/admin/warehouses").at("/warehouses/1/held").asBoolean();
    }
}
