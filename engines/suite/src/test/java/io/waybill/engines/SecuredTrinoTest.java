package io.waybill.engines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.waybill.cli.LocalCluster;
import io.waybill.cli.NodeClient;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Trino as a principal that may write to two namespaces, of which an admin gave one a location. */
class SecuredTrinoTest {
    private static final String SECRET = UUID.randomUUID().toString();

    @Test
    void createsTablesAndViewsAndAFailedQueryLeavesNone() throws IOException {
        try (LocalCluster cluster = securedCluster();
                Engine trino = trinoFor(cluster, "NONE")) {
            for (String namespace : List.of("plain", "placed")) {
                createsAtomically(trino, "waybill." + namespace + ".cargo");
                replaces(trino, "waybill." + namespace + ".cargo");
            }
            assertThat(trino.value("SELECT \"$path\" FROM waybill.placed.cargo"))
                    .startsWith(cluster.warehouse() + "/chosen/cargo-");
        }
    }

    @Test
    void theAuditLogNamesTheUserOfAQuery() throws IOException {
        try (LocalCluster cluster = securedCluster();
                Engine trino = trinoFor(cluster, "USER")) {
            createsAtomically(trino, "waybill.plain.cargo");

            // The shell's session belongs to "user".
            for (String file : List.of("reads-0.jsonl", "audit-0.jsonl")) {
                await().untilAsserted(() -> assertThat(
                                Files.readAllLines(cluster.dir().resolve("n1/audit/" + file)))
                        .anyMatch(line ->
                                line.contains("\"principal\":\"trino\",\"user\":\"user\"") && line.contains("cargo")));
            }
        }
    }

    private static LocalCluster securedCluster() throws IOException {
        return LocalCluster.in(Checkout.workDirectory("cluster"))
                .jvmOptions("-Xmx1g")
                .config("auth.admin-secret", SECRET)
                .config("auth.share-client-secrets", "true")
                .start();
    }

    private static void createsAtomically(Engine trino, String table) {
        String create =
                "CREATE TABLE IF NOT EXISTS " + table + " AS SELECT 6 / id AS x FROM UNNEST(sequence(%d, 3)) AS t (id)";

        assertThatThrownBy(() -> trino.run(create.formatted(0))).hasMessageContaining("Division by zero");
        trino.run(create.formatted(1));

        assertThat(trino.value("SELECT sum(x) FROM " + table)).isEqualTo("11");
    }

    private static void replaces(Engine trino, String table) {
        trino.run("INSERT INTO " + table + " VALUES (1)");
        trino.run("DELETE FROM " + table + " WHERE x = 6");
        trino.run("CREATE OR REPLACE TABLE %1$s AS SELECT sum(x) AS x FROM %1$s".formatted(table));
        trino.run("CREATE VIEW %1$s_view AS SELECT x FROM %1$s".formatted(table));
        trino.run("CREATE OR REPLACE VIEW %1$s_view AS SELECT x + 1 AS y FROM %1$s".formatted(table));

        assertThat(trino.value("SELECT y FROM " + table + "_view")).isEqualTo("7");
    }

    private static Engine trinoFor(LocalCluster cluster, String session) throws IOException {
        NodeClient anonymous = new NodeClient(cluster.uris(), Duration.ofMinutes(1));
        NodeClient admin = anonymous.withToken(anonymous.logIn("admin:" + SECRET));
        String credential = admin.post("/v1/admin/principals", Map.of("name", "trino"))
                .get("credential")
                .asText();
        Map.of("plain", Map.of(), "placed", Map.of("location", cluster.warehouse() + "/chosen"))
                .forEach((name, properties) -> {
                    admin.post("/v1/namespaces", Map.of("namespace", List.of(name), "properties", properties));
                    admin.post(
                            "/v1/admin/grants",
                            Map.of("principal", "trino", "level", "write", "namespace", List.of(name)));
                });
        Site site =
                new Site(cluster, cluster.storageProperties(), cluster.uris().getFirst());
        return Engine.trino(
                site,
                Map.of(
                        "iceberg.rest-catalog.security",
                        "OAUTH2",
                        "iceberg.rest-catalog.session",
                        session,
                        "iceberg.rest-catalog.oauth2.credential",
                        credential,
                        "iceberg.rest-catalog.oauth2.server-uri",
                        site.stockUri() + "/v1/oauth/tokens"));
    }
}
