package io.waybill.harness.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.client.Event;
import io.waybill.client.Events;
import io.waybill.client.WaybillCatalog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;

/**
 * How long followers take to get an event, on a running cluster that is under some other load. It runs only when named:
 * {@code -Dtest=DeliveryBenchmark -Duri=...}, with {@code -Dtoken} on a secured cluster.
 */
class DeliveryBenchmark {
    private static final int PROBES = Integer.getInteger("probes", 500);
    private static final int OF_ALL = Integer.getInteger("followers", 3);
    private static final int OF_ONE_TABLE = Integer.getInteger("filtered", 30);

    private final TableIdentifier name = TableIdentifier.of("probe_" + UUID.randomUUID(), "probe");
    private final long[] sent = new long[PROBES];
    private final long[] acknowledged = new long[PROBES];

    private record Followed(List<Long> arrivals, long events) {}

    @Test
    void delivery() throws IOException, InterruptedException {
        Map<String, String> properties =
                Map.of("uri", System.getProperty("uri"), "token", System.getProperty("token", "none"));
        try (WaybillCatalog catalog = WaybillCatalog.builder().build("probe", properties)) {
            catalog.createNamespace(name.namespace());
            Table table = catalog.createTable(name, Commit.SCHEMA);
            var ofAll = start(OF_ALL, catalog.events());
            var ofOne = start(OF_ONE_TABLE, catalog.events().of(name));
            for (int i = 0; i < PROBES; i++) {
                sent[i] = System.nanoTime();
                table.newAppend().commit();
                acknowledged[i] = System.nanoTime();
                Thread.sleep(30 + i % 23);
            }
            report("of the catalog", ofAll);
            report("of one table", ofOne);
        }
    }

    private List<CompletableFuture<Followed>> start(int count, Events events) {
        String cursor = events.presentCursor();
        return IntStream.range(0, count)
                .mapToObj(_ -> CompletableFuture.supplyAsync(() -> follow(events, cursor), Thread::startVirtualThread))
                .toList();
    }

    private Followed follow(Events events, String start) {
        List<Long> arrivals = new ArrayList<>();
        long count = 0;
        for (String cursor = start; arrivals.size() < PROBES; ) {
            Events.Page page = events.after(cursor, Duration.ofSeconds(5));
            for (Event event : page.events()) {
                if (event.namespace().equals(name.namespace())) {
                    arrivals.add(System.nanoTime());
                }
            }
            count += page.events().size();
            cursor = page.cursor();
        }
        assertThat(arrivals).hasSize(PROBES);
        return new Followed(arrivals, count);
    }

    private void report(String scope, List<CompletableFuture<Followed>> followers) {
        List<Followed> all = followers.stream().map(CompletableFuture::join).toList();
        System.out.printf(
                "%d followers %s, %.0f events/s each: %s after the acknowledgment, %s after the sending%n",
                all.size(),
                scope,
                all.getFirst().events * 1e9 / (acknowledged[PROBES - 1] - sent[0]),
                delays(all, acknowledged),
                delays(all, sent));
    }

    /** The first fifth warms the followers up. */
    private static String delays(List<Followed> all, long[] since) {
        double[] millis = all.stream()
                .flatMapToDouble(one ->
                        IntStream.range(PROBES / 5, PROBES).mapToDouble(i -> (one.arrivals.get(i) - since[i]) / 1e6))
                .sorted()
                .toArray();
        return "p50 %.0f, p99 %.0f, max %.0f ms"
                .formatted(millis[millis.length / 2], millis[millis.length * 99 / 100], millis[millis.length - 1]);
    }
}
