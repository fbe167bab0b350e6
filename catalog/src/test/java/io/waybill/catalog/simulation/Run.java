package io.waybill.catalog.simulation;

import java.util.List;
import java.util.Map;

/** A numbered piece of a job's work, which any restart of the job may make again. It is wanted once on each branch. */
final class Run {
    enum Kind {
        WRITER,
        SPARK,
        FLINK
    }

    /** One of a run's snapshots. */
    record Step(Run run, int index) {}

    final Attempt.Goal goal = new Attempt.Goal(this);
    final Kind kind;
    final String name;
    final int number;
    final String tableUuid;

    /** What each step first planned. Flink commits these very files again, and other jobs write their rows anew. */
    final List<Plan> steps;

    Run(Kind kind, String name, int number, String tableUuid, List<Plan> steps) {
        this.kind = kind;
        this.name = name;
        this.number = number;
        this.tableUuid = tableUuid;
        this.steps = steps;
    }

    Map<String, String> summary() {
        return switch (kind) {
            case WRITER -> Map.of("waybill.writer", name, "waybill.writer-sequence", "" + number);
            case SPARK -> Map.of("spark.sql.streaming.queryId", name, "spark.sql.streaming.epochId", "" + number);
            case FLINK ->
                Map.of(
                        "flink.job-id",
                        name,
                        "flink.operator-id",
                        "sink",
                        "flink.max-committed-checkpoint-id",
                        "" + number);
        };
    }

    @Override
    public String toString() {
        return "run %d of %s %s".formatted(number, kind, name);
    }
}
