package io.waybill.harness.protocol;

import static io.waybill.harness.protocol.SecureCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.waybill.blob.BlobService;
import io.waybill.catalog.Lake;
import io.waybill.protocol.Headers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three secured nodes. Each test has a namespace and a principal of the same name, which may write there. */
class QuotasTest {
    private static final String QUOTAS = "/v1/admin/quotas";

    private static MockProvider provider;
    private static SecureCluster cluster;
    private static Rest admin;

    private final String name = "job" + UUID.randomUUID().toString().substring(0, 8);
    private final String credential =
            cluster.waybill("principal", "add", name).get("credential").asText();
    private final String token = cluster.token(credential);
    private final String tables = "/v1/namespaces/" + name + "/tables";

    QuotasTest() {
        admin.post("/v1/namespaces", "{\"namespace\": [\"%s\"]}".formatted(name));
        cluster.waybill("grant", "set", name, "write", "--namespace", name);
    }

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        provider = new MockProvider();
        Map<String, String> settings = new HashMap<>(provider.settings());
        settings.put("secrets.keys", UUID.randomUUID().toString());
        cluster = new SecureCluster(dir, 3, settings);
        admin = cluster.withToken(cluster.token(ADMIN), 0);
        await("the cluster's format")
                .atMost(Duration.ofMinutes(1))
                .until(() -> admin.post(QUOTAS, "{\"holder\": \"oidc:none\", \"tables\": 1}")
                                .status()
                        == 200);
    }

    @AfterAll
    static void stop() {
        cluster.close();
        provider.close();
    }

    @Test
    void aFloodIsRefusedAndNamedWhileItsResendsGetTheirOutcomes() throws IOException {
        try (RESTCatalog stock = cluster.open(new RESTCatalog(), "credential", credential)) {
            Table table = stock.createTable(TableIdentifier.of(name, "t"), Commit.SCHEMA);
            Commit keyless = Commit.appendTo(table);
            Rest rest = cluster.withToken(token, 1).with(Headers.TIMEOUT, "100");
            assertThat(rest.post(tables + "/t", keyless.body()).status()).isEqualTo(200);
            cluster.waybill("quota", "set", name, "--requests", "1");

            Rest.Answer refused = await().atMost(Duration.ofMinutes(1))
                    .pollInterval(Duration.ofMillis(1))
                    .until(
                            () -> rest.post(tables + "/t", Bodies.commit(Bodies.setProperty(1))),
                            it -> it.status() != 200);

            assertThat(refused.error()).isEqualTo("429 TooManyRequestsException");
            assertThat(refused.text()).contains("'" + name + "' has used up its quota of 1 requests a second");
            assertThat(refused.header("Retry-After")).isNotNull();
            assertThat(Stream.generate(() -> rest.post(tables + "/t", keyless.body()))
                            .limit(5))
                    .allMatch(answer -> answer.status() == 200 && answer.replayed());
            assertThat(admin.get(tables + "/t").status()).isEqualTo(200);

            table.newFastAppend().appendFile(Lake.file(table)).commit();
            assertThat(table.snapshots()).hasSize(2);
        }
        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
            assertThat(cluster.waybill("top"))
                    .anyMatch(row -> row.path("name").asText().equals(name)
                            && row.path("over-quota").isNumber()
                            && row.path("requests").asDouble() > 0);
            assertThat(admin.get("/v1/admin/overview").json().path("principals"))
                    .anyMatch(row -> row.path("over-quota").asDouble() > 0
                            && row.path("cores").asDouble() > 0);
            assertThat(cluster.withToken(cluster.token(ADMIN), 1)
                            .get("/metrics")
                            .text())
                    .containsPattern("waybill_over_quota_total [1-9]")
                    .contains("waybill_principal_cores{principal=\"" + name + "\"}");
            assertThat(cluster.waybill("top", "--warehouses").findValuesAsText("name"))
                    .contains("default");
        });
    }

    @Test
    void aGroupsEarlierTablesCountAndAStagedCreateIsRefusedForGood() throws IOException {
        cluster.waybill("group", "add", name, name);
        try (RESTCatalog stock = cluster.open(new RESTCatalog(), "credential", credential)) {
            stock.createTable(TableIdentifier.of(name, "a"), Commit.SCHEMA);
            Transaction staged = stock.newCreateTableTransaction(TableIdentifier.of(name, "b"), Commit.SCHEMA);
            staged.newFastAppend().appendFile(Lake.file(staged.table())).commit();

            assertThat(cluster.waybill("quota", "set", "group:" + name, "--tables", "1")
                            .path("tables-used")
                            .asLong())
                    .isOne();

            assertThatThrownBy(staged::commitTransaction)
                    .isInstanceOf(ForbiddenException.class)
                    .hasMessageContaining("'group:" + name + "' has reached its quota of 1 tables");
            cluster.waybill("quota", "remove", "group:" + name);
            stock.createTable(TableIdentifier.of(name, "b"), Commit.SCHEMA);
        }
    }

    @Test
    void aProvidersGroupIsCappedOnEveryOwner() throws Exception {
        String group = "oidc-group:" + name;
        cluster.waybill("grant", "set", group, "write", "--namespace", name);
        cluster.waybill("quota", "set", group, "--tables", "6");
        Rest member = cluster.withToken(
                provider.sign(provider.claims(name, Duration.ofHours(1)).claim("groups", List.of(name))), 0);

        assertThat(IntStream.range(0, 8)
                        .mapToObj(n -> member.post(tables, Bodies.createTable("t" + n, 1))
                                .status()))
                .containsExactly(200, 200, 200, 200, 200, 200, 403, 403);
    }

    @Test
    void aWarehousesAdminCapsItsOwnPrincipalsButNotItsWarehouse(@TempDir Path dir) throws IOException {
        try (BlobService store = BlobService.start(dir, 0)) {
            Team team = new Team(cluster, store);
            team.createTable();
            team.addJob("etl", "write");
            cluster.waybill("quota", "set", "--tables", "1", "--warehouse", team.name);

            assertThat(team.waybill("quota", "set", "etl", "--requests", "50").output())
                    .contains(team.name + "/etl");
            assertThat(team.waybill("quota", "remove").err()).contains("needs the grant");
            assertThat(team.rest(0).get(QUOTAS).status()).isEqualTo(403);
            assertThat(team.get("admin/quotas").findValuesAsText("holder")).containsExactly("", team.name + "/etl");
            assertThatThrownBy(() -> team.catalog.createTable(TableIdentifier.of("db", "u"), Commit.SCHEMA))
                    .hasMessageContaining("The warehouse has reached its quota of 1 tables");
            assertThat(admin.post(tables, Bodies.createTable("t", 1)).status()).isEqualTo(200);
            team.catalog.close();
        }
    }

    @Test
    void badInputChangesNothing() {
        String before = admin.get(QUOTAS).text();

        assertThat(Stream.of(
                                "[]",
                                "{}",
                                "{\"tables\": -1}",
                                "{\"tables\": 1.5}",
                                "{\"tables\": \"1\"}",
                                "{\"tables\": 99999999999999999999}",
                                "{\"requests-per-second\": 0}",
                                "{\"principal\": \"admin\", \"tables\": 1}",
                                "{\"holder\": null, \"tables\": 1}",
                                "{\"holder\": \"nobody\", \"tables\": 1}",
                                "{\"holder\": \"admin\", \"tables\": null}")
                        .map(body -> admin.post(QUOTAS, body).status()))
                .containsOnly(400);
        assertThat(cluster.withToken(token, 0).post(QUOTAS, "{\"tables\": 1}").status())
                .isEqualTo(403);
        assertThat(admin.get(QUOTAS).text()).isEqualTo(before);
    }
}
