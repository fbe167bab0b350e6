package io.waybill.harness.protocol;

import static io.waybill.harness.operations.Operator.waybill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.Lake;
import io.waybill.cli.ClusterPlan;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.cli.Ports;
import io.waybill.harness.protocol.Rest.Answer;
import io.waybill.protocol.Headers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HistoryEntry;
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
    private static final String SECRET = "the-secret-of-the-upgrade-tests-only";
    static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Namespace DB = Namespace.of("db");
    private static final String TABLES = "/v1/namespaces/db/tables/";
    private static final List<String> NAMES = List.of("v1", "v2", "v3");
    private static final List<String> LIVE_TABLES = List.of("v1", "v2", "v3", "guarded");

    /** Enough commits that a page of the snapshot log becomes a row. */
    private static final int PAST_A_PAGE = 18;

    private static final String TOLD = "told.json";
    private static final String EPOCH = """
            {"spark.sql.streaming.queryId": "query", "spark.sql.streaming.epochId": "7"}""";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    LocalCluster cluster;
    Told told = new Told();

    /** What the release told its clients, which a fixture keeps beside its data. */
    @JsonAutoDetect(fieldVisibility = Visibility.ANY)
    static final class Told {
        final Map<String, List<String>> files = new TreeMap<>();
        final Map<String, JsonNode> pages = new TreeMap<>();
        final List<Decided> keys = new ArrayList<>();
        final Map<String, String> credentials = new TreeMap<>();
        final List<String> namespaces = new ArrayList<>();
        JsonNode writersRun;
        Commit landed;
        long stoppedAt;
    }

    record Decided(String credential, String key, String path, String body, int status, JsonNode answer) {}

    @AfterEach
    void stop() {
        if (cluster != null) {
            cluster.close();
        }
    }

    /** Lines that both releases have in their configuration. */
    Map<String, String> settings() {
        return Map.of();
    }

    /** The last that the release does, once it is filled. */
    void finishAndStop() throws Exception {
        JsonNode saved = succeed(admin().post("/v1/admin/backups", "{\"name\": \"before\"}"));
        Files.move(Path.of(saved.path("directory").asText()), cluster.dir().resolve("backup"));

        // One node stops as the changelog asks. The others are killed, so their rows come back from the old log.
        cluster.node("n1").stop();
        cluster.close();
    }

    /** Takes what {@link #finishAndStop} left, and leaves a cluster that has just been restored from the backup. */
    void upgradeAndRestore() throws IOException {
        cluster.start();
        for (LocalService node : cluster.nodes()) {
            assertThat(node.process().log()).content().doesNotContain("Its disk is a copy");
        }
        assertWhole();

        Path backup = dir.resolve("backup");
        cluster.nodes().forEach(LocalService::wipe);
        waybill("backup", "verify", backup).output();
        waybill("backup", "restore", backup, "--config", dir.resolve("n2.properties"))
                .output();
        cluster.start();
        awaitSearchForFiles();
    }

    void awaitSearchForFiles() {
        for (String name : LIVE_TABLES) {
            await("the search for the files of " + name)
                    .atMost(PATIENCE)
                    .until(() -> !admin().get(TABLES + name).text().contains("the search for the files"));
        }
    }

    void fillOn(Release release) throws IOException, InterruptedException {
        fillOn(release, dir, Ports.claimFree().first());
    }

    void make(Fixture fixture) throws Exception {
        fillOn(Release.at(fixture.commit), dir.resolve("making"), fixture.port());
        finishAndStop();
        told.stoppedAt = System.currentTimeMillis();
        JsonUtil.mapper().writeValue(cluster.dir().resolve(TOLD).toFile(), told);
        fixture.pack(cluster.dir());
    }

    /** Takes up an unpacked fixture, and returns the time at which its cluster stopped. */
    long resume(Fixture fixture) throws IOException {
        told = JsonUtil.mapper().readValue(dir.resolve(TOLD).toFile(), Told.class);
        plan(dir, fixture.port());
        return told.stoppedAt;
    }

    private void fillOn(Release release, Path home, int port) throws IOException, InterruptedException {
        Map<String, String> variables = new HashMap<>(
                Map.of("WAYBILL_AUTH_ADMIN_SECRET", SECRET, "_JAVA_OPTIONS", "-Xmx512m -XX:TieredStopAtLevel=1"));
        settings()
                .forEach((key, value) ->
                        variables.put("WAYBILL_" + key.toUpperCase(Locale.ROOT).replace('.', '_'), value));
        release.waybill(variables, "up", "--dir", home, "--port", port, "--detach");
        plan(home, port);
        fill();
    }

    private void plan(Path home, int port) {
        ClusterPlan plan = LocalCluster.in(home).port(port).brief().config("auth.admin-secret", SECRET);
        settings().forEach(plan::config);
        cluster = plan.build();
    }

    private void fill() throws IOException {
        addPrincipal("etl");
        try (RESTCatalog catalog = connect()) {
            catalog.createNamespace(DB, new HashMap<>(Map.of("owner", "freight")));
            catalog.createNamespace(Namespace.of("private"));
            grant("etl", "write", "db", null);
            NAMES.forEach(name -> fillTable(catalog, name));
            catalog.buildView(TableIdentifier.of(DB, "view"))
                    .withSchema(Commit.SCHEMA)
                    .withDefaultNamespace(DB)
                    .withQuery("spark", "select id from v2")
                    .create();
            fillTable(catalog, "dropped");
            catalog.dropTable(TableIdentifier.of(DB, "dropped"), true);

            Table table = catalog.createTable(TableIdentifier.of(DB, "guarded"), Commit.SCHEMA);
            for (String credential : List.of(adminCredential(), told.credentials.get("etl"))) {
                table.refresh();
                told.landed = Commit.appendTo(table);
                Commit loser = Commit.appendTo(table);
                decide(credential, told.landed.body(), 200);
                decide(credential, loser.body(), 409);
            }
            told.writersRun = succeed(appendWith(table, "writer", "{\"name\": \"nightly\", \"sequence\": 3}"));
            succeed(appendWith(table, "summary", EPOCH));
        }
        Stream.concat(
                        Stream.of("/v1/namespaces", "/v1/namespaces/db", "/v1/namespaces/db/views/view"),
                        LIVE_TABLES.stream().map(name -> TABLES + name))
                .forEach(path -> told.pages.put(path, read(path)));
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
        told.files.put(name, files.stream().map(DataFile::location).toList());
    }

    void assertWhole() throws IOException {
        told.pages.forEach((path, page) -> assertThat(read(path)).as(path).isEqualTo(page));
        for (Decided first : told.keys) {
            Answer again = as(first.credential).keyed(first.key).post(first.path, first.body);
            assertThat(again.status()).isEqualTo(first.status);
            assertThat(again.json()).isEqualTo(first.answer);
            assertThat(again.replayed()).isTrue();
        }
        assertThat(principal("etl").get("/v1/namespaces/private").status()).isEqualTo(403);
        assertThat(admin().post(TABLES + "dropped/undrop", "").status()).isEqualTo(204);
        try (RESTCatalog catalog = connect()) {
            assertGuardsHold(catalog.loadTable(TableIdentifier.of(DB, "guarded")));
            told.files.forEach((name, locations) -> {
                Table table = catalog.loadTable(TableIdentifier.of(DB, name));
                List<DataFile> stored = locations.stream()
                        .map(location -> Commit.file(table, location))
                        .toList();
                Lake.assertHolds(table, stored);
                String repeat = Bodies.append(table, List.of(stored.getLast()));
                assertThat(admin().post(TABLES + name + "/append", repeat).status())
                        .isEqualTo(422);
                List<HistoryEntry> logged = table.history();
                List<DataFile> more = Lake.files(table, PAST_A_PAGE);
                table.newAppend().appendFile(more.getFirst()).commit();
                for (DataFile file : more.subList(1, more.size())) {
                    succeed(principal("etl").post(TABLES + name + "/append", Bodies.append(table, List.of(file))));
                }
                Lake.assertHolds(
                        table, Stream.concat(stored.stream(), more.stream()).toList());
                assertLogHasGrown(name, logged);
            });
        }
        succeed(admin().get("/v1/admin/hashes"));
    }

    /** A page of history is read from the rows, where the release's entries now lie before this version's. */
    private void assertLogHasGrown(String name, List<HistoryEntry> before) {
        List<Long> ids = succeed(admin().get(TABLES + name + "/history?list=snapshot-log&forward=true"))
                .get("entries")
                .valueStream()
                .map(entry -> entry.get("snapshot-id").asLong())
                .toList();
        assertThat(ids)
                .hasSize(before.size() + PAST_A_PAGE)
                .startsWith(before.stream().map(HistoryEntry::snapshotId).toArray(Long[]::new));
    }

    /** Each repeat comes under a new key, as from an engine that has restarted. */
    private void assertGuardsHold(Table table) {
        List<Long> history = Commit.historyOf(table);
        Answer resent = principal("etl").keyed(Rest.newKey()).post(TABLES + "guarded", told.landed.body());
        assertThat(resent.header(Headers.SNAPSHOT_ID)).isEqualTo("" + told.landed.snapshotId());
        assertThat(succeed(appendWith(table, "writer", "{\"name\": \"nightly\", \"sequence\": 3}")))
                .isEqualTo(told.writersRun);
        assertThat(appendWith(table, "summary", EPOCH).header(Headers.REPLAYED)).isEqualTo("true");
        assertThat(Commit.historyOf(table)).isEqualTo(history);
    }

    private Answer appendWith(Table table, String field, String json) {
        ObjectNode body = JsonUtil.parse(Bodies.append(table, Lake.files(table, 1)), ObjectNode.class::cast);
        body.set(field, JsonUtil.parse(json, node -> node));
        return principal("etl").keyed(Rest.newKey()).post(TABLES + "guarded/append", body.toString());
    }

    private void decide(String credential, String body, int status) {
        String key = Rest.newKey();
        Answer answer = as(credential).keyed(key).post(TABLES + "guarded", body);
        assertThat(answer.status()).as(answer.text()).isEqualTo(status);
        told.keys.add(new Decided(credential, key, TABLES + "guarded", body, status, answer.json()));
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

    void addPrincipal(String name) {
        JsonNode added = succeed(admin().post("/v1/admin/principals", "{\"name\": \"%s\"}".formatted(name)));
        told.credentials.put(name, added.path("credential").asText());
    }

    void grant(String principal, String level, String namespace, String table) {
        ObjectNode grant = JsonUtil.mapper()
                .createObjectNode()
                .put("principal", principal)
                .put("level", level)
                .put("table", table);
        grant.putArray("namespace").add(namespace);
        assertThat(admin().post("/v1/admin/grants", grant.toString()).status()).isLessThan(300);
    }

    Rest principal(String name) {
        return as(told.credentials.get(name));
    }

    static String adminCredential() {
        return "admin:" + SECRET;
    }

    static JsonNode succeed(Answer answer) {
        assertThat(answer.status()).as(answer.text()).isBetween(200, 201);
        return answer.json();
    }
}
