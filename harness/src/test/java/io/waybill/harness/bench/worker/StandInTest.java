package io.waybill.harness.bench.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.NodeClient;
import io.waybill.harness.bench.Workloads;
import io.waybill.harness.bench.client.Client;
import io.waybill.harness.bench.client.Clients;
import io.waybill.harness.bench.client.Freshness;
import io.waybill.harness.bench.client.Session;
import io.waybill.harness.bench.log.Findings;
import io.waybill.harness.bench.setup.Warehouse;
import io.waybill.harness.bench.worker.Wiretap.Heard;
import io.waybill.harness.bench.workload.Arrival;
import io.waybill.harness.bench.workload.Group.Habits;
import io.waybill.harness.bench.workload.Group.Output;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Operation;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Run.Target;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.harness.bench.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.io.FileIO;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stand-in and Iceberg's own client do the same operations on like tables, and must leave the same traces. */
class StandInTest {
    private static final ObjectMapper JSON = new ObjectMapper().enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);

    @TempDir
    static Path folder;

    private static LocalCluster cluster;

    private record Traces(List<String> requests, List<String> reports, List<String> storage) {}

    private Stage stage;
    private long nextId;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.in(folder.resolve("cluster"))
                .brief()
                .nodes(1)
                .config("warehouse", folder.resolve("warehouse").toString())
                .start();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sendsTheSameRequestsAndLeavesTheSameFiles(boolean strict) throws IOException {
        Traces real = traces(cluster, "real_" + (strict ? 1 : 0), strict, true);
        Traces standIn = traces(cluster, "sham_" + (strict ? 1 : 0), strict, false);

        assertThat(String.join("\n", real.requests()))
                .contains("-> 304", "transactions/commit", "remove-snapshots", "add-schema");
        assertThat(standIn.requests()).containsExactlyElementsOf(real.requests());
        assertThat(standIn.reports()).containsExactlyElementsOf(real.reports());
        assertThat(standIn.storage()).containsExactlyElementsOf(real.storage());
    }

    @Test
    void makesTheSameRequestsToStorage() throws IOException {
        try (LocalCluster onS3 =
                LocalCluster.in(folder.resolve("s3")).brief().nodes(1).start()) {
            Traces real = traces(onS3, "real", false, true);

            assertThat(real.storage()).anyMatch(count -> count.startsWith("HEAD"));
            assertThat(traces(onS3, "sham", false, false).storage()).isEqualTo(real.storage());
        }
    }

    /** Every operation, a race that the client loses, and under strict commits enough appends for a merge. */
    private void perform(Client client, Client other, Wiretap wire, boolean strict) {
        client.load(0);
        for (Operation operation : List.of(
                Operation.APPEND,
                Operation.OVERWRITE,
                Operation.DELETE,
                Operation.APPEND,
                Operation.COMPACTION,
                Operation.EXPIRE)) {
            commit(client, operation, 0);
        }
        wire.rival.set(() -> commit(other, Operation.APPEND, 0));
        commit(client, Operation.APPEND, 0);
        commit(client, Operation.SCHEMA_CHANGE, 0);
        commit(client, Operation.APPEND, 0);
        commit(client, Operation.MULTI_TABLE, 0, 1);
        for (int appends = 0; strict && appends < 100; appends++) {
            commit(client, Operation.APPEND, 1);
        }
    }

    private void commit(Client client, Operation operation, Integer... tables) {
        long id = nextId++;
        new Commit(
                        stage,
                        client,
                        new Arrival(id, 0, 0, operation, List.of(tables), 0, id),
                        Output.PLAIN,
                        Map.of(),
                        new SplittableRandom(id))
                .run();
    }

    private Traces traces(LocalCluster cluster, String namespace, boolean strict, boolean real) throws IOException {
        Workload workload = WorkloadFile.read(
                Workloads.with(folder, "/tables/few", "{\"count\": 2, \"columns\": [5, 5], \"snapshots\": [3, 3]}"), 1);
        Target direct = new Target(cluster.uris(), true, Map.of());
        try (Wiretap wire = new Wiretap(cluster.ports().spare(0), cluster.uris().getFirst());
                Clients untapped = new Clients(direct);
                Clients tapped = new Clients(
                        new Target(List.of(wire.uri()), true, Map.of("rest-metrics-reporting-enabled", "true")))) {
            Session session = untapped.session(0);
            Run run = PlainRuns.create(workload, strict, direct, namespace, session);
            Layout layout = run.layout();
            FileIO io = run.openStorage();
            stage = new Stage(
                    layout, io, new RunClock(System.nanoTime()), new Freshness(layout, new Findings()), new Findings());
            nextId = 100;
            JsonNode before = storageRequests(cluster);
            try (Client client = real
                    ? tapped.realStock(0, Habits.PATIENT, layout, io)
                    : Clients.standIn(tapped.session(0), layout, io)) {
                perform(client, Clients.standIn(session, layout, io), wire, strict);
                Awaitility.await()
                        .atMost(Duration.ofMinutes(1))
                        .until(() -> wire.heard.stream()
                                        .filter(StandInTest::isReport)
                                        .count()
                                == (strict ? 109 : 9));
            }
            return new Traces(
                    wire.heard.stream()
                            .filter(heard -> !isReport(heard))
                            .map(heard -> describe(heard, run))
                            .toList(),
                    wire.heard.stream()
                            .filter(StandInTest::isReport)
                            .map(heard -> describe(heard, run))
                            .sorted()
                            .toList(),
                    run.root().startsWith("s3")
                            ? storageRequests(cluster)
                                    .propertyStream()
                                    .map(count -> count.getKey() + " "
                                            + (count.getValue().asLong()
                                                    - before.path(count.getKey())
                                                            .asLong()))
                                    .sorted()
                                    .toList()
                            : files(run));
        }
    }

    private static JsonNode storageRequests(LocalCluster cluster) {
        return new NodeClient(List.of(cluster.blob().uri()), Duration.ofMinutes(1))
                .get("/_control")
                .path("callers")
                .path(Warehouse.CALLER);
    }

    private static boolean isReport(Heard heard) {
        return heard.path().endsWith("/metrics");
    }

    private static String describe(Heard heard, Run run) {
        try {
            Map<String, String> headers = new TreeMap<>(heard.headers());
            // The encodings offered besides gzip depend on the class path.
            headers.computeIfPresent("accept-encoding", (_, offered) -> "gzip: " + offered.contains("gzip"));
            Stream.of("if-none-match", "waybill-client").forEach(name -> headers.replace(name, "some"));
            String body =
                    heard.body().isEmpty() ? "" : JSON.writeValueAsString(JSON.readValue(heard.body(), Map.class));
            return blur(
                    heard.method() + " " + heard.path() + " " + headers + " " + body + " -> " + heard.status(), run);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    /** Every file but the catalog's metadata files, with what Avro reads from it. */
    private static List<String> files(Run run) throws IOException {
        List<String> files = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(Path.of(run.root().replaceFirst("^file:", "")))) {
            for (Path path : paths.filter(path -> path.toString().matches(".*\\.(avro|parquet)"))
                    .toList()) {
                files.add(blur(path + (path.toString().endsWith(".avro") ? avro(path) : ""), run));
            }
        }
        return files.stream().sorted().toList();
    }

    private static String avro(Path path) throws IOException {
        try (var file = new DataFileReader<>(path.toFile(), new GenericDatumReader<>())) {
            StringBuilder text = new StringBuilder(file.getSchema().toString());
            file.getMetaKeys().stream()
                    .filter(key -> !key.startsWith("avro.") && !key.equals("iceberg.schema"))
                    .sorted()
                    .forEach(key -> text.append(key).append(new String(file.getMeta(key), UTF_8)));
            file.forEach(text::append);
            return text.toString();
        }
    }

    /** Takes out what is random, or a time, or depends on how well a random id compresses. */
    private static String blur(String text, Run run) {
        return text.replace(run.root(), "ROOT")
                .replace(run.namespace(), "NAMESPACE")
                .replaceAll("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}", "UUID")
                // Iceberg numbers the manifests that it rewrites in parallel as its threads happen to run.
                .replaceAll("-m\\d+\\.avro", "-mN.avro")
                .replaceAll("(wb-\\w+)-[\\p{XDigit}-]+", "$1-ID")
                .replaceAll("\\d{12,}", "ID")
                .replaceAll("(manifest_length\": |total-duration\":)\\d+", "$1N");
    }
}
