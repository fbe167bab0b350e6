package io.waybill.harness.protocol;

import static io.waybill.harness.protocol.Bodies.append;
import static io.waybill.harness.protocol.Bodies.commit;
import static io.waybill.harness.protocol.Bodies.createTable;
import static io.waybill.harness.protocol.Bodies.schema;
import static io.waybill.harness.protocol.Bodies.setProperty;
import static io.waybill.harness.protocol.Bodies.setSchema;
import static io.waybill.harness.protocol.Bodies.stagedCreate;
import static io.waybill.harness.protocol.Bodies.standard;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.catalog.Lake;
import io.waybill.cli.LocalCluster;
import io.waybill.harness.protocol.Rest.Answer;
import io.waybill.storage.s3.LeanS3FileIO;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times each endpoint, small and large, on three nodes. Not part of the suite: see docs/reference/endpoints.md. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EndpointBenchmark {
    private static LocalCluster cluster;
    private static RESTCatalog catalog;
    private static Rest node;
    private static Stopwatch watch;

    private final String namespace = "n" + UUID.randomUUID();
    private final String base = "/v1/namespaces/" + namespace;

    EndpointBenchmark() {
        catalog.createNamespace(Namespace.of(namespace));
    }

    @BeforeAll
    static void start(@TempDir Path dir) {
        cluster = LocalCluster.in(dir).jvmOptions("-Xmx3g").start();
        node = Rest.at(cluster.uris().getFirst()).with("Content-Type", "application/json");
        Map<String, String> properties = new HashMap<>(cluster.clientProperties());
        properties.put("io-impl", LeanS3FileIO.class.getName());
        catalog = new RESTCatalog();
        catalog.initialize("waybill", properties);
        EndpointBenchmark small = new EndpointBenchmark();
        watch = new Stopwatch(node, many(12, i -> small.pathOf(small.newTable())));
        // Until the JVMs have compiled the common paths.
        many(3_000, i -> node.post(watch.smallTables().get(i % 12), commit(setProperty(i))));
    }

    @AfterAll
    static void stop() throws IOException {
        catalog.close();
        cluster.close();
    }

    @Test
    @Order(1)
    void names() {
        watch.time("Create a namespace", 200, i -> post("/v1/namespaces", "{\"namespace\": [\"s" + i + "\"]}"));
        watch.time("Drop a namespace", 204, i -> delete("/v1/namespaces/s" + i));
        watch.time("Create a table", 200, i -> post(base + "/tables", createTable("a" + i, 30)));
        watch.time("Rename a table", 204, i -> post("/v1/tables/rename", rename("a" + i, "b" + i)));
        watch.time("Drop a table", 204, i -> delete(base + "/tables/b" + i));
        watch.time("Undrop a table", 204, i -> post(base + "/tables/b" + i + "/undrop", ""));
        watch.time("Look up a key", 200, _ -> get("/v1/keys/" + Rest.newKey()));
        assertThat(catalog.listTables(Namespace.of(namespace))).hasSize(Stopwatch.ROUNDS);
    }

    @ParameterizedTest
    @Order(2)
    @ValueSource(ints = {30, 5_000})
    void views(int columns) {
        String label = " a view of %,d columns".formatted(columns);
        String version = """
                {"version-id": 1, "schema-id": 0, "timestamp-ms": %d, "summary": {}, "default-namespace": [],
                 "representations": [{"type": "sql", "dialect": "spark", "sql": "select"}]}""".formatted(System.currentTimeMillis());
        watch.time("Create" + label, 200, i -> post(base + "/views", """
                {"name": "v%d", "schema": %s, "view-version": %s, "properties": {}}""".formatted(i, schema(columns), version)));
        watch.time("Replace" + label, 200, i -> post(base + "/views/v" + i, commit(setProperty(i))));
        Answer view = watch.time("Load" + label, 200, _ -> get(base + "/views/v0"));
        assertThat(view.json().at("/metadata/schemas/0/fields")).hasSize(columns);
        assertThat(view.json().at("/metadata/properties/round").asText()).isEqualTo("0");
    }

    @ParameterizedTest
    @Order(3)
    @ValueSource(ints = {30, 500, 5_000})
    void columns(int columns) {
        String label = ", %,d columns".formatted(columns);
        String path = base + "/tables/w0";
        watch.time("Create" + label, 200, i -> post(base + "/tables", createTable("w" + i, columns)));
        Table table = catalog.loadTable(TableIdentifier.of(namespace, "w0"));
        watch.time("Load" + label, 200, _ -> get(path));
        watch.time("Append" + label, 200, _ -> post(path + "/append", append(table, newFiles(table, 1))));
        watch.time("Standard commit" + label, 200, _ -> post(path, standard(table, newFiles(table, 1))));
        watch.time("Add a column" + label, 200, i -> post(path, setSchema(columns + 1 + i)));
        IntStream.range(Stopwatch.ROUNDS, 50).forEach(i -> node.post(path, setSchema(columns + 1 + i)));
        watch.time("Add a column after 50 others" + label, 200, i -> post(path, setSchema(columns + 51 + i)));
        watch.time("Append after them" + label, 200, _ -> post(path + "/append", append(table, newFiles(table, 1))));
        table.refresh();
        assertThat(table.schema().columns()).hasSize(columns + 50 + Stopwatch.ROUNDS);
        assertThat(table.newScan().planFiles()).hasSize(3 * Stopwatch.ROUNDS);
    }

    @ParameterizedTest
    @Order(4)
    @ValueSource(ints = {1, 1_000, 10_000})
    void files(int count) {
        String label = ", %,d file%s".formatted(count, count == 1 ? "" : "s");
        List<Table> appended = many(Stopwatch.ROUNDS, _ -> newTable());
        List<Table> committed = many(Stopwatch.ROUNDS, _ -> newTable());
        List<DataFile> files = newFiles(appended.getFirst(), count);
        String append = append(appended.getFirst(), files);
        watch.time("Append" + label, 200, i -> post(pathOf(appended.get(i)) + "/append", append));
        watch.time("The same under a new key" + label, 422, i -> post(pathOf(appended.get(i)) + "/append", append));
        watch.time(
                "Standard commit" + label, 200, i -> post(pathOf(committed.get(i)), standard(committed.get(i), files)));
        watch.time("Compaction" + label, 200, i -> {
            Table table = committed.get(i);
            table.refresh();
            RewriteFiles rewrite = table.newRewrite().addFile(Lake.file(table));
            files.forEach(rewrite::deleteFile);
            return post(pathOf(table), Commit.of(table, rewrite.apply()).body());
        });
        appended.getLast().refresh();
        committed.getLast().refresh();
        assertThat(appended.getLast().newScan().planFiles()).hasSize(count);
        assertThat(committed.getLast().newScan().planFiles()).hasSize(1);
    }

    @ParameterizedTest
    @Order(5)
    @ValueSource(ints = {2, 10, 100})
    void transactions(int count) {
        List<Table> tables = many(count, _ -> newTable());
        watch.time(
                "Transaction, %,d tables".formatted(count),
                204,
                _ -> post(
                        "/v1/transactions/commit",
                        transaction(
                                count,
                                i -> nameOf(tables.get(i)),
                                i -> standard(tables.get(i), newFiles(tables.get(i), 1)))));
        tables.forEach(table -> assertThat(Commit.historyOf(table)).hasSize(Stopwatch.ROUNDS));
    }

    @ParameterizedTest
    @Order(6)
    @ValueSource(ints = {10, 10_000})
    void histories(int snapshots) {
        String label = ", %,d snapshots".formatted(snapshots);
        Table table = newTable();
        many(snapshots, _ -> node.post(pathOf(table) + "/append", append(table, newFiles(table, 1))));
        String file = node.get(pathOf(table)).json().get("metadata-location").asText();
        Answer registered = watch.time("Register" + label, 200, i -> post(base + "/register", """
                {"name": "r%d", "metadata-location": "%s"}""".formatted(i, file)));
        assertThat(registered.json().at("/metadata/snapshots")).hasSize(snapshots);
        String removal = commit(Commit.historyOf(table).stream()
                .limit(snapshots - 1)
                .map(id -> "{\"action\": \"remove-snapshots\", \"snapshot-ids\": [" + id + "]}")
                .collect(joining(",")));
        Answer expired = watch.time("Expire all but one" + label, 200, i -> post(base + "/tables/r" + i, removal));
        assertThat(expired.json().at("/metadata/snapshots")).hasSize(1);
    }

    /** Last, because the nodes go on to write all these tables' metadata files. */
    @ParameterizedTest
    @Order(7)
    @ValueSource(ints = {1_000, 30_000, 300_000})
    void listings(int count) {
        for (int first = 0; first < count; first += 1_000) {
            int from = first;
            String body = transaction(1_000, i -> "table_" + (from + i), _ -> stagedCreate(cluster.warehouse()));
            assertThat(node.post("/v1/transactions/commit", body).status()).isEqualTo(204);
        }
        String label = " of %,d tables".formatted(count);
        Answer all = watch.time("List all" + label, 200, _ -> get(base + "/tables"));
        watch.time("List the first 1,000" + label, 200, _ -> get(base + "/tables?pageToken=&pageSize=1000"));
        watch.time("List the views among all" + label, 200, _ -> get(base + "/views"));
        List<JsonNode> paged = new ArrayList<>();
        for (String token = ""; token != null; ) {
            JsonNode page = node.get(base + "/tables?pageToken=" + token).json();
            page.get("identifiers").forEach(paged::add);
            token = page.get("next-page-token").textValue();
        }
        assertThat(paged)
                .hasSize(count)
                .isEqualTo(all.json().get("identifiers").valueStream().toList());
    }

    private Table newTable() {
        return catalog.createTable(TableIdentifier.of(namespace, "t" + UUID.randomUUID()), Commit.SCHEMA);
    }

    private String pathOf(Table table) {
        return base + "/tables/" + nameOf(table);
    }

    private String identifier(String name) {
        return "{\"namespace\": [\"%s\"], \"name\": \"%s\"}".formatted(namespace, name);
    }

    private String rename(String from, String to) {
        return "{\"source\": %s, \"destination\": %s}".formatted(identifier(from), identifier(to));
    }

    private String transaction(int count, IntFunction<String> name, IntFunction<String> commit) {
        List<String> changes = many(
                count,
                i -> "{\"identifier\": " + identifier(name.apply(i)) + ","
                        + commit.apply(i).substring(1));
        return "{\"table-changes\": [" + String.join(",", changes) + "]}";
    }

    private static String nameOf(Table table) {
        return table.name().substring(table.name().lastIndexOf('.') + 1);
    }

    private static List<DataFile> newFiles(Table table, int count) {
        return many(count, _ -> Lake.file(table));
    }

    private static Supplier<Answer> get(String path) {
        return () -> node.get(path);
    }

    private static Supplier<Answer> post(String path, String body) {
        return () -> node.keyed(Rest.newKey()).post(path, body);
    }

    private static Supplier<Answer> delete(String path) {
        return () -> node.keyed(Rest.newKey()).send("DELETE", path, "");
    }

    private static <T> List<T> many(int count, IntFunction<T> work) {
        return IntStream.range(0, count)
                .boxed()
                .gather(Gatherers.mapConcurrent(32, work::apply))
                .toList();
    }
}
