package io.waybill.ledger.store;

import java.time.Duration;

/**
 * Bounds what a node must apply again after a crash, which is all that the store had not flushed. It does that on cold code and
 * serves nothing meanwhile. A node that writes faster has more cores, so the bound is a time. See journal/restart.md.
 */
final class FlushSchedule {
    static final Duration INTERVAL = Duration.ofSeconds(10);

    /** Less is applied in a moment, and every few flushes cost a compaction, however small they are. */
    static final long LEAST_BYTES = 16 << 20;

    private long flushedAt;
    private long bytes;

    FlushSchedule(long nanos) {
        flushedAt = nanos;
    }

    /** Counts a write. If it says yes, it takes the flush for begun. */
    synchronized boolean isDueAfter(long written, long nanos) {
        bytes += written;
        if (bytes < LEAST_BYTES || nanos - flushedAt < INTERVAL.toNanos()) {
            return false;
        }
        bytes = 0;
        flushedAt = nanos;
        return true;
    }
}
