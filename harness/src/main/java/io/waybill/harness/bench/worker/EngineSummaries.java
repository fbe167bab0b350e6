package io.waybill.harness.bench.worker;

import static org.apache.iceberg.EnvironmentContext.ENGINE_NAME;
import static org.apache.iceberg.EnvironmentContext.ENGINE_VERSION;

import io.waybill.harness.bench.workload.Arrival;
import io.waybill.harness.bench.workload.Group;
import io.waybill.harness.bench.workload.Run;
import java.util.Map;

/** What real engines add to a snapshot's summary, by which a catalog on default settings decides whether to rebase it. */
final class EngineSummaries {
    /** A sink makes one commit at a time and a worker's operations overlap, so each worker takes many sinks in rotation. */
    private static final int SINKS_PER_JOB = 1021;

    private EngineSummaries() {}

    /** Empty for Waybill's client, and on tables whose properties decide. */
    static Map<String, String> of(Run run, Group group, Arrival arrival) {
        if (!run.mode().defaults() || !run.runsStock(group)) {
            return Map.of();
        }
        String job = "%016x%016x".formatted(arrival.group(), arrival.worker());
        return switch (group.engine()) {
            case BATCH -> Map.of(ENGINE_NAME, "spark", ENGINE_VERSION, "4.1.4", "spark.app.id", "spark-" + job);
            case STREAMING ->
                Map.ofEntries(
                        Map.entry(ENGINE_NAME, "flink"),
                        Map.entry(ENGINE_VERSION, "2.1.1"),
                        Map.entry("flink.job-id", job),
                        Map.entry("flink.operator-id", "%032x".formatted(arrival.id() % SINKS_PER_JOB)),
                        Map.entry("flink.max-committed-checkpoint-id", Long.toString(arrival.id())));
            case SQL -> Map.of(ENGINE_NAME, "trino", ENGINE_VERSION, "483", "trino_query_id", "query_" + arrival.id());
            // PyIceberg names no engine.
            case ML, NOTEBOOK -> Map.of();
        };
    }
}
