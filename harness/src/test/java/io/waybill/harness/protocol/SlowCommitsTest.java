package io.waybill.harness.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import io.waybill.blob.BlobService;
import io.waybill.catalog.Lake;
import io.waybill.protocol.Headers;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every commit counts as slow here. */
class SlowCommitsTest {
    private static final String TRACE = "4bf92f3577b34da6a3ce929d0e0e4736";
    private static final String SPAN = "00f067aa0ba902b7";
    private static final List<String> COLLECTED = new CopyOnWriteArrayList<>();

    private static SecureCluster cluster;
    private static BlobService store;
    private static HttpServer collector;

    private final Team team = new Team(cluster, store);
    private final Table table = team.createTable();

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        collector = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", call -> {
            COLLECTED.add(new String(call.getRequestBody().readAllBytes(), ISO_8859_1));
            call.sendResponseHeaders(200, -1);
            call.close();
        });
        collector.start();
        store = BlobService.start(dir.resolve("store"), 0);
        cluster = new SecureCluster(
                dir,
                3,
                Map.of(
                        "secrets.keys",
                        "k".repeat(32),
                        "tracing.slow-commit",
                        "0ms",
                        "tracing.endpoint",
                        "http://127.0.0.1:" + collector.getAddress().getPort() + "/v1/traces"));
    }

    @AfterAll
    static void stop() throws Exception {
        cluster.close();
        store.close();
        collector.stop(0);
    }

    @Test
    void anyNodeFindsACommitByItsKeyItsSnapshotOrItsTable() {
        String key = Rest.newKey();
        String snapshot = append(team.rest(2).keyed(key)).header(Headers.SNAPSHOT_ID);
        append(team.rest(0));
        Table other = team.catalog.createTable(TableIdentifier.of("db", "other"), Commit.SCHEMA);
        other.updateProperties().set("a", "b").commit();

        JsonNode byKey = found("key=" + key);
        assertThat(byKey).hasSize(1).isEqualTo(found("snapshot-id=" + snapshot));
        assertThat(byKey.get(0).get("node").asText()).isEqualTo("n3");
        assertThat(byKey.get(0).get("stages-ms").fieldNames())
                .toIterable()
                .containsExactly("queue", "fetch", "decide", "upload", "log", "reply");
        assertThat(found("namespace=db&table=t").findValuesAsText("node")).containsExactly("n1", "n3");
        assertThat(found("")).hasSize(3);
        assertThat(team.waybill("slow", "--table=db.t", "--snapshot=" + snapshot)
                        .output())
                .contains("found: 1.", "db.t", key, "upload ");
    }

    @Test
    void aTransactionIsFoundByEachOfItsTables() {
        String change = """
                {"identifier": {"namespace": ["db"], "name": "%s"}, "requirements": [],
                 "updates": [{"action": "set-properties", "updates": {"a": "b"}}]}""";
        team.catalog.createTable(TableIdentifier.of("db", "u"), Commit.SCHEMA);
        String body = "{\"table-changes\": [%s, %s]}".formatted(change.formatted("t"), change.formatted("u"));
        assertThat(team.rest(1).post(team.path("transactions/commit"), body).status())
                .isEqualTo(204);

        assertThat(found("namespace=db&table=u")).hasSize(1).isEqualTo(found("namespace=db&table=t"));
    }

    @Test
    void aWarehouseSeesOnlyItsOwn() {
        String key = Rest.newKey();
        append(team.rest(0).keyed(key));

        assertThat(new Team(cluster, store).get("admin/slow-commits?key=" + key).get("commits"))
                .isEmpty();
        assertThat(cluster.waybill("slow", "--key=" + key).get("commits")).isEmpty();
    }

    @Test
    void aSearchThatMakesNoSenseIsRefused() {
        for (String query : List.of("table=t", "snapshot-id=x", "snapshot=1")) {
            assertThat(team.rest(0)
                            .get(team.path("admin/slow-commits?" + query))
                            .status())
                    .as(query)
                    .isEqualTo(400);
        }
    }

    @Test
    void aLoadThatItsCallerTracesBecomesAChildOfItsSpan() {
        Rest traced = team.rest(1).with(Headers.TRACEPARENT, "00-%s-%s-01".formatted(TRACE, SPAN));
        assertThat(traced.get(team.path("namespaces/db/tables/t")).status()).isEqualTo(200);

        await().atMost(Duration.ofMinutes(2))
                .untilAsserted(() ->
                        assertThat(String.join("", COLLECTED)).contains(raw(TRACE), raw(SPAN), "LOAD_TABLE", "db.t"));
    }

    private Rest.Answer append(Rest node) {
        Rest.Answer answer =
                node.post(team.path("namespaces/db/tables/t/append"), Bodies.append(table, List.of(Lake.file(table))));
        assertThat(answer.status()).as(answer.text()).isEqualTo(200);
        return answer;
    }

    private JsonNode found(String query) {
        JsonNode found = team.get("admin/slow-commits?" + query);
        assertThat(found.get("unanswered")).isEmpty();
        return found.get("commits");
    }

    private static String raw(String hex) {
        return new String(HexFormat.of().parseHex(hex), ISO_8859_1);
    }
}
