package io.waybill.harness.bench.report;

import io.waybill.harness.bench.log.Event;
import io.waybill.harness.bench.workload.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The run step by step, warm-up included. Rates go by when an operation ended, and latencies by when it was due. */
final class Timeline {
    private static final int MOST_STEPS = 400;

    record Point(
            int atS,
            double offeredCommitsPerS,
            double commitsPerS,
            double loadsPerS,
            @Nullable Double commitP50Ms,
            @Nullable Double commitP99Ms,
            @Nullable Double loadP99Ms) {}

    private static final class Step {
        final Latencies commits = new Latencies();
        final Latencies loads = new Latencies();
        double offered;
        double acknowledged;
        double loaded;
    }

    private final int stepSeconds;
    private final List<Step> steps;
    private final Step beyond = new Step();

    Timeline(double durationSeconds) {
        stepSeconds = (int) Math.ceil(durationSeconds / MOST_STEPS);
        steps = IntStream.range(0, (int) (durationSeconds / stepSeconds))
                .mapToObj(_ -> new Step())
                .toList();
    }

    void add(Event event) {
        Step due = at(event.dueMicros());
        Step ended = at(event.endedMicros());
        int done = event.done() ? 1 : 0;
        if (event.operation().isCommit()) {
            due.commits.add(event);
            due.offered++;
            ended.acknowledged += done;
        } else if (event.operation() == Operation.LOAD) {
            due.loads.add(event);
            ended.loaded += done;
        }
    }

    List<Point> points() {
        return IntStream.range(0, steps.size())
                .mapToObj(index -> {
                    Step step = steps.get(index);
                    return new Point(
                            index * stepSeconds,
                            step.offered / stepSeconds,
                            step.acknowledged / stepSeconds,
                            step.loaded / stepSeconds,
                            step.commits.percentile(50),
                            step.commits.percentile(99),
                            step.loads.percentile(99));
                })
                .toList();
    }

    private Step at(long micros) {
        long index = Math.max(0, micros) / 1_000_000 / stepSeconds;
        return index < steps.size() ? steps.get((int) index) : beyond;
    }
}
