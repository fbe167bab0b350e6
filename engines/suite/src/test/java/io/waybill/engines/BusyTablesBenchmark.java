package io.waybill.engines;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.waybill.cli.LocalCluster;
import io.waybill.client.WaybillCatalog;
import io.waybill.harness.http.Courier;
import io.waybill.harness.http.Message;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Finds where one upkeep process falls behind tables with the streaming profile, on slow storage. It prints counts as it goes,
 * and at the end Trino must read the model's rows. docs/internals/testing.md has its settings.
 */
@Timeout(value = 1, unit = TimeUnit.DAYS)
class BusyTablesBenchmark {
    private static final int MINUTES = Integer.getInteger("busy.minutes", 5);
    private static final int TABLES = Integer.getInteger("busy.tables", 1);
    private static final int RATE = Integer.getInteger("busy.rate", 60);
    private static final int OLD_FILES = Integer.getInteger("busy.old-files", 0);
    private static final int UPSERT_PERCENT = Integer.getInteger("busy.upsert-percent", 0);
    private static final Duration BETWEEN_SAMPLES = Duration.ofSeconds(15);
    private static final int SINKS = 40;
    private static final int OLD_FILES_PER_COMMIT = 2000;

    private final Processes processes = new Processes();

    @AfterEach
    void killEverything() throws Exception {
        processes.close();
    }

    @Test
    void upkeepKeepsUp() throws Exception {
        Site site = Site.start(
                Site.Backend.BLOB_SERVICE,
                plan -> plan.config("archive.retention", "1m").config("check-data-files", "" + (OLD_FILES == 0)));
        LocalCluster cluster = processes.add(site.cluster());
        String uris = cluster.uris().stream().map(URI::toString).collect(Collectors.joining(","));
        WaybillCatalog catalog = processes.add(WaybillCatalog.builder()
                .build("orders", Map.of("uri", uris, "http-client.apache.max-connections", "500")));
        catalog.createNamespace(Namespace.of("sales"));
        List<Table> tables =
                IntStream.range(0, TABLES).mapToObj(i -> create(catalog, i)).toList();
        try (Courier courier = new Courier(Duration.ofSeconds(10))) {
            courier.send(cluster.blob().uri(), Message.of("PUT", "/_control?median-ms=25&p99-ms=150"));
        }

        cluster.upkeep().start();
        BlockingQueue<Long> commits = new LinkedBlockingQueue<>();
        List<Orders> writers = IntStream.range(0, TABLES)
                .mapToObj(i -> processes.add(new Orders(
                        tables.get(i),
                        UPSERT_PERCENT,
                        Stream.generate(() -> catalog.loadTable(name(i)))
                                .limit(UPSERT_PERCENT > 0 ? SINKS : 0)
                                .toList())))
                .toList();
        writers.forEach(orders -> orders.append(_ -> {}));
        writers.forEach(orders -> orders.start(RATE, commits::add));
        for (long start = System.nanoTime(); secondsSince(start) < 60L * MINUTES; ) {
            Thread.sleep(BETWEEN_SAMPLES);
            System.out.printf("%4d s  %s%n", secondsSince(start), sample(tables, commits));
        }
        writers.forEach(Orders::close);
        System.out.println(Files.readString(cluster.upkeep().log()));

        Engine trino = processes.start(() -> Engine.trino(site)).join();
        for (int i = 0; i < TABLES; i++) {
            long start = System.nanoTime();
            List<String> rows = trino.run("SELECT id, revision FROM waybill.%s WHERE id >= 0".formatted(name(i)));
            System.out.printf("Trino read %d rows in %d s%n", rows.size(), secondsSince(start));
            assertThat(writers.get(i).failures).isEmpty();
            assertThat(rows.stream().sorted().toList())
                    .isEqualTo(writers.get(i).rows().stream().sorted().toList());
        }
    }

    private static TableIdentifier name(int number) {
        return TableIdentifier.of("sales", "orders" + number);
    }

    /** Its old files are of the target size, in the same partitions as the new ones, and exist only in manifests. */
    private static Table create(WaybillCatalog catalog, int number) {
        Table table = catalog.createTable(
                name(number),
                Orders.SCHEMA,
                Orders.SPEC,
                Map.of(
                        "waybill.profile", "streaming",
                        "waybill.managed.grace-ms", "20000",
                        "history.expire.max-snapshot-age-ms", "150000"));
        for (int first = 0; first < OLD_FILES; first += OLD_FILES_PER_COMMIT) {
            AppendFiles append = table.newAppend();
            for (long file = first; file < first + OLD_FILES_PER_COMMIT; file++) {
                Map<Integer, ByteBuffer> id = Map.of(1, Conversions.toByteBuffer(Types.LongType.get(), -1 - file));
                append.appendFile(DataFiles.builder(Orders.SPEC)
                        .withPath(table.location() + "/data/old-" + file + ".parquet")
                        .withPartitionPath("part=" + file % Orders.PARTITIONS)
                        .withFileSizeInBytes(512L << 20)
                        .withMetrics(new Metrics(1L, null, Map.of(1, 1L), Map.of(1, 0L), null, id, id))
                        .build());
            }
            append.commit();
        }
        return table;
    }

    private static String sample(List<Table> tables, BlockingQueue<Long> commits) {
        List<Long> millis = new ArrayList<>();
        commits.drainTo(millis);
        Map<Integer, Double> times = millis.isEmpty()
                ? Map.of()
                : Quantiles.percentiles().indexes(50, 99).compute(millis);
        tables.forEach(Table::refresh);
        return "%d commits, p50 %.0f ms, p99 %.0f ms; new data files %s, delete files %s, manifests %s"
                .formatted(
                        millis.size(),
                        times.get(50),
                        times.get(99),
                        tables.stream()
                                .map(it -> total(it, "total-data-files") - OLD_FILES)
                                .toList(),
                        tables.stream()
                                .map(it -> total(it, "total-delete-files"))
                                .toList(),
                        tables.stream()
                                .map(it -> it.currentSnapshot()
                                        .allManifests(it.io())
                                        .size())
                                .toList());
    }

    private static long total(Table table, String name) {
        return Long.parseLong(table.currentSnapshot().summary().get(name));
    }

    private static long secondsSince(long startNanos) {
        return Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    }
}
