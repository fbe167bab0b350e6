package io.waybill.harness.protocol;

import static io.waybill.harness.protocol.SecureCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.waybill.cli.Ports;
import io.waybill.harness.operations.Operator;
import io.waybill.server.Node;
import io.waybill.server.NodeConfig;
import io.waybill.server.Seams;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleGrantsTest {
    private static final String TABLE = "/v1/namespaces/db/tables/open";

    @Test
    void aGrantOpensNeitherTableAfterASwap(@TempDir Path dir) throws Exception {
        try (SecureCluster cluster = new SecureCluster(dir, 1, Map.of());
                RESTCatalog admin = cluster.open(new RESTCatalog(), "credential", ADMIN)) {
            Rest reader = cluster.withToken(cluster.token(grantRead(cluster, admin)), 0);
            admin.createTable(TableIdentifier.of("db", "secret"), Commit.SCHEMA);
            assertThat(reader.get(TABLE).status()).isEqualTo(200);

            admin.renameTable(TableIdentifier.of("db", "open"), TableIdentifier.of("db", "moved"));
            admin.renameTable(TableIdentifier.of("db", "secret"), TableIdentifier.of("db", "open"));

            assertThat(reader.get(TABLE).status())
                    .as("a load of the table that took the name")
                    .isEqualTo(403);
            assertThat(reader.get("/v1/namespaces/db/tables/moved").status())
                    .as("a load of the table that left the name")
                    .isEqualTo(403);
        }
    }

    @Test
    void aRevocationOutlivesARestore(@TempDir Path dir) throws Exception {
        try (SecureCluster cluster = new SecureCluster(dir, 1, Map.of());
                RESTCatalog admin = cluster.open(new RESTCatalog(), "credential", ADMIN)) {
            String credential = grantRead(cluster, admin);
            String saved = Operator.waybill(
                            "backup",
                            "save",
                            "nightly",
                            "--json",
                            "--uri=" + cluster.uri(0),
                            "--credential=" + ADMIN,
                            "--ca=" + cluster.authority())
                    .output();
            String backup = JsonUtil.parse(saved, json -> JsonUtil.getString("directory", json));
            setLevel(cluster, "none");
            assertThat(load(cluster, credential)).isEqualTo(403);

            restore(cluster, Path.of(backup));

            assertThat(load(cluster, credential)).as("a load after the restore").isEqualTo(403);
        }
    }

    /** Puts a node that starts from the backup in the place of the cluster's only one. */
    private static void restore(SecureCluster cluster, Path backup) throws Exception {
        cluster.nodes.getFirst().close();
        Map<String, String> settings = Map.of(
                "node.id", "n1",
                "members",
                        "n1=%s:%d"
                                .formatted(
                                        cluster.uri(0).getAuthority(),
                                        Ports.claimFree().raft(1)),
                "data.dir", cluster.dir.resolve("restored").toString(),
                "warehouse", cluster.dir.resolve("warehouse").toString(),
                "tls.authority", cluster.authority().toString(),
                "tls.certificate", cluster.dir.resolve("node.pem").toString(),
                "tls.key", cluster.dir.resolve("node.key").toString(),
                "auth.admin-secret", ADMIN.substring("admin:".length()));
        Path config = Files.write(
                cluster.dir.resolve("restored.properties"),
                settings.entrySet().stream()
                        .map(it -> it.getKey() + "=" + it.getValue())
                        .toList());
        Operator.waybill("backup", "restore", backup, "--config", config).output();
        cluster.nodes.set(0, Node.start(new NodeConfig(settings), Seams.NONE));
        await().atMost(Duration.ofMinutes(2))
                .ignoreExceptions()
                .until(() -> cluster.anonymous(0).get("/readyz").status() == 200);
    }

    /** Creates the table, and returns the credential of a principal that may read it. */
    private static String grantRead(SecureCluster cluster, RESTCatalog admin) {
        admin.createNamespace(Namespace.of("db"));
        admin.createTable(TableIdentifier.of("db", "open"), Commit.SCHEMA);
        String credential = cluster.withToken(cluster.token(ADMIN), 0)
                .post("/v1/admin/principals", "{\"name\": \"reader\"}")
                .json()
                .get("credential")
                .asText();
        setLevel(cluster, "read");
        return credential;
    }

    private static void setLevel(SecureCluster cluster, String level) {
        String grant = """
                {"principal": "reader", "level": "%s", "namespace": ["db"], "table": "open"}""".formatted(level);
        assertThat(cluster.withToken(cluster.token(ADMIN), 0)
                        .post("/v1/admin/grants", grant)
                        .status())
                .isEqualTo(204);
    }

    private static int load(SecureCluster cluster, String credential) {
        return cluster.withToken(cluster.token(credential), 0).get(TABLE).status();
    }
}
