package io.waybill.harness.operations;

import static io.waybill.harness.operations.Operator.program;
import static io.waybill.harness.operations.Operator.waybill;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.catalog.Lake;
import io.waybill.cli.Await;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.Ports;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Keys;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The CLI, the metrics and the console on one cluster, some of whose names would be markup if they were allowed to. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LookingInTest {
    private static final String MARKUP = "<i id=injected>a&amp;b";
    private static final Schema SCHEMA = new Schema(optional(1, MARKUP, Types.StringType.get(), "\033[2J"));
    private static final Namespace DEPOT = Namespace.of("depot");

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final RESTCatalog catalog = new RESTCatalog();
    private LocalCluster cluster;
    private Operator operator;

    @BeforeAll
    void start(@TempDir Path dir) {
        cluster = LocalCluster.in(dir).brief().start();
        operator = new Operator(cluster.uris().getFirst());
        catalog.initialize("local", cluster.clientProperties());
        catalog.createNamespace(DEPOT);
        catalog.createNamespace(Namespace.of("depot", "v1.2"));
        catalog.createTable(TableIdentifier.of("depot", "v1.2", MARKUP + "\033[2J"), SCHEMA);
    }

    @AfterAll
    void stop() throws Exception {
        catalog.close();
        cluster.close();
    }

    @Test
    void theCliShowsTheClusterItsTablesAndItsKeys() throws Exception {
        UUID key = commitTwiceAndConflict("pallets");
        long snapshot = snapshotOf("pallets");

        assertThat(operator.run("cluster", "status").output())
                .containsOnlyOnce("leader")
                .contains("n3", "ready");
        assertThat(operator.run("table", "list").output())
                .contains("depot.pallets", "depot.v1\\.2." + MARKUP + "\\u001b[2J")
                .doesNotContain("\033");
        assertThat(operator.run("table", "schema", "depot.pallets").output()).contains(MARKUP, "string");
        assertThat(operator.json("table", "history", "depot.pallets", "--limit", 1)
                        .findValuesAsText("snapshot-id"))
                .containsExactly("" + snapshot);
        assertThat(operator.run("key", key).output()).contains("committed", "" + snapshot);

        JsonNode pallets = await().atMost(Duration.ofSeconds(50))
                .until(
                        () -> operator.json("table", "top")
                                .valueStream()
                                .filter(row -> row.path("table").asText().equals("depot.pallets")
                                        && row.path("conflicts").asInt() == 1)
                                .toList(),
                        rows -> !rows.isEmpty())
                .getFirst();
        assertThat(pallets.path("commits").asInt()).isEqualTo(2);
        assertThat(pallets.path("replays").asInt()).isEqualTo(1);
    }

    @Test
    void aRetiredSinkNoLongerHoldsTheHistoryOfATableThatEnginesCannotExpire() {
        Table table = catalog.buildTable(TableIdentifier.of(DEPOT, "sunk"), SCHEMA)
                .withProperty("waybill.managed", "true")
                .create();
        for (String offsets : List.of("{\"0\":1}", "{\"0\":2}")) {
            table.newAppend()
                    .set("kafka.connect.offsets.control.orders", offsets)
                    .commit();
        }
        long last = table.currentSnapshot().snapshotId();
        assertThat(operator.run("table", "retire-sink", "depot.sunk", "control.orders")
                        .error())
                .contains("snapshot of main");
        table.newAppend().commit();

        assertThat(operator.run("table", "retire-sink", "depot.sunk", "orders").error())
                .contains("[control.orders]");
        assertThat(operator.run("table", "retire-sink", "depot.sunk", "control.orders")
                        .output())
                .contains("" + last);

        table.refresh();
        assertThat(table.snapshots()).hasSize(2).noneMatch(it -> it.snapshotId() == last);
        assertThat(operator.run("table", "drop", "depot.sunk", "--purge").output())
                .contains("dropped");
        assertThat(catalog.tableExists(TableIdentifier.of(DEPOT, "sunk"))).isFalse();
    }

    @Test
    void theCliSaysWhatWentWrongAndTriesTheNextNode() {
        String nobody = "http://127.0.0.1:" + cluster.ports().spare(1);
        assertThat(waybill("member", "list", "--uri", nobody + ", " + operator.node())
                        .output())
                .contains("n1");
        assertThat(waybill("member", "list", "--uri", nobody).error()).contains("No node answers at " + nobody);
        assertThat(operator.run("table", "history", "depot.absent").error()).contains("absent");
        assertThat(operator.run("grant", "list").error()).contains("no authentication");
        assertThat(waybill("backup", "verify", cluster.dir().resolve("absent")).error())
                .contains("not a sound backup");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            key 12345                                 | UUIDv7
            member add n9                             | id=host:httpPort:raftPort
            member list --uri localhost:8181          | looks like http://
            member list --uri http://127.0.0.1:99999  | looks like http://
            member list --timeout -1                  | 1 or more
            member list --token é                     | ASCII
            table history depot                       | namespace.table
            table history depot.pallets --limit 0     | 1 or more
            table health --finding gout               | one of metadata-limit
            backup save ../up                         | letters, digits
            import nonsense                           | looks like http://
            """)
    void aMistakeInTheArgumentsEndsWithStatus2(String command, String advice) {
        Operator.Result result = operator.run((Object[]) command.split(" "));

        assertThat(result.error()).contains(advice);
        assertThat(result.status()).isEqualTo(2);
    }

    @Test
    void historyShowsTheEndOfALongOne() throws Exception {
        catalog.createTable(TableIdentifier.of(DEPOT, "long"), SCHEMA);
        for (int i = 0; i < 80; i++) {
            assertThat(append("long", newKey(), "{}")).isEqualTo(200);
        }

        assertThat(operator.json("table", "history", "depot.long", "--limit", 50)
                        .findValues("sequence"))
                .extracting(JsonNode::asInt)
                .isEqualTo(IntStream.range(0, 50).mapToObj(age -> 80 - age).toList());
        JsonNode last =
                operator.json("table", "history", "depot.long", "--limit", 50).get(49);
        assertThat(operator.json(
                                "table",
                                "history",
                                "depot.long",
                                "--from",
                                last.get("snapshot-id").asText(),
                                "--limit",
                                3)
                        .findValuesAsText("sequence"))
                .containsExactly("31", "30", "29");
        assertThat(operator.json(
                                "table",
                                "history",
                                "depot.long",
                                "--at",
                                Instant.ofEpochMilli(last.get("at-ms").asLong()))
                        .get(0))
                .isEqualTo(last);
        assertThat(operator.run("table", "history", "depot.long", "--from", 1, "--at", Instant.EPOCH)
                        .error())
                .contains("mutually exclusive");
    }

    @Test
    void aDroppedTableComesBackWithItsHistory() throws Exception {
        commitTwiceAndConflict("crates");
        long snapshot = snapshotOf("crates");
        catalog.dropTable(TableIdentifier.of(DEPOT, "crates"), true);
        assertThatThrownBy(() -> snapshotOf("crates")).isInstanceOf(NoSuchTableException.class);

        operator.run("table", "undrop", "depot.crates").output();

        assertThat(snapshotOf("crates")).isEqualTo(snapshot);
    }

    @Test
    void aTableThatComesBackWithoutAFileIsServedOnceItIsAccepted() throws Exception {
        commitTwiceAndConflict("kegs");
        TableIdentifier name = TableIdentifier.of(DEPOT, "kegs");
        Table table = catalog.loadTable(name);
        String list = table.currentSnapshot().manifestListLocation();
        catalog.dropTable(name, true);
        table.io().deleteFile(list);
        operator.run("table", "undrop", "depot.kegs").output();
        assertThatThrownBy(() -> snapshotOf("kegs")).hasMessageContaining(list);

        operator.run("table", "accept", "depot.kegs").output();

        assertThat(snapshotOf("kegs")).isEqualTo(table.currentSnapshot().snapshotId());
    }

    @Test
    void theDryRunSaysWhetherATableIsManagedAndWhatIsDue() throws Exception {
        commitTwiceAndConflict("crates_to_tidy");
        assertThat(operator.run("table", "garbage", "depot.crates_to_tidy").output())
                .contains("is not managed");
        operator.run("properties", "--table", "depot.crates_to_tidy", "waybill.managed=true")
                .output();

        // A new cluster takes a moment to agree on its format.
        assertThat(Await.until(
                        Duration.ofMinutes(2),
                        () -> operator.run("table", "garbage", "depot.crates_to_tidy", "--orphans")
                                .output()
                                .contains("Files that are due: 0.")))
                .isTrue();
    }

    @Test
    void aRequestIsChargedWithItsWorkOnOtherThreadsAndNodes() throws Exception {
        List<String> series = List.of(
                "waybill_ledger_reads_total{operation=\"append\"}",
                "waybill_ledger_writes_total{operation=\"append\"}",
                "waybill_storage_requests_total{operation=\"append\",verb=\"put\"}",
                "waybill_forwards_total{operation=\"load_table\"}",
                "waybill_allocated_bytes_total");
        catalog.createTable(TableIdentifier.of(DEPOT, "counted"), SCHEMA);
        Map<String, Double> before = new HashMap<>();
        for (String name : series) {
            before.put(name, total(name));
        }

        assertThat(append("counted", newKey(), "{}")).isEqualTo(200);
        for (URI node : cluster.uris()) {
            URI table = node.resolve("/v1/namespaces/depot/tables/counted");
            http.send(HttpRequest.newBuilder(table).build(), BodyHandlers.discarding());
        }

        assertThat(series).allSatisfy(name -> assertThat(total(name)).as(name).isGreaterThan(before.get(name)));
    }

    @Test
    void prometheusAcceptsTheMetricsAndEveryAlertNamesOneThatExists() throws Exception {
        commitTwiceAndConflict("drums");
        String metrics = scrape(operator.node());
        Path alerts = Operator.CHECKOUT.resolve("deploy/alerts.yml");

        assertThat(metrics)
                .containsPattern("waybill_requests_seconds_count\\{operation=\"append\",outcome=\"conflict\"} [1-9]")
                .containsPattern("waybill_log_sync_seconds_count [1-9]")
                .contains("waybill_ready 1");
        assertThat(Pattern.compile("waybill_\\w+")
                        .matcher(Files.readString(alerts))
                        .results()
                        .map(MatchResult::group))
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name + "[ {]"));
        new Shell(alerts.getParent(), Map.of())
                .run(program("promtool"), "test", "rules", "alerts-test.yml")
                .output();
    }

    @Test
    void everyQueryOfTheDashboardHasAnAnswer(@TempDir Path dir) throws Exception {
        JsonNode dashboard = JsonUtil.mapper()
                .readTree(Operator.CHECKOUT.resolve("deploy/grafana.json").toFile());
        Set<String> unanswered = new TreeSet<>(dashboard.findValuesAsText("expr"));
        assertThat(unanswered).isNotEmpty();
        String targets =
                cluster.uris().stream().map(URI::getAuthority).collect(Collectors.joining("\", \"", "[\"", "\"]"));
        Files.writeString(dir.resolve("prometheus.yml"), """
                global: {scrape_interval: 1s}
                scrape_configs: [{job_name: waybill, static_configs: [{targets: %s}]}]
                """.formatted(targets));
        String address = Ports.HOST + ":" + cluster.ports().spare(0);
        Process prometheus = new Shell(dir, Map.of())
                .command(
                        program("prometheus"),
                        "--config.file=prometheus.yml",
                        "--storage.tsdb.path=series",
                        "--web.listen-address=" + address)
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("log").toFile())
                .start();
        try {
            AtomicInteger tables = new AtomicInteger();
            await().atMost(Duration.ofMinutes(3))
                    .pollInterval(Duration.ofSeconds(1))
                    .ignoreException(IOException.class)
                    .untilAsserted(() -> {
                        // A rate needs requests between two scrapes.
                        String table = "charted" + tables.incrementAndGet();
                        commitTwiceAndConflict(table);
                        catalog.loadTable(TableIdentifier.of(DEPOT, table));
                        catalog.dropTable(TableIdentifier.of(DEPOT, table), false);
                        for (String query : List.copyOf(unanswered)) {
                            if (hasNumber(address, query)) {
                                unanswered.remove(query);
                            }
                        }
                        assertThat(unanswered).isEmpty();
                    });
        } finally {
            prometheus.destroyForcibly().waitFor();
        }
    }

    /** With the variables that Grafana would fill in. */
    private boolean hasNumber(String prometheus, String query) throws IOException, InterruptedException {
        String filled =
                query.replace("$job", "waybill").replace("$instance", ".*").replace("$__rate_interval", "1m");
        URI uri = URI.create(
                "http://" + prometheus + "/api/v1/query?query=" + URLEncoder.encode(filled, StandardCharsets.UTF_8));
        HttpResponse<String> answer = http.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString());
        return answer.statusCode() == 200
                && JsonUtil.mapper().readTree(answer.body()).findValues("value").stream()
                        .anyMatch(sample -> !sample.path(1).asText().equals("NaN"));
    }

    @Test
    void aRebasedCommitIsCountedOnceHoweverOftenItIsSent() throws Exception {
        commitTwiceAndConflict("sacks");
        UUID key = newKey();
        assertThat(append("sacks", key, "{\"base-snapshot-id\": null}")).isEqualTo(200);
        assertThat(append("sacks", key, "{\"base-snapshot-id\": null}")).isEqualTo(200);

        assertThat(cluster.uris())
                .flatMap(node -> scrape(node).lines().toList())
                .containsOnlyOnce("waybill_commits_rebased_total 1.0");
    }

    @Test
    void theConsoleShowsTheClusterItsTablesAndItsKeys() throws Exception {
        UUID key = commitTwiceAndConflict("parcels");
        String snapshot = "" + snapshotOf("parcels");
        try (Browser browser = new Browser(operator.node())) {
            browser.awaitText("3 of 3", "leader", "depot.parcels", "writer " + MARKUP);
            browser.followSlowly("depot.parcels").awaitText("2 of 2 snapshots", snapshot, MARKUP, "writer " + MARKUP);
            browser.follow("depot").follow("v1.2").follow(MARKUP).awaitText("No snapshots yet");
            browser.submit("key", key.toString()).awaitText("committed", snapshot);
            assertThat(browser.errors()).isEmpty();
            browser.submit("key", MARKUP).awaitText("UUIDv7");
        }
    }

    @Test
    void theCliTheConsoleAndTheMetricsReportATableThatNeedsCompacting() throws Exception {
        catalog.createNamespace(Namespace.of("yard"));
        Table table = catalog.createTable(TableIdentifier.of("yard", MARKUP + "\033[2J"), SCHEMA);
        AppendFiles append = table.newAppend();
        Lake.files(table, 150).forEach(append::appendFile);
        append.commit();

        assertThat(operator.run("table", "health", "yard").output())
                .contains("Tables: 1. With small-files: 1.", "yard." + MARKUP, "1.5", "Run the compaction job")
                .doesNotContain("\033");
        assertThat(operator.json("table", "health").at("/ranking/0/data-files").asInt())
                .isEqualTo(150);
        await().atMost(Duration.ofMinutes(3))
                .pollInterval(Duration.ofSeconds(1))
                .untilAsserted(() -> assertThat(scrape(operator.node()))
                        .contains("waybill_health_tables{finding=\"small-files\"} 1.0")
                        .contains("waybill_health_worst_score{finding=\"small-files\"} 1.5"));
        try (Browser browser = new Browser(operator.node())) {
            browser.follow("Health").awaitText("yard." + MARKUP, "150 data files", "Run the compaction job");
            browser.follow("delete-files").awaitText("None.");
            assertThat(browser.errors()).isEmpty();
        }
    }

    /** Creates a table, and sends it two commits, a replay and a conflict. Returns the second commit's key. */
    private double total(String series) throws Exception {
        double sum = 0;
        for (URI node : cluster.uris()) {
            sum += scrape(node)
                    .lines()
                    .filter(line -> line.startsWith(series + " "))
                    .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                    .sum();
        }
        return sum;
    }

    private UUID commitTwiceAndConflict(String table) throws Exception {
        catalog.createTable(TableIdentifier.of(DEPOT, table), SCHEMA);
        UUID second = newKey();
        assertThat(append(table, newKey(), "{}")).isEqualTo(200);
        assertThat(append(table, second, "{}")).isEqualTo(200);
        assertThat(append(table, second, "{}")).isEqualTo(200);
        assertThat(append(
                        table,
                        newKey(),
                        "{\"requirements\": [{\"type\": \"assert-current-schema-id\", \"current-schema-id\": 7}]}"))
                .isEqualTo(409);
        return second;
    }

    private int append(String table, UUID key, String body) throws Exception {
        URI uri = operator.node().resolve("/v1/namespaces/depot/tables/" + table + "/append");
        HttpRequest request = HttpRequest.newBuilder(uri)
                .headers(
                        Headers.KEY,
                        key.toString(),
                        Headers.CLIENT,
                        "writer " + MARKUP,
                        "Content-Type",
                        "application/json")
                .POST(BodyPublishers.ofString(body))
                .build();
        return http.send(request, BodyHandlers.discarding()).statusCode();
    }

    private String scrape(URI node) throws Exception {
        return http.send(HttpRequest.newBuilder(node.resolve("/metrics")).build(), BodyHandlers.ofString())
                .body();
    }

    private long snapshotOf(String table) {
        return catalog.loadTable(TableIdentifier.of(DEPOT, table))
                .currentSnapshot()
                .snapshotId();
    }

    private static UUID newKey() {
        return Keys.mint(System.currentTimeMillis(), new Random());
    }
}
