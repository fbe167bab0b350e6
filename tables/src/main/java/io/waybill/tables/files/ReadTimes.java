package io.waybill.tables.files;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A moving average of how long reads of storage take. Any thread may use it. */
final class ReadTimes {
    private static final int READS_REMEMBERED = 32;

    /** A read that takes longer is of a large file or has stalled, and so says little of the next. */
    private static final Duration LONGEST = Duration.ofMillis(250);

    private final LongSupplier nanoClock;
    private final AtomicLong reads = new AtomicLong();
    private final AtomicLong averageNanos = new AtomicLong();

    ReadTimes(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    byte @Nullable [] time(Supplier<byte @Nullable []> read) {
        long began = nanoClock.getAsLong();
        byte[] bytes = read.get();
        long took = Math.min(nanoClock.getAsLong() - began, LONGEST.toNanos());
        long weight = Math.min(reads.incrementAndGet(), READS_REMEMBERED);
        averageNanos.updateAndGet(average -> average + (took - average) / weight);
        return bytes;
    }

    Duration typical() {
        return Duration.ofNanos(averageNanos.get());
    }
}
