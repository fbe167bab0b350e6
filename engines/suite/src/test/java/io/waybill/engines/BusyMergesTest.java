package io.waybill.engines;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import com.google.common.math.Quantiles;
import io.waybill.client.WaybillCatalog;
import io.waybill.engines.Site.Backend;
import io.waybill.harness.http.Courier;
import io.waybill.harness.http.Message;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

/**
 * Spark updates one partition, serializably, while another gets 60 appends a second. Each MERGE must land at its first
 * request. It prints the times, for runs with {@code -Dmerges=1 -Dmerges.rows=20000000 -Dmerges.slow-blobs=true}.
 */
class BusyMergesTest {
    private static final int MERGES = Integer.getInteger("merges", 2);
    /** Spark hashes this many rows after it has chosen its snapshot, which makes a MERGE as slow as wanted. */
    private static final long SOURCE_ROWS = Long.getLong("merges.rows", 100_000);

    private static final boolean SLOW_BLOBS = Boolean.getBoolean("merges.slow-blobs");

    @Test
    void everyMergeLandsAtItsFirstRequest() throws Exception {
        Site site = Site.shared(Backend.BLOB_SERVICE);
        String namespace = "busy";
        try (Engine spark = Engine.spark(site, Client.WAYBILL);
                WaybillCatalog catalog = WaybillCatalog.builder()
                        .build("appends", Map.of("uri", site.stockUri().toString()))) {
            spark.run("CREATE NAMESPACE " + namespace);
            for (String mode : List.of("copy-on-write", "merge-on-read")) {
                TableIdentifier name = TableIdentifier.of(namespace, mode.replace('-', '_'));
                spark.run("""
                        CREATE TABLE %s (part int, id int, updates int) USING iceberg PARTITIONED BY (part) TBLPROPERTIES (
                        'write.merge.mode' = '%s', 'format-version' = '%d')""".formatted(name, mode, mode.equals("merge-on-read") ? 3 : 2));
                spark.run("INSERT INTO %s VALUES (0, 1, 0), (0, 2, 0)".formatted(name));
                Table table = catalog.loadTable(name);
                if (SLOW_BLOBS) {
                    slowDown(site);
                    appendDuring(table, () -> sleepUninterruptibly(Duration.ofSeconds(5)));
                    System.out.printf(
                            "Alone: %s%n", appendDuring(table, () -> sleepUninterruptibly(Duration.ofSeconds(20))));
                }

                String merge = """
                        MERGE INTO %s t USING (SELECT int(max(sha2(string(id), 512)) > '') AS id FROM range(0, %d, 1, 1)) s
                        ON t.part = 0 AND t.id = s.id
                        WHEN MATCHED THEN UPDATE SET updates = updates + 1""".formatted(name, SOURCE_ROWS);
                long requestsBefore = commitRequests(site);
                Stopwatch merging = Stopwatch.createStarted();
                String times =
                        appendDuring(table, () -> IntStream.range(0, MERGES).forEach(_ -> spark.run(merge)));

                System.out.printf("Beside %d MERGEs, %s, in %s: %s%n", MERGES, mode, merging, times);
                assertThat(commitRequests(site) - requestsBefore).isEqualTo(MERGES);
                assertThat(spark.run("SELECT id, updates FROM %s WHERE part = 0 ORDER BY id".formatted(name)))
                        .containsExactly("1|" + MERGES, "2|0");
            }
        }
    }

    /** Our client sends a snapshot that it has built as a transaction, and nothing else here sends any. */
    private static long commitRequests(Site site) throws IOException {
        long requests = 0;
        for (URI node : site.cluster().uris()) {
            requests += Resources.readLines(node.resolve("/metrics").toURL(), StandardCharsets.UTF_8).stream()
                    .filter(line -> line.matches("(?i)waybill_requests_seconds_count.*commit.?transaction.*"))
                    .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                    .sum();
        }
        return requests;
    }

    /** For the rest of the run, which should have no other test. */
    private static void slowDown(Site site) throws IOException, InterruptedException {
        try (Courier courier = new Courier(Duration.ofSeconds(10))) {
            courier.send(site.cluster().blob().uri(), Message.of("PUT", "/_control?median-ms=25&p99-ms=150"));
        }
    }

    /** Checks that every append has landed, and returns their times. */
    private static String appendDuring(Table table, Runnable work) throws ExecutionException, InterruptedException {
        long before = appendedTo(table);
        Queue<Future<Long>> appends = new ConcurrentLinkedQueue<>();
        try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor();
                ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor()) {
            var _ = clock.scheduleAtFixedRate(
                    () -> appends.add(writers.submit(() -> append(table))), 0, 1_000_000 / 60, MICROSECONDS);
            work.run();
        }
        List<Long> millis = new ArrayList<>();
        for (Future<Long> each : appends) {
            millis.add(each.get());
        }
        assertThat(appendedTo(table) - before).isEqualTo(millis.size());
        return "%d appends, by percentile %s ms"
                .formatted(
                        millis.size(), Quantiles.percentiles().indexes(50, 99).compute(millis));
    }

    /** Nobody reads the file. Returns how long the commit took. */
    private static long append(Table table) throws IOException {
        String location = table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet");
        try (OutputStream out = table.io().newOutputFile(location).createOrOverwrite()) {
            out.write(0);
        }
        DataFile file = DataFiles.builder(table.spec())
                .withPath(location)
                .withPartitionPath("part=1")
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .build();
        long start = System.nanoTime();
        table.newAppend().appendFile(file).commit();
        return Duration.ofNanos(System.nanoTime() - start).toMillis();
    }

    private static int appendedTo(Table table) {
        table.refresh();
        return Iterables.size(
                table.newScan().filter(Expressions.equal("part", 1)).planFiles());
    }
}
