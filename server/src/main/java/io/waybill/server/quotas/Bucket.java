package io.waybill.server.quotas;

import io.waybill.catalog.quotas.Quota;
import java.util.concurrent.TimeUnit;

/**
 * The token bucket of one quota, kept as the time until which its tokens are spoken for. Each node has the whole bucket,
 * and takes out what the others say that they have spent. So no share has to follow the load, and none is stranded.
 */
final class Bucket {
    /** An idle holder may send this much of its rate at once. */
    private static final long BURST = TimeUnit.SECONDS.toNanos(1);

    /** Nodes that spend the same tokens before they hear of each other run up a debt, which is paid off up to this much. */
    private static final long MOST_DEBT = TimeUnit.SECONDS.toNanos(20);

    final Quota quota;
    private final long nanosEach;
    private long spentUntil;
    private long untold;

    Bucket(Quota quota, long perSecond, long now) {
        this.quota = quota;
        this.nanosEach = TimeUnit.SECONDS.toNanos(1) / perSecond;
        this.spentUntil = now;
    }

    /** How long the next request would have to wait. */
    synchronized long waitNanos(long now) {
        return Math.max(0, Math.max(0, spentUntil - now) + nanosEach - BURST);
    }

    synchronized void take(long now) {
        untold++;
        debit(1, now);
    }

    synchronized void debit(long tokens, long now) {
        spentUntil = now + Math.min(Math.max(0, spentUntil - now) + tokens * nanosEach, MOST_DEBT);
    }

    /** What this node has taken since it was last asked. */
    synchronized long tell() {
        long tokens = untold;
        untold = 0;
        return tokens;
    }
}
