package io.waybill.harness.bench.meter;

import static io.waybill.harness.bench.workload.Workload.micros;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.harness.bench.report.ClusterRecord;
import io.waybill.harness.bench.report.Outage;
import io.waybill.harness.bench.setup.Warehouse;
import io.waybill.harness.bench.worker.RunClock;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.http.Answer;
import io.waybill.harness.http.Courier;
import io.waybill.harness.http.Message;
import io.waybill.ledger.raft.RaftStatus;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Asks the nodes and blob services, over the network, what only they know of a run. */
public final class ClusterMeter {
    private static final Pattern TERM = Pattern.compile("^waybill_term (\\S+)", Pattern.MULTILINE);
    private static final Pattern COUNT = Pattern.compile(
            "^waybill_(ledger_reads|ledger_writes|forwards|allocated_bytes)_total\\S* (\\S+)", Pattern.MULTILINE);
    private static final Pattern STARTED = Pattern.compile("^process_start_time_seconds (\\S+)", Pattern.MULTILINE);
    private static final long EVERY_MICROS = 200_000;

    private final Run run;
    private final RunClock clock;
    private final Courier courier;
    private final List<URI> blobServices;

    private ClusterMeter(Run run, RunClock clock, Courier courier) {
        this.run = run;
        this.clock = clock;
        this.courier = courier;
        this.blobServices = Warehouse.blobServices(run.storage());
    }

    /** Returns once the run is over. */
    public static ClusterRecord measure(Run run, RunClock clock, Supplier<List<Outage>> outages) {
        try (Courier courier = new Courier(Duration.ofSeconds(10));
                ExecutorService threads = Executors.newCachedThreadPool()) {
            ClusterMeter meter = new ClusterMeter(run, clock, courier);
            var faults = CompletableFuture.supplyAsync(outages, threads);
            var writes = meter.blobServices.stream()
                    .map(service -> CompletableFuture.supplyAsync(() -> meter.writeP99Millis(service), threads))
                    .toList();
            OptionalLong firstTerm = meter.term();
            clock.sleepUntil(micros(run.workload().warmupSeconds()));
            Map<String, Long> before = meter.storageCounts();
            List<String> metricsBefore = meter.metrics();
            clock.sleepUntil(micros(run.workload().durationSeconds()));
            Map<String, Long> counts = meter.storageCounts();
            counts.replaceAll((name, count) -> count - before.getOrDefault(name, 0L));
            Map<String, Double> nodeCounts = countsBetween(metricsBefore, meter.metrics());
            List<Outage> seen = faults.join();
            OptionalLong lastTerm = meter.term();
            return new ClusterRecord(
                    seen,
                    firstTerm.isPresent() && lastTerm.isPresent()
                            ? (lastTerm.getAsLong() - firstTerm.getAsLong()) % RaftStatus.BLOCK_OF_TERMS
                            : null,
                    counts,
                    nodeCounts,
                    writes.stream().mapToDouble(CompletableFuture::join).max().orElse(0));
        }
    }

    private OptionalLong term() {
        return metrics().stream()
                .flatMap(node -> TERM.matcher(node).results())
                .mapToLong(term -> (long) Double.parseDouble(term.group(1)))
                .max();
    }

    /** Each node's, which is empty if it does not answer. */
    private List<String> metrics() {
        return run.target().uris().stream()
                .filter(_ -> run.target().waybill())
                .map(node -> ask(courier, node, get(run, "/metrics")).text())
                .toList();
    }

    /** Null unless every node has run throughout, since a restart loses its counts. */
    private static @Nullable Map<String, Double> countsBetween(List<String> before, List<String> after) {
        List<String> starts = startsIn(before);
        if (starts.size() != before.size() || !starts.equals(startsIn(after))) {
            return null;
        }
        Map<String, Double> counts = countsIn(after);
        countsIn(before).forEach((name, count) -> counts.merge(name, -count, Double::sum));
        return counts;
    }

    private static List<String> startsIn(List<String> metrics) {
        return metrics.stream()
                .flatMap(node -> STARTED.matcher(node).results())
                .map(start -> start.group(1))
                .toList();
    }

    private static Map<String, Double> countsIn(List<String> metrics) {
        return metrics.stream()
                .flatMap(node -> COUNT.matcher(node).results())
                .collect(Collectors.toMap(
                        count -> count.group(1), count -> Double.parseDouble(count.group(2)), Double::sum));
    }

    /** The requests of all but the generator, by method, and the connections that were refused. */
    private Map<String, Long> storageCounts() {
        Map<String, Long> counts = new TreeMap<>();
        for (URI service : blobServices) {
            JsonNode status =
                    ask(courier, service, Message.of("GET", "/_control")).json();
            counts.merge(
                    ClusterRecord.REFUSED, status.path("refused-connections").asLong(), Long::sum);
            status.path("callers")
                    .propertyStream()
                    .filter(caller -> !caller.getKey().equals(Warehouse.CALLER))
                    .forEach(caller -> caller.getValue()
                            .forEachEntry((method, count) -> counts.merge(method, count.asLong(), Long::sum)));
        }
        return counts;
    }

    /** Timed here, where the generator's own queues add nothing. */
    private double writeP99Millis(URI service) {
        Message write = Message.of("PUT", "/bench/probe").with("Authorization", "Credential=" + Warehouse.CALLER + "/");
        Histogram times = new Histogram(2);
        for (long at = micros(run.workload().warmupSeconds());
                at < micros(run.workload().durationSeconds());
                at = Math.max(at + EVERY_MICROS, clock.micros())) {
            clock.sleepUntil(at);
            long began = clock.micros();
            ask(courier, service, write);
            times.recordValue(clock.micros() - began);
        }
        return times.getValueAtPercentile(99) / 1000.0;
    }

    /** With the run's token, if it has one. */
    static Message get(Run run, String path) {
        String token = run.target().properties().get("token");
        Message request = Message.of("GET", path);
        return token == null ? request : request.with("Authorization", "Bearer " + token);
    }

    static Answer ask(Courier courier, URI server, Message request) {
        try {
            return courier.send(server, request);
        } catch (IOException _) {
            return Answer.NONE;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Answer.NONE;
        }
    }
}
