package io.waybill.harness.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.waybill.catalog.Lake;
import io.waybill.cli.LocalCluster;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Keys;
import io.waybill.tables.state.Profile;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console explains real trouble, and finds tables. Each test has a node of its own, since trouble shows for a minute. */
class ConsoleExplainsTest {
    private static final String MARKUP = "<i id=injected>a&b+c";
    private static final String LOSING =
            "{\"requirements\": [{\"type\": \"assert-current-schema-id\", \"current-schema-id\": 7}]}";

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final RESTCatalog catalog = new RESTCatalog();
    private LocalCluster cluster;
    private Browser browser;

    @BeforeEach
    void start(@TempDir Path dir) {
        cluster = LocalCluster.in(dir)
                .nodes(1)
                .config("limits.connections", "40")
                .brief()
                .start();
        // Events and managed tables begin a moment after the node is ready.
        await().atMost(Duration.ofSeconds(50))
                .ignoreExceptions()
                .until(() -> cluster.admin().get("/v1/events").has("cursor"));
        catalog.initialize("local", cluster.clientProperties());
        catalog.createNamespace(Namespace.of("depot"));
        browser = new Browser(cluster.uris().getFirst());
    }

    @AfterEach
    void stop() throws IOException {
        try (LocalCluster _ = cluster;
                Browser _ = browser;
                http) {
            catalog.close();
        }
    }

    @Test
    void slowStorageIsNamedAndShowsInTheTimeOfCommits() throws Exception {
        setStorage("median-ms=400&p99-ms=400");
        browser.awaitText("1 of 1", "Storage is slow");

        // A write begins while its commit is being built, so only the commit can say how much of the 400 ms it waited
        // out.
        String table = "{\"name\": \"scans\", \"schema\": %s}".formatted(SchemaParser.toJson(Lake.SCHEMA));
        double mean = (uploadMillis("/v1/namespaces/depot/tables", table)
                        + uploadMillis("/v1/namespaces/depot/tables/scans/append", "{}"))
                / 2;

        await().atMost(Duration.ofSeconds(50)).untilAsserted(() -> {
            Matcher shown =
                    Pattern.compile("Writing to storage\\s+([\\d.]+) (m?s)").matcher(browser.text());
            assertThat(shown.find()).isTrue();
            assertThat(Double.parseDouble(shown.group(1)) * (shown.group(2).equals("s") ? 1000 : 1))
                    .isCloseTo(mean, within(1 + mean / 20));
        });
        assertThat(browser.text()).doesNotContain("No trouble");
    }

    @Test
    void failedCommitsAreCounted() throws Exception {
        create("scans");
        setStorage("failure-rate=1");

        assertThat(append("scans", "{}")).isEqualTo(503);

        browser.awaitText("Requests have failed.", "got a 5xx in the last minute");
    }

    @Test
    void aRequestThatIsTurnedAwayBeforeItReachesTheCatalogIsCounted() throws Exception {
        browser.awaitText("1 of 1");
        URI node = cluster.uris().getFirst();
        try (Closer crowd = Closer.create()) {
            await().atMost(Duration.ofSeconds(50))
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> {
                        Socket socket = crowd.register(new Socket(node.getHost(), node.getPort()));
                        socket.getOutputStream()
                                .write("GET /v1/config HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
                        return new String(socket.getInputStream().readNBytes(12), UTF_8).equals("HTTP/1.1 429");
                    });
        }

        browser.awaitText("Requests were turned away.", "got a 429 in the last minute");
    }

    @Test
    void aUsedUpQuotaIsNamedBesideItsCallersAndItsWarehouse() {
        create("scans");
        cluster.admin().post("/v1/admin/quotas", Map.of("requests-per-second", 1));
        HttpRequest load = HttpRequest.newBuilder(
                        cluster.uris().getFirst().resolve("/v1/namespaces/depot/tables/scans"))
                .header(Headers.TIMEOUT, "100")
                .build();
        await().atMost(Duration.ofSeconds(50))
                .pollInterval(Duration.ofMillis(1))
                .until(() -> http.send(load, BodyHandlers.discarding()).statusCode() == 429);

        browser.awaitText("A quota is used up.", "requests of anonymous callers", "Costliest principals", "Anonymous");
        browser.follow("default").awaitText("depot.scans");
    }

    @Test
    void upkeepShowsItsTablesAndWhoHasOne() {
        catalog.buildTable(TableIdentifier.of("depot", "scans"), Lake.SCHEMA)
                .withProperty(Profile.PROPERTY, Profile.STREAMING)
                .create();
        create("plain");
        String upkeep = "/v1/namespaces/depot/tables/scans/upkeep/";
        cluster.admin().post(upkeep + "lease", Map.of("worker", "w1", "progress", ""));
        cluster.admin()
                .post(upkeep + "release", Map.of("worker", "w1", "run", Map.of("outcome", "failed", "detail", MARKUP)));

        browser.follow("Upkeep").awaitText("depot.scans", "Idle", "failed", MARKUP);
        assertThat(browser.text()).doesNotContain("depot.plain");
        browser.follow("depot.scans").awaitText("Compaction", "failed", MARKUP);
    }

    @Test
    void aWriterThatStarvesOnAQuietTableShowsUntilItCommits() throws Exception {
        for (int i = 0; i < 21; i++) {
            create("busy" + i);
            for (int commit = 0; commit < 4; commit++) {
                assertThat(append("busy" + i, "{}")).isEqualTo(200);
            }
        }
        create("quiet");
        for (int i = 0; i < 3; i++) {
            assertThat(append("quiet", LOSING)).isEqualTo(409);
        }

        browser.awaitText(MARKUP + " has lost 3 times in a row at depot.quiet");
        browser.follow("depot.quiet").awaitText("No snapshots yet", "Starving writers", MARKUP);

        assertThat(append("quiet", "{}")).isEqualTo(200);
        browser.press("refresh").awaitText("1 of 1 snapshots");
        assertThat(browser.text()).doesNotContain("Starving writers");
    }

    @Test
    void transactionsCountAtEachTableAndAWriterThatKeepsGivingUpIsTrouble() throws Exception {
        create("orders");
        create("eu.lines");
        String part = "{\"identifier\": {\"namespace\": [\"depot\"], \"name\": \"%s\"}, \"append\": {}}";
        String both = "{\"table-changes\": [%s, %s]}".formatted(part.formatted("orders"), part.formatted("eu.lines"));
        // It never loses twice in a row, so it does not starve.
        for (int i = 0; i < 5; i++) {
            assertThat(append("orders", LOSING)).isEqualTo(409);
            assertThat(append("eu.lines", "{\"data-files\": 7}")).isEqualTo(400);
            assertThat(append("absent", "{}")).isEqualTo(404);
            assertThat(post("/v1/transactions/append", newKey(), both)).isEqualTo(200);
        }

        browser.awaitText(
                "5 of 10 at depot.orders got a conflict", "5 of 10 at depot.eu\\.lines were refused", "commit p99");
        assertThat(browser.text()).doesNotContain("No trouble", "absent");
        browser.submit("q", "depot.eu\\.lines").awaitText("1 to 1 of 1");
    }

    @Test
    void aTablesPageShowsItsLayoutAndItsAddressOutlivesARename() {
        Table table = create("scans");
        table.updateSchema().addColumn("depot", Types.LongType.get()).commit();
        table.updateSpec().addField(Expressions.bucket("depot", 4)).commit();
        table.replaceSortOrder().desc("depot").commit();
        browser.run("location.hash = 'view=table&namespace=depot&name=scans'")
                .awaitText("Partitioned by\nbucket(4, depot)", "Sorted by\ndepot desc");

        catalog.renameTable(TableIdentifier.of("depot", "scans"), TableIdentifier.of("depot", "renamed"));
        create("scans");

        browser.run("location.reload()").awaitText("renamed", table.uuid().toString());
    }

    @Test
    void aKeyLinksEveryTableOfItsTransactionEvenAfterARename() throws Exception {
        create("orders");
        String uuid = create(MARKUP).uuid().toString();
        String key = newKey();
        String part = "{\"identifier\": {\"namespace\": [\"depot\"], \"name\": \"%s\"}, \"append\": {}}";
        String both = "{\"table-changes\": [%s, %s]}".formatted(part.formatted("orders"), part.formatted(MARKUP));
        assertThat(post("/v1/transactions/append", key, both)).isEqualTo(200);
        catalog.renameTable(TableIdentifier.of("depot", MARKUP), TableIdentifier.of("depot", "renamed"));
        create(MARKUP);

        browser.submit("key", key).awaitText("committed", "depot.orders", "depot." + MARKUP);
        assertThat(browser.valueOf("document.querySelectorAll('main a').length"))
                .isEqualTo(2L);
        browser.follow(MARKUP).awaitText("renamed", uuid, "1 of 1 snapshots");
    }

    @Test
    void aRefusedKeyLinksItsTable() throws Exception {
        String uuid = create("orders").uuid().toString();
        String key = newKey();
        assertThat(post("/v1/namespaces/depot/tables/orders/append", key, "[]")).isEqualTo(400);

        browser.submit("key", key).awaitText("refused", "depot.orders");
        browser.follow("depot.orders").awaitText(uuid);
    }

    @Test
    void aSearchFindsATableBeyondTheFirstPageWithItsCountOfFiles() {
        for (int i = 0; i < 100; i++) {
            create("bay" + i);
        }
        addFiles(create("yard " + MARKUP), 7);

        browser.follow("Tables").awaitText("1 to 100 of 101");
        browser.follow("Next page").awaitText("101 to 101 of 101");
        browser.submit("q", "B+C depot.yard").awaitText("1 to 1 of 1", "depot.yard " + MARKUP + " 7 0");
        browser.follow(MARKUP).awaitText("7\ndata files", "Not managed");
        browser.submit("q", "absent").awaitText("No table that you may read matches");
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void aTableShowsItsCurrentSnapshotAfterADeepRollback() throws Exception {
        Table table = create("scans");
        addFiles(table, 3);
        long first = table.currentSnapshot().snapshotId();
        addFiles(table, 5);
        for (int i = 0; i < 100; i++) {
            assertThat(append("scans", "{}")).isEqualTo(200);
        }
        table.refresh();
        table.manageSnapshots().rollbackTo(first).commit();

        browser.run("location.hash = 'view=table&namespace=depot&name=scans'")
                .awaitText("Current snapshot\n" + first, "3\ndata files", "100 of 102 snapshots", "set-ref");
        browser.follow("Older snapshots").awaitText("2 of 102 snapshots", first + "main");
        browser.follow("" + first).awaitText("1 of 102 snapshots");
    }

    @Test
    void aTableShowsItsUpkeepAndItsChangesAndSaysWhatItLacks() {
        Table table = create("scans");
        table.updateProperties().set("waybill.managed", "true").commit();
        table.updateSchema().addColumn(MARKUP, Types.LongType.get()).commit();
        table.updateSchema().deleteColumn(MARKUP).commit();
        addFiles(table, 110);

        browser.run("location.hash = 'view=table&namespace=depot&name=scans'")
                .awaitText("by the catalog", "small-files", "Run the compaction job", "drop-column" + MARKUP);

        browser.run(
                "const real = fetch; fetch = (path) => path.includes('/history') ? Promise.reject(Error('lost')) : real(path)");
        browser.press("refresh").awaitState("Partial").awaitText("The history could not be read", "small-files");
    }

    @Test
    void aTablesAddressWithoutANameShowsNoMadeUpOne() {
        browser.awaitText("1 of 1");

        browser.run("location.hash = 'view=table'");
        await().atMost(Duration.ofSeconds(50))
                .until(() -> List.of("Failed", "Loaded")
                        .contains(String.valueOf(browser.valueOf("document.querySelector('#state').innerText"))));

        assertThat(browser.text()).doesNotContain("undefined");
    }

    private Table create(String name) {
        return catalog.createTable(TableIdentifier.of("depot", name), Lake.SCHEMA);
    }

    private static void addFiles(Table table, int count) {
        AppendFiles append = table.newAppend();
        Lake.files(table, count).forEach(append::appendFile);
        append.commit();
    }

    private void setStorage(String conditions) throws Exception {
        URI control = cluster.blob().uri().resolve("/_control?" + conditions);
        assertThat(send(HttpRequest.newBuilder(control).PUT(BodyPublishers.noBody())))
                .isEqualTo(200);
    }

    private int append(String table, String body) throws Exception {
        return post("/v1/namespaces/depot/tables/" + table + "/append", newKey(), body);
    }

    private double uploadMillis(String path, String body) throws Exception {
        String timing = http.send(request(path, newKey(), body).build(), BodyHandlers.discarding())
                .headers()
                .firstValue("Server-Timing")
                .orElseThrow();
        return Double.parseDouble(timing.replaceAll(".*upload;dur=([\\d.]+).*", "$1"));
    }

    private int post(String path, String key, String body) throws Exception {
        return send(request(path, key, body));
    }

    private HttpRequest.Builder request(String path, String key, String body) {
        return HttpRequest.newBuilder(cluster.uris().getFirst().resolve(path))
                .headers(Headers.KEY, key, Headers.CLIENT, MARKUP, "Content-Type", "application/json")
                .POST(BodyPublishers.ofString(body));
    }

    private int send(HttpRequest.Builder request) throws Exception {
        return http.send(request.build(), BodyHandlers.discarding()).statusCode();
    }

    private static String newKey() {
        return Keys.mint(System.currentTimeMillis(), ThreadLocalRandom.current())
                .toString();
    }
}
