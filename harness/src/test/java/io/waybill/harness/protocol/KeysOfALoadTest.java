package io.waybill.harness.protocol;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.waybill.cli.LocalCluster;
import io.waybill.client.WaybillCatalog;
import io.waybill.client.transport.Answer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whether the keys that Waybill's Java client holds for a table are that table's. A mock of STS puts each policy into its session token. */
class KeysOfALoadTest {
    private static final String SECRET = "s".repeat(32);
    private static final TableIdentifier LIVE = TableIdentifier.of("n", "live");
    private static final TableIdentifier REBUILT = TableIdentifier.of("n", "rebuilt");

    private final AtomicBoolean swapped = new AtomicBoolean();
    private final HttpServer sts = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    KeysOfALoadTest() throws IOException {
        sts.createContext("/", KeysOfALoadTest::assumeRole);
        sts.start();
    }

    @AfterEach
    void stop() {
        sts.stop(0);
    }

    @Test
    void everyNodeGivesOutTheSameKeys(@TempDir Path dir) throws IOException {
        try (LocalCluster cluster = LocalCluster.in(dir)
                        .brief()
                        .config("auth.admin-secret", SECRET)
                        .config("credentials.mode", "sts")
                        .config(
                                "credentials.sts-endpoint",
                                "http://127.0.0.1:" + sts.getAddress().getPort())
                        .start();
                WaybillCatalog admin = open(WaybillCatalog.builder(), cluster)) {
            admin.createNamespace(LIVE.namespace());
            String token = cluster.admin().token();
            AtomicInteger tables = new AtomicInteger();

            // Nodes share once they have raised the format and seen each other.
            Awaitility.await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
                TableIdentifier table = TableIdentifier.of(LIVE.namespace(), "t" + tables.incrementAndGet());
                admin.createTable(table, Commit.SCHEMA);
                assertThat(cluster.uris().stream()
                                .map(node -> Rest.at(node)
                                        .with("Authorization", "Bearer " + token)
                                        .get("/v1/namespaces/%s/tables/%s/credentials"
                                                .formatted(table.namespace(), table.name()))
                                        .json()
                                        .at("/config/s3.access-key-id")
                                        .asText())
                                .distinct())
                        .singleElement()
                        .asString()
                        .startsWith("id");
            });
        }
    }

    @Test
    void aLoadThatCrossesASwapGetsItsOwnTablesKeys(@TempDir Path dir) throws IOException {
        try (LocalCluster cluster = LocalCluster.in(dir)
                        .nodes(1)
                        .brief()
                        .config("auth.admin-secret", SECRET)
                        .config("credentials.mode", "sts")
                        .config(
                                "credentials.sts-endpoint",
                                "http://127.0.0.1:" + sts.getAddress().getPort())
                        .start();
                WaybillCatalog admin = open(WaybillCatalog.builder(), cluster);
                WaybillCatalog reader = open(swappingDuringTheLoad(admin), cluster)) {
            admin.createNamespace(LIVE.namespace());
            admin.createTable(LIVE, Commit.SCHEMA);
            admin.createTable(REBUILT, Commit.SCHEMA);

            Table crossed = reader.loadTable(LIVE);
            checkState(swapped.get());
            // A load that crosses nothing gets the right keys, so only the swap can fail the assertion.
            Table later = reader.loadTable(LIVE);
            checkState(policyOf(later).contains(directoryOf(later)));

            assertThat(policyOf(crossed)).contains(directoryOf(crossed));
        }
    }

    private WaybillCatalog.Builder swappingDuringTheLoad(WaybillCatalog admin) {
        return WaybillCatalog.builder().transport(next -> attempt -> {
            Answer answer = next.send(attempt);
            if (LIVE.equals(attempt.call().table()) && !swapped.getAndSet(true)) {
                admin.renameTable(LIVE, TableIdentifier.of("n", "old"));
                admin.renameTable(REBUILT, LIVE);
            }
            return answer;
        });
    }

    private static WaybillCatalog open(WaybillCatalog.Builder builder, LocalCluster cluster) {
        Map<String, String> properties = new HashMap<>(cluster.storageProperties());
        properties.put("uri", cluster.uris().getFirst().toString());
        properties.put("token", cluster.admin().logIn("admin:" + SECRET));
        return builder.build("vending", properties);
    }

    private static String policyOf(Table table) {
        return URLDecoder.decode(table.io().properties().get("client.credentials-provider.s3.session-token"), UTF_8);
    }

    private static String directoryOf(Table table) {
        return table.location().substring("s3://".length());
    }

    private static void assumeRole(HttpExchange call) throws IOException {
        try (call) {
            String form = new String(call.getRequestBody().readAllBytes(), UTF_8);
            String reply = """
                    <AssumeRoleResponse><AssumeRoleResult><Credentials>
                      <AccessKeyId>id%s</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
                      <SessionToken>%s</SessionToken><Expiration>%s</Expiration>
                    </Credentials></AssumeRoleResult></AssumeRoleResponse>""".formatted(
                    UUID.randomUUID(), form.replace('&', ';'), Instant.now().plusSeconds(3600));
            call.sendResponseHeaders(200, 0);
            call.getResponseBody().write(reply.getBytes(UTF_8));
        }
    }
}
