package io.waybill.harness.bench.report;

import static io.waybill.harness.bench.workload.Workload.micros;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.waybill.harness.bench.log.Event;
import io.waybill.harness.bench.workload.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The p99s around one fault, by when operations were due: in a window before it, in its first three seconds, and then in
 * windows of five, through the node's return.
 */
final class Recovery {
    private static final int WINDOW_SECONDS = 5;
    private static final int FIRST_SECONDS = 3;
    /** What is due this shortly before a fault may be in flight when it comes, so it belongs to no window. */
    private static final int IN_FLIGHT_SECONDS = 2;

    /** Its bounds are in seconds from the start of the fault. */
    record Window(
            int fromS,
            int toS,
            @Nullable Double commitP99Ms,
            @Nullable Double appendP99Ms,
            @Nullable Double loadP99Ms,
            long gaveUp) {}

    private record Times(Latencies commits, Latencies appends, Latencies loads) {}

    private final long beganMicros;
    private final RangeMap<Integer, Times> windows = TreeRangeMap.create();

    /** @param untilSeconds when the next fault begins, or the run ends */
    Recovery(double beganSeconds, double untilSeconds) {
        beganMicros = micros(beganSeconds);
        open(-IN_FLIGHT_SECONDS - WINDOW_SECONDS, WINDOW_SECONDS);
        open(0, FIRST_SECONDS);
        double last = untilSeconds - IN_FLIGHT_SECONDS - beganSeconds;
        for (int from = FIRST_SECONDS; from + WINDOW_SECONDS <= last; from += WINDOW_SECONDS) {
            open(from, WINDOW_SECONDS);
        }
    }

    void add(Event event) {
        Times times = windows.get((int) Math.floorDiv(event.dueMicros() - beganMicros, 1_000_000));
        if (times == null) {
            return;
        }
        if (event.operation().isCommit()) {
            times.commits.add(event);
        }
        // A worker that restarts is away for two seconds, whatever the cluster does.
        if (event.operation() == Operation.APPEND && !event.restarted()) {
            times.appends.add(event);
        } else if (event.operation() == Operation.LOAD) {
            times.loads.add(event);
        }
    }

    List<Window> windows() {
        return windows.asMapOfRanges().entrySet().stream()
                .map(window -> summarize(window.getKey(), window.getValue()))
                .toList();
    }

    private void open(int from, int seconds) {
        windows.put(
                Range.closedOpen(from, from + seconds), new Times(new Latencies(), new Latencies(), new Latencies()));
    }

    private static Window summarize(Range<Integer> seconds, Times times) {
        return new Window(
                seconds.lowerEndpoint(),
                seconds.upperEndpoint(),
                times.commits.percentile(99),
                times.appends.percentile(99),
                times.loads.percentile(99),
                times.commits.gaveUp() + times.loads.gaveUp());
    }
}
