package io.waybill.harness.bench.worker;

import static org.apache.iceberg.EnvironmentContext.ENGINE_NAME;
import static org.apache.iceberg.EnvironmentContext.ENGINE_VERSION;

import io.waybill.harness.bench.workload.Arrival;
import io.waybill.harness.bench.workload.Group;
import io.waybill.harness.bench.workload.Run;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** What real engines add to a snapshot's summary, by which a catalog on default settings decides whether to rebase it. */
final class EngineSummaries {
    private final Run run;

    /**
     * A sink makes one commit at a time and a worker's operations overlap, so a worker has as many sinks as it has needed at
     * once. They take turns, since a table's window reaches back to each sink's last commit.
     */
    private final Map<Job, Queue<Sink>> idle = new ConcurrentHashMap<>();

    private record Job(int group, int worker, int table) {}

    /** @param id that of its first operation */
    private record Sink(long id, long checkpoint) {}

    /** @param onDecided to run once its commit has landed or never can */
    record Summary(Map<String, String> entries, Runnable onDecided) {
        private Summary(Map<String, String> entries) {
            this(entries, () -> {});
        }
    }

    EngineSummaries(Run run) {
        this.run = run;
    }

    /** Empty for Waybill's client, and on tables whose properties decide. */
    Summary of(Group group, Arrival arrival) {
        if (!run.mode().defaults()
                || !run.runsStock(group)
                || !arrival.operation().addsSnapshot()) {
            return new Summary(Map.of());
        }
        String job = "%016x%016x".formatted(arrival.group(), arrival.worker());
        return switch (group.engine()) {
            case BATCH ->
                new Summary(Map.of(ENGINE_NAME, "spark", ENGINE_VERSION, "4.1.4", "spark.app.id", "spark-" + job));
            case STREAMING -> ofSink(job, arrival);
            case SQL ->
                new Summary(
                        Map.of(ENGINE_NAME, "trino", ENGINE_VERSION, "483", "trino_query_id", "query_" + arrival.id()));
            // PyIceberg names no engine.
            case ML, NOTEBOOK -> new Summary(Map.of());
        };
    }

    private Summary ofSink(String job, Arrival arrival) {
        Queue<Sink> sinks = idle.computeIfAbsent(
                new Job(arrival.group(), arrival.worker(), arrival.tables().getFirst()),
                _ -> new ConcurrentLinkedQueue<>());
        Sink last = sinks.poll();
        Sink sink = last == null ? new Sink(arrival.id(), 1) : new Sink(last.id, last.checkpoint + 1);
        return new Summary(
                Map.ofEntries(
                        Map.entry(ENGINE_NAME, "flink"),
                        Map.entry(ENGINE_VERSION, "2.1.1"),
                        Map.entry("flink.job-id", job),
                        Map.entry("flink.operator-id", "%032x".formatted(sink.id)),
                        Map.entry("flink.max-committed-checkpoint-id", Long.toString(sink.checkpoint))),
                () -> sinks.add(sink));
    }
}
