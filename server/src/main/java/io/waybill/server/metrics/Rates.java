package io.waybill.server.metrics;

import com.google.common.collect.EvictingQueue;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The commits that clients sent to this node, second by second. */
final class Rates {
    static final int SECONDS_KEPT = 120;

    private final Queue<Second> seconds = EvictingQueue.create(SECONDS_KEPT);
    private final Recorder landedMicros = new Recorder(2);
    private final LongAdder conflicts = new LongAdder();

    record Second(long commits, long conflicts, double p50Ms, double p99Ms) {
        static final Second IDLE = new Second(0, 0, 0, 0);

        /** Percentiles cannot be added, so the slower node's stand for both. */
        Second plus(Second other) {
            return new Second(
                    commits + other.commits,
                    conflicts + other.conflicts,
                    Math.max(p50Ms, other.p50Ms),
                    Math.max(p99Ms, other.p99Ms));
        }
    }

    void record(Outcome outcome, long nanos) {
        if (outcome == Outcome.OK) {
            landedMicros.recordValue(nanos / 1000);
        } else if (outcome == Outcome.CONFLICT) {
            conflicts.increment();
        }
    }

    synchronized void endSecond() {
        Histogram landed = landedMicros.getIntervalHistogram();
        seconds.add(new Second(
                landed.getTotalCount(),
                conflicts.sumThenReset(),
                landed.getValueAtPercentile(50) / 1000.0,
                landed.getValueAtPercentile(99) / 1000.0));
    }

    /** Newest first. */
    synchronized List<Second> recent() {
        return List.copyOf(seconds).reversed();
    }
}
