package io.waybill.engines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Resources;
import io.waybill.client.WaybillCatalog;
import io.waybill.engines.Site.Backend;
import io.waybill.harness.http.Courier;
import io.waybill.harness.http.Message;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two serializable MERGEs through Waybill's client are held in mid-work, each on a partition of its own, while a third gets 60
 * appends a second. One more append goes to the second MERGE's partition. It prints the appends' times, for runs with
 * {@code -Dmerges.seconds=600 -Dmerges.slow-blobs=true}.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BusyMergesTest {
    private static final Duration HELD = Duration.ofSeconds(Integer.getInteger("merges.seconds", 6));

    private final Processes processes = new Processes();
    private final List<HeldMerge> held = new ArrayList<>();
    private Site site;
    private Engine spark;
    private Engine otherSpark;
    private WaybillCatalog catalog;
    private int tables;

    /** A MERGE that has chosen its snapshot, and waits at a gate. */
    private record HeldMerge(Path gate, CompletableFuture<?> outcome) {
        static HeldMerge start(Engine spark, TableIdentifier table, int partition) throws IOException {
            Path gate = Checkout.workDirectory("gate");
            String merge = """
                    MERGE INTO %s t USING (SELECT gate('%s') AS id FROM range(1)) s ON t.part = %d AND t.id = s.id
                    WHEN MATCHED THEN UPDATE SET updates = updates + 1""".formatted(table, gate, partition);
            var outcome = CompletableFuture.runAsync(() -> spark.run(merge), Thread::startVirtualThread);
            await().atMost(Duration.ofMinutes(5))
                    .until(() -> outcome.isDone() || Files.exists(gate.resolve("reached")));
            assertThat(outcome).isNotDone();
            return new HeldMerge(gate, outcome);
        }

        void open() throws IOException {
            Files.write(gate.resolve("open"), new byte[0]);
        }

        void finish() throws IOException {
            open();
            outcome.join();
        }
    }

    @BeforeAll
    void start() throws IOException, InterruptedException {
        site = Site.shared(Backend.BLOB_SERVICE);
        CompletableFuture<Engine> other = processes.start(() -> Engine.spark(site, Client.WAYBILL));
        spark = processes.add(Engine.spark(site, Client.WAYBILL));
        otherSpark = other.join();
        catalog = processes.add(WaybillCatalog.builder()
                .build("appends", Map.of("uri", site.stockUri().toString())));
        spark.run("CREATE NAMESPACE busy");
        if (Boolean.getBoolean("merges.slow-blobs")) {
            try (Courier courier = new Courier(Duration.ofSeconds(10))) {
                courier.send(site.cluster().blob().uri(), Message.of("PUT", "/_control?median-ms=25&p99-ms=150"));
            }
        }
    }

    /** A MERGE that a failed case left waiting would keep its Spark from all later cases. */
    @AfterEach
    void openGates() throws IOException {
        for (HeldMerge merge : held) {
            merge.open();
        }
    }

    @AfterAll
    void killEverything() throws Exception {
        processes.close();
    }

    /** A managed table's window is far shorter than the MERGEs. */
    @ParameterizedTest
    @CsvSource({"copy-on-write, 2, false", "merge-on-read, 3, true", "merge-on-read, 3, false", "copy-on-write, 2, true"
    })
    void oneRequestLandsALongMergeOrRefusesItForASingleConflict(String mode, int format, boolean managed)
            throws Exception {
        TableIdentifier name = TableIdentifier.of("busy", "t" + tables++);
        String upkeep =
                ", 'waybill.managed' = 'true', 'waybill.history.window' = '100', 'waybill.history.window-ms' = '0'";
        spark.run("""
                CREATE TABLE %s (part int, id int, updates int) USING iceberg PARTITIONED BY (part) TBLPROPERTIES (
                'write.merge.mode' = '%s', 'format-version' = '%d'%s)""".formatted(name, mode, format, managed ? upkeep : ""));
        spark.run("INSERT INTO %s VALUES (0, 1, 0), (0, 2, 0), (2, 1, 0)".formatted(name));
        Table table = catalog.loadTable(name);
        long requestsBefore = commitRequests();

        try (Ingest ingest = new Ingest(table)) {
            ingest.await(HELD.dividedBy(30));
            int warm = ingest.sent();
            ingest.await(HELD.dividedBy(20));
            int begun = ingest.sent();
            HeldMerge valid = HeldMerge.start(spark, name, 0);
            held.add(valid);
            HeldMerge doomed = HeldMerge.start(otherSpark, name, 2);
            held.add(doomed);
            ingest.await(HELD.dividedBy(2));
            DataFile conflict = Ingest.newFile(table, 2);
            table.newAppend().appendFile(conflict).commit();
            ingest.await(HELD.dividedBy(2));

            int opened = ingest.sent();
            System.out.printf("%s, managed: %s%nBefore: %s%n", mode, managed, ingest.describe(warm, begun));
            valid.finish();
            int landed = ingest.sent();
            System.out.printf(
                    "Held: %s%nLanding: %s%n", ingest.describe(begun, opened), ingest.describe(opened, landed));
            assertThatThrownBy(doomed::finish).hasMessageContainingAll("ValidationException", conflict.location());
            System.out.printf("Refusing: %s%n", ingest.describe(landed, ingest.sent()));
            ingest.await(HELD.dividedBy(30));
            System.out.printf("From the first gate's opening: %s%n", ingest.describe(opened, ingest.sent()));
        }

        assertThat(commitRequests() - requestsBefore).isEqualTo(2);
        assertThat(spark.run("SELECT id, updates FROM %s WHERE part = 0 ORDER BY id".formatted(name)))
                .containsExactly("1|1", "2|0");
    }

    /** Our client sends a snapshot that it has built as a transaction, and nothing else here sends any. */
    private long commitRequests() throws IOException {
        long requests = 0;
        for (URI node : site.cluster().uris()) {
            requests += Resources.readLines(node.resolve("/metrics").toURL(), StandardCharsets.UTF_8).stream()
                    .filter(line -> line.matches("(?i)waybill_requests_seconds_count.*commit.?transaction.*"))
                    .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                    .sum();
        }
        return requests;
    }
}
