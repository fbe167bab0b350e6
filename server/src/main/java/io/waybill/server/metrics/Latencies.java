package io.waybill.server.metrics;

import io.waybill.server.metrics.Rates.Second;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * How long some commits took, as a histogram. Unlike percentiles, histograms add up over seconds and nodes.
 *
 * @param counts by microseconds, which are rounded up by less than 1%
 */
record Latencies(Map<Long, Long> counts) {
    static final int DIGITS = 2;

    record Summary(long commits, double p50Ms, double p99Ms, double maxMs) {}

    static Latencies of(Iterable<Histogram> micros) {
        Histogram sum = new Histogram(DIGITS);
        micros.forEach(sum::add);
        Map<Long, Long> counts = new HashMap<>();
        sum.recordedValues().forEach(it -> counts.put(it.getValueIteratedTo(), it.getCountAtValueIteratedTo()));
        return new Latencies(counts);
    }

    /** For a node of 0.5.0, which reports only percentiles. Each commit counts as the percentile above it. */
    static Latencies estimate(List<Second> seconds) {
        Map<Long, Long> counts = new HashMap<>();
        for (Second second : seconds) {
            long slower = second.commits() / 2;
            counts.merge(Math.round(second.p50Ms() * 1000), second.commits() - slower, Long::sum);
            counts.merge(Math.round(second.p99Ms() * 1000), slower, Long::sum);
        }
        counts.values().removeIf(count -> count == 0);
        return new Latencies(counts);
    }

    /** Null if there were no commits. */
    static @Nullable Summary summarize(Stream<Latencies> parts) {
        Histogram all = new Histogram(DIGITS);
        parts.forEach(part -> part.counts.forEach(all::recordValueWithCount));
        return all.getTotalCount() == 0
                ? null
                : new Summary(
                        all.getTotalCount(),
                        all.getValueAtPercentile(50) / 1000.0,
                        all.getValueAtPercentile(99) / 1000.0,
                        all.getMaxValue() / 1000.0);
    }
}
