package io.waybill.harness.protocol;

import static io.waybill.harness.operations.Operator.waybill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.Lake;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.cli.Ports;
import io.waybill.harness.protocol.Rest.Answer;
import io.waybill.protocol.Headers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A released version fills a secured cluster and saves a backup. This version must open both, whole. */
abstract class UpgradeScenario {
    private static final String SECRET = UUID.randomUUID().toString();
    static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Namespace DB = Namespace.of("db");
    private static final String TABLES = "/v1/namespaces/db/tables/";
    private static final List<String> NAMES = List.of("v1", "v2", "v3");
    private static final List<String> LIVE_TABLES = List.of("v1", "v2", "v3", "guarded");
    private static final String EPOCH = """
            {"spark.sql.streaming.queryId": "query", "spark.sql.streaming.epochId": "7"}""";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    private final Map<String, List<DataFile>> rows = new HashMap<>();
    private final Map<String, JsonNode> pages = new HashMap<>();
    private final List<Decided> keys = new ArrayList<>();
    LocalCluster cluster;
    private String writerCredential;
    private Answer writersRun;
    private Commit landed;

    private record Decided(String credential, String key, String path, String body, Answer answer) {}

    @AfterEach
    void stop() {
        if (cluster != null) {
            cluster.close();
        }
    }

    /** Leaves a cluster that has just been restored from the release's backup. */
    void upgradeAndRestore(String commit) throws Exception {
        fillOn(Release.at(commit));
        JsonNode saved = succeed(admin().post("/v1/admin/backups", "{\"name\": \"before\"}"));
        Path backup = dir.resolve("backup");
        assertThat(Path.of(saved.path("directory").asText()).toFile().renameTo(backup.toFile()))
                .isTrue();

        // One node stops as the changelog asks. The others are killed, so their rows come back from the old log.
        cluster.node("n1").stop();
        cluster.close();
        cluster.start();
        assertWhole();

        cluster.nodes().forEach(LocalService::wipe);
        waybill("backup", "verify", backup).output();
        waybill("backup", "restore", backup, "--config", dir.resolve("n2.properties"))
                .output();
        cluster.start();
        for (String name : LIVE_TABLES) {
            await("the search for the files of " + name)
                    .atMost(PATIENCE)
                    .until(() -> !admin().get(TABLES + name).text().contains("the search for the files"));
        }
    }

    void fillOn(Release release) throws IOException, InterruptedException {
        Map<String, String> variables =
                Map.of("WAYBILL_AUTH_ADMIN_SECRET", SECRET, "_JAVA_OPTIONS", "-Xmx512m -XX:TieredStopAtLevel=1");
        release.waybill(
                variables, "up", "--dir", dir, "--port", Ports.claimFree().first(), "--detach");
        cluster =
                LocalCluster.in(dir).brief().config("auth.admin-secret", SECRET).build();
        fill();
    }

    private void fill() throws IOException {
        JsonNode principal = succeed(admin().post("/v1/admin/principals", "{\"name\": \"etl\"}"));
        writerCredential = principal.path("credential").asText();
        try (RESTCatalog catalog = connect()) {
            catalog.createNamespace(DB, new HashMap<>(Map.of("owner", "freight")));
            catalog.createNamespace(Namespace.of("private"));
            waybill(
                            "grant",
                            "set",
                            "etl",
                            "write",
                            "--namespace",
                            "db",
                            "--uri",
                            uri(),
                            "--credential",
                            adminCredential())
                    .output();
            NAMES.forEach(name -> fillTable(catalog, name));
            catalog.buildView(TableIdentifier.of(DB, "view"))
                    .withSchema(Commit.SCHEMA)
                    .withDefaultNamespace(DB)
                    .withQuery("spark", "select id from v2")
                    .create();
            fillTable(catalog, "dropped");
            catalog.dropTable(TableIdentifier.of(DB, "dropped"), true);

            Table table = catalog.createTable(TableIdentifier.of(DB, "guarded"), Commit.SCHEMA);
            for (String credential : List.of(adminCredential(), writerCredential)) {
                table.refresh();
                landed = Commit.appendTo(table);
                Commit loser = Commit.appendTo(table);
                decide(credential, landed.body(), 200);
                decide(credential, loser.body(), 409);
            }
            writersRun = appendWith(table, "writer", "{\"name\": \"nightly\", \"sequence\": 3}");
            succeed(writersRun);
            succeed(appendWith(table, "summary", EPOCH));
        }
        Stream.concat(
                        Stream.of("/v1/namespaces", "/v1/namespaces/db", "/v1/namespaces/db/views/view"),
                        LIVE_TABLES.stream().map(name -> TABLES + name))
                .forEach(path -> pages.put(path, read(path)));
    }

    private void fillTable(RESTCatalog catalog, String name) {
        Table table = catalog.buildTable(TableIdentifier.of(DB, name), Commit.SCHEMA)
                .withProperty("format-version", NAMES.contains(name) ? name.substring(1) : "2")
                .withProperty("commit.manifest.min-count-to-merge", "4")
                .create();
        List<DataFile> files = new ArrayList<>(Lake.files(table, 12));
        files.forEach(file -> succeed(admin().post(TABLES + name + "/append", Bodies.append(table, List.of(file)))));
        table.refresh();
        long head = table.currentSnapshot().snapshotId();
        table.manageSnapshots()
                .createTag("tag", head)
                .createBranch("side", head)
                .commit();
        table.newAppend().appendFile(Lake.file(table)).toBranch("side").commit();
        table.updateSchema().addColumn("added", Types.StringType.get()).commit();
        table.newDelete().deleteFile(files.removeFirst()).commit();
        table.expireSnapshots()
                .expireSnapshotId(table.history().getFirst().snapshotId())
                .commit();
        rows.put(name, files);
    }

    void assertWhole() throws IOException {
        pages.forEach((path, page) -> assertThat(read(path)).as(path).isEqualTo(page));
        for (Decided first : keys) {
            Answer again = as(first.credential).keyed(first.key).post(first.path, first.body);
            assertThat(again.status()).isEqualTo(first.answer.status());
            assertThat(again.json()).isEqualTo(first.answer.json());
            assertThat(again.replayed()).isTrue();
        }
        assertThat(as(writerCredential).get("/v1/namespaces/private").status()).isEqualTo(403);
        assertThat(admin().post(TABLES + "dropped/undrop", "").status()).isEqualTo(204);
        try (RESTCatalog catalog = connect()) {
            assertGuardsHold(catalog.loadTable(TableIdentifier.of(DB, "guarded")));
            rows.forEach((name, stored) -> {
                Table table = catalog.loadTable(TableIdentifier.of(DB, name));
                Lake.assertHolds(table, stored);
                String repeat = Bodies.append(table, List.of(stored.getLast()));
                assertThat(admin().post(TABLES + name + "/append", repeat).status())
                        .isEqualTo(422);
                List<DataFile> more = Lake.files(table, 2);
                table.newAppend().appendFile(more.getFirst()).commit();
                succeed(as(writerCredential).post(TABLES + name + "/append", Bodies.append(table, more.subList(1, 2))));
                Lake.assertHolds(
                        table, Stream.concat(stored.stream(), more.stream()).toList());
            });
        }
        succeed(admin().get("/v1/admin/hashes"));
    }

    /** Each repeat comes under a new key, as from an engine that has restarted. */
    private void assertGuardsHold(Table table) {
        List<Long> history = Commit.historyOf(table);
        Answer resent = as(writerCredential).keyed(Rest.newKey()).post(TABLES + "guarded", landed.body());
        assertThat(resent.header(Headers.SNAPSHOT_ID)).isEqualTo("" + landed.snapshotId());
        assertThat(succeed(appendWith(table, "writer", "{\"name\": \"nightly\", \"sequence\": 3}")))
                .isEqualTo(writersRun.json());
        assertThat(appendWith(table, "summary", EPOCH).header(Headers.REPLAYED)).isEqualTo("true");
        assertThat(Commit.historyOf(table)).isEqualTo(history);
    }

    private Answer appendWith(Table table, String field, String json) {
        ObjectNode body = JsonUtil.parse(Bodies.append(table, Lake.files(table, 1)), ObjectNode.class::cast);
        body.set(field, JsonUtil.parse(json, node -> node));
        return as(writerCredential).keyed(Rest.newKey()).post(TABLES + "guarded/append", body.toString());
    }

    private void decide(String credential, String body, int status) {
        String key = Rest.newKey();
        Answer answer = as(credential).keyed(key).post(TABLES + "guarded", body);
        assertThat(answer.status()).as(answer.text()).isEqualTo(status);
        keys.add(new Decided(credential, key, TABLES + "guarded", body, answer));
    }

    /** Less a namespace's default location, which is worked out and not stored. */
    private JsonNode read(String path) {
        JsonNode page = succeed(admin().get(path));
        if (page.path("properties") instanceof ObjectNode properties) {
            properties.remove("location");
        }
        return page;
    }

    RESTCatalog connect() {
        return connect(cluster.nodes().getFirst());
    }

    RESTCatalog connect(LocalService node) {
        Map<String, String> properties = new HashMap<>(cluster.clientProperties());
        properties.put("uri", node.uri().toString());
        properties.put("token", tokenOf(adminCredential(), node));
        RESTCatalog catalog = new RESTCatalog();
        catalog.initialize("waybill", properties);
        return catalog;
    }

    Rest admin() {
        return as(adminCredential());
    }

    Rest adminAt(LocalService node) {
        return as(adminCredential(), node);
    }

    private Rest as(String credential) {
        return as(credential, cluster.nodes().getFirst());
    }

    private static Rest as(String credential, LocalService node) {
        return Rest.at(node.uri()).with("Authorization", "Bearer " + tokenOf(credential, node));
    }

    private static String tokenOf(String credential, LocalService node) {
        String form = "grant_type=client_credentials&client_id=" + credential.replace(":", "&client_secret=");
        return succeed(Rest.at(node.uri())
                        .with("Content-Type", "application/x-www-form-urlencoded")
                        .post("/v1/oauth/tokens", form))
                .path("access_token")
                .asText();
    }

    private String uri() {
        return cluster.uris().getFirst().toString();
    }

    static String adminCredential() {
        return "admin:" + SECRET;
    }

    static JsonNode succeed(Answer answer) {
        assertThat(answer.status()).as(answer.text()).isBetween(200, 201);
        return answer.json();
    }
}
