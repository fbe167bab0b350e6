package io.waybill.harness.bench.report;

import io.waybill.harness.bench.log.Event;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Times from due until done. An operation that gave up is infinitely slow, and one refused as invalid is left out. */
final class Latencies {
    /** In milliseconds, and null where there was nothing to time. */
    record Spread(
            long count,
            @Nullable Double p50Ms,
            @Nullable Double p99Ms,
            @Nullable Double maxMs) {}

    private final Histogram micros = new Histogram(3);
    private long gaveUp;

    void add(Event event) {
        switch (event.result()) {
            case DONE -> add(event.endedMicros() - event.dueMicros());
            case GAVE_UP -> gaveUp++;
            case REFUSED -> {}
        }
    }

    void add(long elapsedMicros) {
        micros.recordValue(Math.max(0, elapsedMicros));
    }

    long done() {
        return micros.getTotalCount();
    }

    long gaveUp() {
        return gaveUp;
    }

    Spread spread() {
        return new Spread(done() + gaveUp, percentile(50), percentile(99), percentile(100));
    }

    @Nullable
    Double percentile(int percent) {
        long rank = Math.ceilDiv((done() + gaveUp) * percent, 100);
        if (rank == 0) {
            return null;
        }
        return rank > done()
                ? Double.POSITIVE_INFINITY
                : micros.getValueAtPercentile(100 * (rank - 0.5) / done()) / 1000.0;
    }
}
