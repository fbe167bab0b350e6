package io.waybill.harness.protocol;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.blob.BlobService;
import io.waybill.blob.Conditions;
import io.waybill.catalog.Lake;
import io.waybill.client.WaybillCatalog;
import io.waybill.protocol.Headers;
import io.waybill.server.http.Route;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.rest.RESTCatalog;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two teams with the same names, each in a store of its own, beside the first warehouse. Nothing of one reaches the other. */
class WarehouseIsolationTest {
    private static SecureCluster cluster;
    private static BlobService salesStore;
    private static BlobService adsStore;
    private static Rest admin;

    private final Team sales = new Team(cluster, salesStore, "credentials.mode=signing");
    private final Team ads = new Team(cluster, adsStore, "credentials.mode=signing");

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        salesStore = BlobService.start(dir.resolve("sales"), 0);
        adsStore = BlobService.start(dir.resolve("ads"), 0);
        cluster = new SecureCluster(dir, 3, Map.of("secrets.keys", "k".repeat(32)));
        admin = cluster.withToken(cluster.token(SecureCluster.ADMIN), 0);
        try (RESTCatalog first = cluster.open(new RESTCatalog(), "credential", SecureCluster.ADMIN)) {
            first.createNamespace(Namespace.of("db"));
            first.createTable(Team.TABLE, Commit.SCHEMA);
        }
    }

    @AfterAll
    static void stop() throws Exception {
        cluster.close();
        salesStore.close();
        adsStore.close();
    }

    @Test
    void anAdminOfOneWarehouseIsRefusedEveryRouteOfAnotherAndOfTheCluster() {
        Table theirs = ads.createTable();
        JsonNode before = ads.get("namespaces/db/tables/t");
        for (Route route : cluster.nodes.getFirst().routes()) {
            if (route.access() == Route.Access.ANYONE) {
                continue;
            }
            String path = route.path()
                    .replace("{namespace}", "db")
                    .replace("warehouses/{name}", "warehouses/" + ads.name)
                    .replace("{key}", Rest.newKey())
                    .replaceAll("\\{\\w+}", "t");
            String body = """
                    {"name": "t", "namespace": ["db"], "principal": "%s/boss", "level": "admin", "member": "oidc:x", "updates": {},
                     "source": $T, "destination": $T, "identifiers": [$T], "table-changes": [{"identifier": $T}]}""".formatted(sales.name).replace("$T", "{\"namespace\": [\"db\"], \"name\": \"t\"}");
            for (String target : List.of(path, path.replaceFirst("^/v1/", ads.path("")))) {
                Rest.Answer answer = sales.rest(1)
                        .send(route.method(), target, route.method().equals("POST") ? body : "");
                // These show each caller only what is its own.
                boolean isOpen = target.matches("/v1/(w-\\w+/)?(nodes|admin/warehouses)|/v1/w-\\w+/keys/.*")
                        && route.method().equals("GET");
                assertThat(answer.status())
                        .as("%s %s: %s", route.method(), target, answer.text())
                        .isEqualTo(isOpen ? 200 : 403);
                assertThat(answer.text())
                        .doesNotContain(ads.location, theirs.uuid().toString(), cluster.dir.toString());
            }
        }
        assertThat(ads.get("namespaces/db/tables/t")).isEqualTo(before);
    }

    @Test
    void everyChangeLandsInItsOwnWarehouseAndInNoOther() {
        ads.createTable();
        String cursor = ads.get("events").get("cursor").asText();
        String first = admin.get("/v1/events").json().get("cursor").asText();
        int requests = SoundRequests.of("db", tableWithSnapshot("db"), Lake.file(sales.catalog.loadTable(Team.TABLE)))
                .size();

        for (int i = 0; i < requests; i++) {
            String namespace = "n" + i;
            sales.catalog.createNamespace(Namespace.of(namespace));
            Table table = tableWithSnapshot(namespace);
            assertThat(sales.rest(i)
                            .post(sales.path("namespaces/" + namespace + "/views"), SoundRequests.VIEW)
                            .status())
                    .isEqualTo(200);
            DataFile file = Lake.file(table);
            SoundRequests.Post post = SoundRequests.of(namespace, table, file).get(i);
            String body = post.body();

            Rest.Answer elsewhere = admin.post(ads.path(post.path()), body);
            Rest.Answer inFirst = admin.post("/v1/" + post.path(), body);
            Rest.Answer own = sales.rest(i).post(sales.path(post.path()), body);

            assertThat(List.of(elsewhere.status(), inFirst.status()))
                    .as(post.path())
                    .allMatch(status -> status / 100 == 4);
            assertThat(own.status() / 100).as("%s: %s", post.path(), own.text()).isEqualTo(2);
        }

        assertThat(ads.catalog.listNamespaces()).containsExactly(Namespace.of("db"));
        assertThat(ads.get("table-search?q=t").get("matches").asInt()).isEqualTo(1);
        assertThat(ads.get("table-health").get("tables").asInt()).isEqualTo(1);
        assertThat(ads.get("events?after=" + cursor).get("events")).isEmpty();
        assertThat(admin.get("/v1/events?after=" + first).json().get("events")).isEmpty();
    }

    @Test
    void tablesOfOneNameKeepTheirOwnRepliesOnEveryNode() {
        Table ours = sales.createTable();
        Table theirs = ads.createTable();
        ours.newFastAppend().appendFile(Lake.file(ours)).commit();

        for (int node = 0; node < 6; node++) {
            Rest.Answer own = sales.rest(node).get(sales.path("namespaces/db/tables/t"));
            Rest.Answer other =
                    ads.rest(node).with("If-None-Match", own.header("ETag")).get(ads.path("namespaces/db/tables/t"));

            assertThat(own.json().at("/metadata/location").asText())
                    .isEqualTo(ours.location())
                    .startsWith(sales.location);
            assertThat(other.json().at("/metadata/location").asText())
                    .isEqualTo(theirs.location())
                    .startsWith(ads.location);
            assertThat(other.json().at("/metadata/snapshots")).isEmpty();
        }
    }

    @Test
    void transactionsOnTablesOfTheSameNamesBorrowAndChangeOnlyTheirOwn() throws Exception {
        List<TableIdentifier> names = IntStream.range(0, 4)
                .mapToObj(i -> TableIdentifier.of("db", "t" + i))
                .toList();
        try (WaybillCatalog ours = sales.open(new WaybillCatalog(), sales.credential);
                WaybillCatalog theirs = ads.open(new WaybillCatalog(), ads.credential)) {
            List<List<Table>> both = Stream.of(ours, theirs)
                    .map(catalog -> names.stream()
                            .map(name -> catalog.createTable(name, Commit.SCHEMA))
                            .toList())
                    .toList();

            IntStream.range(0, 6).parallel().forEach(round -> {
                Team team = round % 2 == 0 ? sales : ads;
                String changes = IntStream.range(0, names.size())
                        .mapToObj(i -> {
                            Table table = both.get(round % 2).get(i);
                            return "{\"identifier\": {\"namespace\": [\"db\"], \"name\": \"t%d\"}, \"append\": %s}"
                                    .formatted(i, Bodies.append(table, List.of(Lake.file(table))));
                        })
                        .collect(joining(","));
                Rest.Answer answer = team.rest(round)
                        .post(team.path("transactions/append"), "{\"table-changes\": [" + changes + "]}");
                assertThat(answer.status()).as(answer.text()).isEqualTo(200);
                Table first = both.get(round % 2).getFirst();
                assertThat(team.rest(round)
                                .post(
                                        team.path("namespaces/db/tables/t0/append"),
                                        Bodies.append(first, List.of(Lake.file(first))))
                                .status())
                        .isEqualTo(200);
            });

            for (List<Table> tables : both) {
                assertThat(tables.stream().map(table -> Commit.historyOf(table).size()))
                        .containsExactly(6, 3, 3, 3);
            }
        }
    }

    @Test
    void theQueryCannotChooseTheWarehouse() {
        sales.createTable();

        JsonNode loaded =
                admin.get("/v1/namespaces/db/tables/t?prefix=" + sales.prefix).json();

        assertThat(loaded.at("/metadata/location").asText()).startsWith(cluster.dir.toString());
    }

    /** Waybill's clients of 0.5.0 leave the prefix out of these paths, but send the headers that they are given. */
    @Test
    void aPathWithoutAPrefixGoesByTheHeaderThatTheConfigurationGives() {
        String key = Rest.newKey();
        sales.rest(0).keyed(key).post(sales.path("namespaces/db/tables"), Bodies.createTable("t", 1));
        JsonNode overrides =
                sales.rest(0).get("/v1/config?warehouse=" + sales.name).json().get("overrides");
        Rest old = sales.rest(1)
                .with(Headers.PREFIX, overrides.get("header." + Headers.PREFIX).asText());

        assertThat(old.get("/v1/keys/" + key).json().get("outcome").asText()).isEqualTo("committed");
        assertThat(old.post("/v1/tables/load", "{\"identifiers\": [{\"namespace\": [\"db\"], \"name\": \"t\"}]}")
                        .text())
                .contains(sales.location);
    }

    @Test
    void onePrincipalsKeyIsDecidedApartInEachWarehouse() {
        Rest keyed = admin.keyed(Rest.newKey());
        String lookUp = "keys/" + keyed.headers().get(Headers.KEY);
        String body = Bodies.createTable("keyed", 1);

        Rest.Answer inSales = keyed.post(sales.path("namespaces/db/tables"), body);
        assertThat(admin.get(ads.path(lookUp)).json().get("outcome").asText()).isEqualTo("unseen");
        assertThat(admin.get("/v1/" + lookUp).json().get("outcome").asText()).isEqualTo("unseen");
        Rest.Answer inAds = keyed.post(ads.path("namespaces/db/tables"), body);

        assertThat(List.of(inSales, inAds)).allMatch(answer -> answer.status() == 200 && !answer.replayed());
        assertThat(inAds.text()).contains(ads.location).doesNotContain(sales.location);
        assertThat(keyed.post(sales.path("namespaces/db/tables"), body).replayed())
                .isTrue();
        assertThat(sales.get(lookUp).get("principal").asText()).isEqualTo("admin");
    }

    @Test
    void ourClientFollowsItsOwnWarehousesEventsAndAnothersCursorIsRefused() throws Exception {
        try (WaybillCatalog ours = sales.open(new WaybillCatalog(), sales.credential)) {
            String cursor = ours.events().presentCursor();
            ads.createTable();
            Table table = ours.createTable(Team.TABLE, Commit.SCHEMA);
            table.newFastAppend().appendFile(Lake.file(table)).commit();

            assertThat(ours.events().after(cursor, Duration.ZERO).events())
                    .hasSize(2)
                    .allMatch(event -> event.toString().contains(table.uuid().toString()));
            String joint = ours.loadTables(List.of(Team.TABLE)).cursor();
            assertThat(ours.events().after(joint, Duration.ZERO).events()).isEmpty();
            assertThat(ads.rest(0).get(ads.path("events?after=" + cursor)).status())
                    .isEqualTo(410);
            assertThat(admin.get("/v1/events?after=" + cursor).status()).isEqualTo(410);
        }
    }

    @Test
    void noNodeTouchesAFileOutsideTheWarehouseForItsAdmin() {
        Table ours = sales.createTable();
        Table theirs = ads.createTable();
        DataFile foreign = Lake.file(theirs);
        String inFirst = admin.get("/v1/namespaces/db/tables/t")
                .json()
                .get("metadata-location")
                .asText();
        long reads = adsStore.requests("GET") + adsStore.requests("HEAD");
        TableIdentifier copy = TableIdentifier.of("db", "copy");

        for (String file : List.of(
                ((BaseTable) theirs).operations().current().metadataFileLocation(),
                inFirst,
                sales.location + "/../x.metadata.json",
                sales.location + "2/x.metadata.json")) {
            assertThatThrownBy(() -> sales.catalog.registerTable(copy, file))
                    .hasMessageContaining("outside the warehouse");
            assertThatThrownBy(() -> sales.catalog
                            .buildTable(copy, Commit.SCHEMA)
                            .withLocation(file)
                            .create())
                    .hasMessageContaining("outside the warehouse");
        }
        assertThatThrownBy(() ->
                        ours.updateLocation().setLocation(theirs.location()).commit())
                .isInstanceOf(BadRequestException.class);
        assertThat(sales.rest(0)
                        .post(sales.path("namespaces/db/tables/t/append"), Bodies.append(ours, List.of(foreign)))
                        .text())
                .contains("outside the warehouse");
        assertThat(adsStore.requests("GET") + adsStore.requests("HEAD")).isEqualTo(reads);
    }

    @Test
    void aSignatureIsByTheWarehousesOwnKeysAndForItsOwnTable() {
        Table ours = sales.createTable();
        Table theirs = ads.createTable();
        String endpoint = "/"
                + sales.rest(0)
                        .with("X-Iceberg-Access-Delegation", "remote-signing")
                        .get(sales.path("namespaces/db/tables/t"))
                        .json()
                        .at("/config/signer.endpoint")
                        .asText();

        assertThat(endpoint).startsWith(sales.path("namespaces/db/tables/t/sign"));
        assertThat(sign(endpoint, salesStore, ours.location() + "/data/a").text())
                .contains("Credential=" + sales.name + "/");
        assertThat(Stream.of(
                        sign(endpoint, adsStore, theirs.location() + "/data/a"),
                        sign(endpoint, salesStore, theirs.location() + "/data/a"),
                        sign(endpoint, adsStore, ours.location() + "/data/a"),
                        sign(endpoint, salesStore, sales.location + "/_waybill/a")))
                .allMatch(answer -> answer.status() / 100 == 4);
    }

    /** With one, it could have the token of any reader sent to a host of its own, and that reader may be the cluster's admin. */
    @Test
    void aWarehousesAdminCannotConfigureTheClientsOfItsReaders() {
        Table table = sales.createTable();
        Map<String, String> steering = new HashMap<>(Map.of("s3.signer.uri", "http://127.0.0.1:1"));

        assertThatThrownBy(() -> table.updateProperties()
                        .set("s3.signer.uri", "http://127.0.0.1:1")
                        .commit())
                .isInstanceOf(ForbiddenException.class);
        assertThatThrownBy(() -> sales.catalog
                        .buildTable(TableIdentifier.of("db", "u"), Commit.SCHEMA)
                        .withProperties(steering)
                        .create())
                .isInstanceOf(ForbiddenException.class);
        assertThatThrownBy(() -> sales.catalog.setProperties(Namespace.of("db"), steering))
                .isInstanceOf(ForbiddenException.class);
        assertThat(sales.rest(0)
                        .post(
                                sales.path("namespaces/db/views"),
                                SoundRequests.VIEW.replace("version.history.num-entries", "s3.endpoint"))
                        .status())
                .isEqualTo(403);
        assertThat(sales.waybill(
                                "warehouse",
                                "alter",
                                sales.name,
                                "--set",
                                "client.oauth2-server-uri=http://127.0.0.1:1")
                        .err())
                .contains("need an admin of the cluster");
    }

    @Test
    void norBringSuchASettingInWithAFile() {
        Table table = sales.createTable();
        String view = SoundRequests.VIEW.replace("version.history.num-entries", "s3.endpoint");
        String viewFile = admin.post(sales.path("namespaces/db/views"), view)
                .json()
                .get("metadata-location")
                .asText();
        String tableFile = admin.post(
                        sales.path("namespaces/db/tables/t"),
                        Bodies.commit("{\"action\": \"set-properties\", \"updates\": {\"s3.endpoint\": \"x\"}}"))
                .json()
                .get("metadata-location")
                .asText();
        sales.catalog.dropTable(Team.TABLE, false);
        sales.catalog.dropView(TableIdentifier.of("db", "v"));

        for (var file : Map.of("register", tableFile, "register-view", viewFile).entrySet()) {
            Rest.Answer answer = sales.rest(0)
                    .post(
                            sales.path("namespaces/db/" + file.getKey()),
                            "{\"name\": \"%s\", \"metadata-location\": \"%s\"}"
                                    .formatted(file.getKey(), file.getValue()));
            assertThat(answer.status()).as(answer.text()).isEqualTo(200);
            assertThat(answer.json().at("/metadata/properties").has("s3.endpoint"))
                    .as(table.name())
                    .isFalse();
        }
    }

    @Test
    void aWarehousesPrincipalsAndGroupsGetNothingElsewhere() {
        String job = sales.name + "/boss";
        sales.waybill("group", "add", "analysts", job).output();
        String group = "group:" + sales.name + "/analysts";

        for (String holder : List.of(job, group)) {
            String grant = "{\"principal\": \"%s\", \"level\": \"read\", \"namespace\": []}".formatted(holder);
            assertThat(admin.post("/v1/admin/grants", grant).text()).contains("only in the warehouse");
            assertThat(ads.rest(0).post(ads.path("admin/grants"), grant).text()).contains("only in the warehouse");
        }
        assertThat(admin.post("/v1/admin/groups/all/members", "{\"member\": \"%s\"}".formatted(job))
                        .status())
                .isEqualTo(400);
        assertThat(ads.waybill("group", "add", "analysts", job).status()).isNotZero();
        assertThat(ads.get("admin/principals").toString() + ads.get("admin/groups") + ads.get("admin/grants"))
                .doesNotContain(sales.name);
    }

    @Test
    void aWarehousesAdminCannotTakeOverAPrincipalOrGroupThatIsNotItsOwn() {
        String name = "p" + UUID.randomUUID();
        String credential =
                cluster.waybill("principal", "add", name).get("credential").asText();
        cluster.waybill("group", "add", name, name);
        sales.waybill("grant", "set", name, "read", "--catalog").output();

        for (String other : List.of(name, "admin", "group:" + name, "oidc:someone", ads.name + "/boss", "../" + name)) {
            assertThat(sales.waybill("principal", "rotate", other).status())
                    .as(other)
                    .isEqualTo(2);
            assertThat(sales.waybill("principal", "remove", other).status())
                    .as(other)
                    .isEqualTo(2);
        }
        assertThat(sales.waybill("group", "remove", name, name).status()).isEqualTo(2);
        assertThat(cluster.logIn(credential).status()).isEqualTo(200);
        assertThat(cluster.logIn(ads.credential).status()).isEqualTo(200);
    }

    @Test
    void aGrantOnTheFirstWarehouseOpensNoOtherUnlessItIsAnAdmins() {
        sales.createTable();
        String name = "p" + UUID.randomUUID();
        Rest rest = cluster.withToken(
                cluster.token(cluster.waybill("principal", "add", name)
                        .get("credential")
                        .asText()),
                0);

        cluster.waybill("grant", "set", name, "write", "--catalog");
        assertThat(rest.get(sales.path("namespaces/db/tables/t")).status()).isEqualTo(403);
        assertThat(rest.get("/v1/admin/warehouses").json().findValuesAsText("name"))
                .containsExactly("default");
        cluster.waybill("grant", "set", name, "admin", "--catalog");
        assertThat(rest.get(sales.path("namespaces/db/tables/t")).status()).isEqualTo(200);
    }

    @Test
    void aDropEndsOnlyItsOwnWarehousesGrantsOnTheName() {
        for (Team team : List.of(sales, ads)) {
            team.createTable();
            team.waybill("grant", "set", "oidc:reader", "read", "--table", "db.t")
                    .output();
        }

        sales.catalog.dropTable(Team.TABLE, false);
        sales.createTable();

        assertThat(sales.get("admin/grants").toString()).doesNotContain("oidc:reader");
        assertThat(ads.get("admin/grants").toString()).contains("oidc:reader");
    }

    @Test
    void commitsThatWaitForOneWarehousesStoreHoldUpNoOthers() {
        Table ours = sales.createTable();
        Table theirs = ads.createTable();
        List<String> appends = IntStream.range(0, 60)
                .mapToObj(_ -> Bodies.append(theirs, List.of(Lake.file(theirs))))
                .toList();
        long asked = adsStore.requests("HEAD");
        adsStore.setConditions(new Conditions(600_000, 600_000, 0, 0));
        List<CompletableFuture<Rest.Answer>> stuck = IntStream.range(0, appends.size())
                .mapToObj(i -> ads.rest(i).start("POST", ads.path("namespaces/db/tables/t/append"), appends.get(i)))
                .toList();
        try {
            Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> adsStore.requests("HEAD") > asked);

            for (int i = 0; i < 10; i++) {
                ours.newFastAppend().appendFile(Lake.file(ours)).commit();
            }
            assertThat(admin.post("/v1/namespaces/db/tables/t", Bodies.commit(Bodies.setProperty(1)))
                            .status())
                    .isEqualTo(200);

            assertThat(Commit.historyOf(ours)).hasSize(10);
            assertThat(stuck)
                    .noneMatch(answer -> answer.isDone() && answer.join().status() == 200);
            assertThat(IntStream.range(0, 3))
                    .allMatch(node -> cluster.anonymous(node).get("/readyz").status() == 200);
        } finally {
            adsStore.setConditions(Conditions.HEALTHY);
            stuck.forEach(CompletableFuture::join);
        }
    }

    private Table tableWithSnapshot(String namespace) {
        String body = "{\"name\": \"t\", \"schema\": %s, \"partition-spec\": %s}"
                .formatted(SoundRequests.SCHEMA, SoundRequests.SPEC);
        assertThat(sales.rest(0)
                        .post(sales.path("namespaces/" + namespace + "/tables"), body)
                        .status())
                .isEqualTo(200);
        Table table = sales.catalog.loadTable(TableIdentifier.of(namespace, "t"));
        table.newFastAppend().appendFile(Lake.file(table)).commit();
        return table;
    }

    private Rest.Answer sign(String endpoint, BlobService store, String file) {
        return sales.rest(1).post(endpoint, """
                {"region": "us-east-1", "method": "GET", "uri": "%s", "headers": {}}""".formatted(file.replace("s3://", store.uri() + "/")));
    }
}
