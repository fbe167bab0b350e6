package io.waybill.harness.operations;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import io.waybill.cli.ClusterPlan;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.cli.NodeClient;
import io.waybill.client.WaybillCatalog;
import io.waybill.client.WaybillTable;
import io.waybill.protocol.Ownership;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SerializableTable;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times loads and commits on a managed table with a window and a long history, in turns with a table that has the same
 * properties and only as many snapshots as the window. It runs only when named: {@code -Dtest=WindowBenchmark}.
 */
class WindowBenchmark {
    private static final int SNAPSHOTS = Integer.getInteger("snapshots", 1_000_000);
    private static final int WINDOW = 200;
    /** For each client. The catalog expires snapshots about every 30 s, so a shorter time may miss that. */
    private static final Duration MEASURED = Duration.ofSeconds(Integer.getInteger("seconds", 30));

    private static final int COMMITS_PER_TURN = 50;
    private static final int DEATHS = Integer.getInteger("deaths", 6);
    private static final Schema SCHEMA = new Schema(Types.NestedField.optional(1, "id", Types.LongType.get()));

    private final Map<String, Samples> results = new LinkedHashMap<>();
    private LocalCluster cluster;

    /** The long table and the new one, which have the same owner whichever node is down. */
    private List<TableIdentifier> pair;

    /** A third with that owner, which takes the cost of a cold JVM and of finding out that a node is gone. */
    private TableIdentifier scout;

    private record Samples(List<List<Double>> millis, double[] cpuMillis) {}

    /** With {@code -Ddir}, a later run uses the same history again. */
    @Test
    @Timeout(value = 1, unit = TimeUnit.HOURS)
    void window(@TempDir Path scratch) throws Exception {
        Path dir = Path.of(System.getProperty("dir", scratch.toString()));
        boolean isFilled = Files.exists(dir.resolve("full"));
        ClusterPlan plan = LocalCluster.in(dir).config("check-data-files", "false");
        Optional.ofNullable(Integer.getInteger("port")).ifPresent(plan::port);
        try (LocalCluster started = plan.start();
                WaybillCatalog ours = new WaybillCatalog()) {
            cluster = started;
            ours.initialize("ours", cluster.clientProperties());
            List<TableIdentifier> names = namesWithOneOwner();
            pair = names.subList(0, 2);
            scout = names.getLast();
            if (!isFilled) {
                fill(ours);
            }
            ours.setProperties(
                    scout.namespace(),
                    ImmutableMap.of("waybill.history.window", "" + WINDOW, "waybill.managed", "true"));
            try (RESTCatalog stock = stockClient()) {
                // The window waits until the cluster has agreed on its format.
                awaitLoad(stock, pair.getFirst());
                Map<String, Consumer<TableIdentifier>> commits = new LinkedHashMap<>();
                commits.put("stock load and append", name -> append(stock, name));
                commits.put("our load and append", name -> append(ours, name));
                commits.put("our load and row delta", name -> rowDelta(ours.loadTable(name)));
                startExpiring(ours.table(pair.getFirst()));
                commits.forEach(this::inTurns);
                readByRange(ours);
                for (int death = 0; death < DEATHS; death++) {
                    afterTheOwnersDeath(stock, death);
                }
            }
        } finally {
            results.forEach(WindowBenchmark::print);
        }
    }

    private void fill(WaybillCatalog ours) throws Exception {
        ours.createNamespace(scout.namespace());
        ours.createTable(scout, SCHEMA);
        pair.forEach(name -> ours.createTable(name, SCHEMA));
        pair.forEach(name -> append(ours, name));
        LongHistories.restoreWith(cluster, Map.of(pair.get(0), SNAPSHOTS, pair.get(1), WINDOW));
    }

    /** Sets a retention as long as the history, so that 60 snapshots fall due each second, as on a table in its steady state. */
    private void startExpiring(WaybillTable table) {
        String path = "/v1/namespaces/db/tables/" + pair.getFirst().name();
        NodeClient node = new NodeClient(cluster.uris(), Duration.ofMinutes(1));
        JsonNode oldest = node.get(path + "/history?forward=true&limit=2").get("entries");
        // The very first is real, and so dated after all the others.
        Map<String, Object> removal =
                Map.of("action", "remove-snapshots", "snapshot-ids", List.of(oldest.at("/0/snapshot-id")));
        node.post(path, Map.of("requirements", List.of(), "updates", List.of(removal)));
        long age = System.currentTimeMillis() - oldest.at("/1/timestamp-ms").asLong();
        table.updateProperties()
                .set(TableProperties.MAX_SNAPSHOT_AGE_MS, "" + age)
                .commit();
    }

    private void readByRange(WaybillCatalog ours) {
        List<Long> ids = Streams.stream(ours.table(pair.getFirst()).history())
                .skip(SNAPSHOTS / 50)
                .limit(10_001)
                .map(HistoryEntry::snapshotId)
                .toList();
        long earlier = ids.getFirst();
        long id = ids.getLast();
        time("our load and a snapshot by id", 0, 100, name -> ours.table(name).snapshot(id));
        time(
                "our load and 10,000 ancestors",
                0,
                10,
                name -> SnapshotUtil.snapshotIdsBetween(ours.table(name), earlier, id));
        time("our load and serializing", 0, 100, name -> SerializableTable.copyOf(ours.table(name)));
    }

    /** The first rounds only warm the JVMs up. */
    private void inTurns(String what, Consumer<TableIdentifier> commit) {
        inTurns("warming up", MEASURED.dividedBy(5), commit);
        inTurns(what, MEASURED, commit);
    }

    private void inTurns(String what, Duration duration, Consumer<TableIdentifier> commit) {
        long start = System.nanoTime();
        for (int round = 0; System.nanoTime() - start < duration.toNanos(); round++) {
            for (int turn = 0; turn < 2; turn++) {
                time(what, (round + turn) & 1, COMMITS_PER_TURN, commit);
            }
        }
    }

    /** The next owner may have stood by. The owner that comes back has nothing in memory. */
    private void afterTheOwnersDeath(RESTCatalog stock, int death) {
        LocalService owner = cluster.node(owners(scout).getFirst());
        owner.kill();
        firstCommits("stock, first after the owner's death", stock, death);
        owner.start().awaitReady();
        firstCommits("stock, first after its return", stock, death);
    }

    private void firstCommits(String what, RESTCatalog stock, int death) {
        awaitLoad(stock, scout);
        IntStream.range(0, 200).forEach(_ -> append(stock, scout));
        IntStream.range(0, 2).forEach(turn -> time(what, (death + turn) & 1, 1, name -> append(stock, name)));
    }

    private static void awaitLoad(RESTCatalog stock, TableIdentifier name) {
        await().atMost(Duration.ofMinutes(2)).ignoreExceptions().untilAsserted(() -> stock.loadTable(name));
    }

    private void time(String what, int table, int times, Consumer<TableIdentifier> commit) {
        Samples samples = results.computeIfAbsent(
                what, _ -> new Samples(List.of(new ArrayList<>(), new ArrayList<>()), new double[2]));
        samples.cpuMillis[table] -= cpuMillisOfNodes();
        for (int n = 0; n < times; n++) {
            long start = System.nanoTime();
            commit.accept(pair.get(table));
            samples.millis.get(table).add((System.nanoTime() - start) / 1e6);
        }
        samples.cpuMillis[table] += cpuMillisOfNodes();
    }

    private long cpuMillisOfNodes() {
        return cluster.nodes().stream()
                .filter(LocalService::isRunning)
                .flatMap(node -> ProcessHandle.of(node.process().pid()).stream())
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElseThrow().toMillis())
                .sum();
    }

    private static void print(String what, Samples samples) {
        for (int table = 0; table < 2 && !samples.millis.get(table).isEmpty(); table++) {
            List<Double> sorted = samples.millis.get(table).stream().sorted().toList();
            System.out.printf(
                    "%-38s %-4s n %4d  p50 %6.1f  p99 %6.1f  max %6.1f  nodes' CPU %6.2f ms%n",
                    what,
                    table == 0 ? "long" : "new",
                    sorted.size(),
                    sorted.get(sorted.size() / 2),
                    sorted.get(sorted.size() * 99 / 100),
                    sorted.getLast(),
                    samples.cpuMillis[table] / sorted.size());
        }
    }

    private static void append(RESTCatalog catalog, TableIdentifier name) {
        Table table = catalog.loadTable(name);
        table.newAppend().appendFile(file(table)).commit();
    }

    private static void rowDelta(Table table) {
        table.newRowDelta()
                .addRows(file(table))
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .validateNoConflictingDataFiles()
                .commit();
    }

    private static DataFile file(Table table) {
        return DataFiles.builder(table.spec())
                .withPath(table.location() + "/data/" + UUID.randomUUID() + ".parquet")
                .withFileSizeInBytes(1000)
                .withRecordCount(10)
                .build();
    }

    /** It talks to the one node that never owns these tables. */
    private RESTCatalog stockClient() {
        RESTCatalog stock = new RESTCatalog();
        stock.initialize(
                "stock",
                Map.of("uri", cluster.node(owners(scout).getLast()).uri().toString()));
        return stock;
    }

    private List<TableIdentifier> namesWithOneOwner() {
        List<String> wanted = owners(TableIdentifier.of("db", "t0"));
        return IntStream.iterate(0, n -> n + 1)
                .mapToObj(n -> TableIdentifier.of("db", "t" + n))
                .filter(name -> owners(name).equals(wanted))
                .limit(3)
                .toList();
    }

    /** The nodes in the order in which they would own a table. */
    private List<String> owners(TableIdentifier name) {
        return cluster.nodes().stream()
                .map(LocalService::id)
                .sorted((one, other) ->
                        Ownership.ownerOf(name, List.of(one, other)).equals(one) ? -1 : 1)
                .toList();
    }
}
