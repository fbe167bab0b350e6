package io.waybill.harness.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.blob.BlobService;
import io.waybill.catalog.Lake;
import io.waybill.harness.Disks;
import io.waybill.storage.LocalFileIO;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A warehouse's life, from its creation to its drop, and what its own admin may do meanwhile. */
class WarehousesTest {
    private static final String ALL = "/v1/admin/warehouses";

    private static SecureCluster cluster;
    private static BlobService store;
    private static BlobService otherStore;
    private static Rest admin;

    private final Team team = new Team(cluster, store);

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        store = BlobService.start(dir.resolve("store"), 0);
        otherStore = BlobService.start(dir.resolve("other"), 0);
        cluster = new SecureCluster(
                dir, 3, Map.of("secrets.keys", "k".repeat(32), "warehouse.names", "prod", "client.first-only", "x"));
        admin = cluster.withToken(cluster.token(SecureCluster.ADMIN), 0);
    }

    @AfterAll
    static void stop() throws Exception {
        cluster.close();
        store.close();
        otherStore.close();
    }

    @Test
    void aClientNamesItAndIsToldOfItsStoreAndNotOfTheFirsts() {
        JsonNode config = team.rest(2).get("/v1/config?warehouse=" + team.name).json();

        assertThat(config.at("/defaults/s3.endpoint").asText())
                .isEqualTo(store.uri().toString());
        assertThat(config.toString()).doesNotContain("first-only", team.secret);
        assertThat(team.rest(2).get("/v1/config").error()).isEqualTo("403 ForbiddenException");
        assertThat(team.rest(2).get("/v1/config?warehouse=nowhere").error()).isEqualTo("404 NoSuchWarehouseException");
        for (String first : List.of("", "default", "prod")) {
            assertThat(admin.get("/v1/config?warehouse=" + first).json().get("overrides"))
                    .isEmpty();
        }
    }

    @Test
    void itsAdminRunsItAloneAndLocksPropertiesAgainstItsJobs() throws Exception {
        team.waybill("properties", "waybill.rebase.enabled=true", "waybill.locked-properties=waybill.rebase.*")
                .output();
        try (RESTCatalog job = team.open(new RESTCatalog(), team.addJob("etl", "write"))) {
            Table table = job.createTable(Team.TABLE, Commit.SCHEMA);
            table.newFastAppend().appendFile(Lake.file(table)).commit();

            assertThatThrownBy(() -> table.updateProperties()
                            .set("waybill.rebase.enabled", "false")
                            .commit())
                    .isInstanceOf(ForbiddenException.class)
                    .hasMessageContaining("locked");
            assertThat(team.waybill("table", "history", "db.t").output()).contains(team.name + "/etl");
            team.waybill("principal", "remove", "etl").output();
            assertThatThrownBy(table::refresh).hasMessageContaining("removed");
        }
        assertThat(admin.get("/v1/catalog").json().get("properties")).isEmpty();
    }

    @Test
    void whatCannotBeCreatedIsRefusedAndChangesNothing() {
        JsonNode before = admin.get(ALL).json();
        Map<String, String> keys = settingsFor(store);
        Map<String, String> withoutKeys = new HashMap<>(keys);
        withoutKeys.keySet().removeIf(name -> name.contains("key"));
        String free = "s3://" + UUID.randomUUID();

        assertRefused(team.name, free, keys, "409.*already is a warehouse");
        for (String name : List.of("default", "prod")) {
            assertRefused(name, free, keys, "400.*name of the first warehouse");
        }
        for (String name : List.of("", "Sales", "a/b", "a:b", "x".repeat(64))) {
            assertRefused(name, free, keys, "400.*A warehouse's name");
        }
        for (String taken : List.of(team.location, team.location + "/db/", "s3a://" + team.name)) {
            assertRefused("other", taken, settingsFor(otherStore), "400.*overlaps.*" + team.name);
        }
        for (Path own : List.of(cluster.dir, cluster.dir.resolve("warehouse/inner"), cluster.dir.resolve("n1/store"))) {
            assertRefused("other", own.toString(), Map.of(), "400.*overlaps.*nodes' settings");
        }
        for (String odd : List.of(
                "lake", "gs://b", free + "//a", free + "/../a", free + "/a*", free + "/_waybill", "/", "s3://B")) {
            assertRefused("other", odd, keys, "400.*A location is");
        }
        assertRefused("other", free, withoutKeys, "400.*needs the settings");
        assertRefused(
                "other",
                free,
                with(keys, "storage.io-impl", LocalFileIO.class.getName()),
                "400.*A warehouse's settings are");
        assertRefused("other", free, with(keys, "auth.admin-secret", "x"), "400.*A warehouse's settings are");
        assertRefused("other", free, with(keys, "client.s3.secret-access-key", "x"), "400.*would hand a secret");
        assertRefused("other", free, with(keys, "storage.s3.endpont", "x"), "400.*s3.endpont");
        assertRefused("other", free, with(keys, "credentials.mode", "sts"), "400.*No keys can be vended");
        assertRefused(
                "other",
                free,
                with(keys, "storage.s3.endpoint", cluster.uri(0).toString().replace("https", "http")),
                "400.*cannot use");

        assertThat(admin.get(ALL).json()).isEqualTo(before);
    }

    @Test
    void ofTwoThatOverlapOnlyOneIsCreated() {
        String bucket = "s3://" + UUID.randomUUID();
        List<CompletableFuture<Rest.Answer>> tries = IntStream.range(0, 6)
                .mapToObj(i -> cluster.withToken(cluster.token(SecureCluster.ADMIN), i)
                        .start("POST", ALL, body(team.name + i, bucket + "/a".repeat(i), settingsFor(store))))
                .toList();

        assertThat(tries.stream().map(answer -> answer.join().status()))
                .containsOnly(200, 400)
                .containsOnlyOnce(200);
    }

    @Test
    void aLocationThatAnotherClusterUsesIsRefused(@TempDir Path directory) throws IOException {
        Path theirs = Files.createDirectories(directory.resolve("_waybill/seals"));
        Files.createFile(theirs.resolve("1-w-1"));
        assertRefused("other", directory.toString(), Map.of(), "400.*Another cluster uses");

        Files.move(theirs, theirs.resolveSibling("marks"));
        assertRefused("other", directory.toString(), Map.of(), "400.*Another cluster uses");
    }

    @Test
    void soIsADirectoryThatHoldsOtherFiles(@TempDir Path directory) throws IOException {
        Files.createFile(directory.resolve("diary"));

        assertRefused("other", directory.toString(), Map.of(), "400.*is not empty");
    }

    @Test
    void itsAdminReplacesItsKeysAndChangesNothingElse() {
        Table table = team.createTable();
        for (String change : List.of(
                "--set=storage.s3.endpoint=" + otherStore.uri(),
                "--set=credentials.sts-endpoint=" + otherStore.uri(),
                "--set=credentials.role=arn:aws:iam::1:role/admin",
                "--set=check-data-files=false",
                "--unset=storage.s3.access-key-id",
                "--unset=storage.s3.endpoint")) {
            assertThat(team.waybill("warehouse", "alter", team.name, change).err())
                    .contains("need an admin of the cluster");
        }
        assertThat(team.waybill("warehouse", "drop", team.name).status()).isNotZero();

        team.waybill(
                        "warehouse",
                        "alter",
                        team.name,
                        "--set=storage.s3.access-key-id=second",
                        "--set=storage.s3.secret-access-key=new")
                .output();

        assertThat(team.waybill("warehouse", "list", "--json").output())
                .contains("second", "(secret)")
                .doesNotContain("default", "\"new\"");
        table.newFastAppend().appendFile(Lake.file(table)).commit();
    }

    @Test
    void newSettingsComeIntoForceOnEveryNodeUnlessTheyLeadToOtherStorage() {
        team.createTable();
        IntStream.range(0, 3).forEach(node -> team.rest(node).get("/v1/config?warehouse=" + team.name));

        assertThat(alter("storage.s3.endpoint", otherStore.uri().toString()).text())
                .contains("storage that lacks");
        assertThat(alter("credentials.mode", "signing").status()).isEqualTo(200);

        for (int node = 0; node < 3; node++) {
            Rest rest = team.rest(node);
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> rest.get(team.path("namespaces/db/tables/t/credentials"))
                                    .status()
                            == 200);
        }
    }

    @Test
    void noNodesDiskOrBackupHoldsItsSecretInTheClear() throws IOException {
        team.createTable();
        cluster.waybill("backup", "save", team.name);

        assertThat(Disks.filesHolding(List.of(team.location), cluster.dir)).isNotEmpty();
        assertThat(Disks.filesHolding(List.of(team.secret), cluster.dir)).isEmpty();
    }

    @Test
    void aDroppedOneAnswersItsKeysAndNeverTellsAWriterToDeleteItsFiles() {
        Table table = team.createTable();
        String key = Rest.newKey();
        String append = Bodies.append(table, List.of(Lake.file(table)));
        String path = team.path("namespaces/db/tables/t/append");
        assertThat(team.rest(0).keyed(key).post(path, append).status()).isEqualTo(200);

        assertThat(admin.send("DELETE", ALL + "/" + team.name, "").text()).contains("has tables or views");
        team.catalog.dropTable(Team.TABLE, true);
        cluster.waybill("warehouse", "drop", team.name);

        for (int node = 0; node < 3; node++) {
            Rest.Answer resent = team.rest(node).keyed(key).post(path, append);
            assertThat(resent.status()).as(resent.text()).isEqualTo(200);
            assertThat(resent.replayed()).isTrue();
            assertThat(team.rest(node)
                            .get(team.path("keys/" + key))
                            .json()
                            .get("outcome")
                            .asText())
                    .isEqualTo("committed");
        }
        for (String start : List.of(team.path(""), "/v1/w-0123456789abcdef/")) {
            assertThat(admin.post(start + "namespaces/db/tables/t/append", append)
                            .error())
                    .isEqualTo("422 CannotTellException");
            assertThat(admin.post(start + "namespaces", "{\"namespace\": [\"db\"]}")
                            .status())
                    .isEqualTo(422);
            assertThat(admin.post(start + "namespaces/db/tables/t/undrop", "{}").status())
                    .isEqualTo(422);
            assertThat(admin.get(start + "namespaces/db/tables/t").status()).isEqualTo(404);
        }
        assertThat(admin.get("/v1/config?warehouse=" + team.name).status()).isEqualTo(404);
        assertRefused("other", team.location, settingsFor(store), "400.*has been dropped, and frees it");
    }

    @Test
    void theNextOfItsNameInheritsNothing() {
        team.waybill("group", "add", "admins", "oidc:former").output();
        team.waybill("grant", "set", "group:" + team.name + "/admins", "admin", "--catalog")
                .output();
        cluster.waybill("warehouse", "drop", team.name);

        Rest.Answer created = admin.post(ALL, body(team.name, team.location, settingsFor(store)));
        String next = "/v1/" + created.json().get("prefix").asText() + "/";

        assertThat(next).isNotEqualTo(team.path(""));
        for (String list : List.of("namespaces", "admin/principals", "admin/groups", "admin/grants")) {
            assertThat(admin.get(next + list).json().valueStream()).as(list).allMatch(JsonNode::isEmpty);
        }
        String grant = "{\"principal\": \"%s/boss\", \"level\": \"admin\", \"namespace\": []}".formatted(team.name);
        assertThat(admin.post(next + "admin/grants", grant).text()).contains("There is no principal");
        assertThat(admin.post(next + "admin/principals", "{\"name\": \"boss\"}").status())
                .isEqualTo(200);
        assertThat(admin.post(next + "admin/grants", grant).status()).isEqualTo(204);
        assertThat(team.rest(1).get(next + "namespaces").status()).isEqualTo(401);
    }

    @Test
    void noLinkLeadsANodeOutOfAWarehouseInADirectory(@TempDir Path directory) throws IOException {
        String name = team.name + "-local";
        cluster.waybill("warehouse", "create", name, "--location", directory.toString());
        Path outside = Files.createDirectories(cluster.dir.resolve(name));
        try (RESTCatalog catalog =
                cluster.open(new RESTCatalog(), "credential", SecureCluster.ADMIN, Map.of("warehouse", name))) {
            catalog.createNamespace(Namespace.of("db"));
            Table table = catalog.createTable(Team.TABLE, Commit.SCHEMA);
            table.newFastAppend().appendFile(Lake.file(table)).commit();
            Path link = Files.createSymbolicLink(directory.resolve("link"), outside);

            assertThatThrownBy(() ->
                            table.updateLocation().setLocation(link + "/t").commit())
                    .hasMessageContaining("symbolic link");
        }
        assertThat(outside).isEmptyDirectory();
    }

    private Rest.Answer alter(String setting, String value) {
        return admin.post(ALL + "/" + team.name, "{\"updates\": {\"%s\": \"%s\"}}".formatted(setting, value));
    }

    private static void assertRefused(String name, String location, Map<String, String> settings, String pattern) {
        Rest.Answer answer = admin.post(ALL, body(name, location, settings));
        assertThat(answer.status() + " " + answer.text())
                .as("%s in %s", name, location)
                .containsPattern("^" + pattern);
    }

    private static String body(String name, String location, Map<String, String> settings) {
        return JsonUtil.mapper()
                .valueToTree(Map.of("name", name, "location", location, "settings", settings))
                .toString();
    }

    private static Map<String, String> settingsFor(BlobService service) {
        Map<String, String> settings = new HashMap<>();
        BlobService.clientProperties(service.uri()).forEach((name, value) -> settings.put("storage." + name, value));
        return settings;
    }

    private static Map<String, String> with(Map<String, String> settings, String name, String value) {
        Map<String, String> more = new HashMap<>(settings);
        more.put(name, value);
        return more;
    }
}
