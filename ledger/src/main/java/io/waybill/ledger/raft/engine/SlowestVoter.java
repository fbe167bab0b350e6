package io.waybill.ledger.raft.engine;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Times how long after a majority the last voter syncs, one entry at a time, under the {@link CommitGate}'s lock. */
final class SlowestVoter {
    private final LongSupplier nanoTime;
    private long awaited;
    private long awaitedSince;
    private long lastLagNanos;

    SlowestVoter(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    void forget() {
        awaited = 0;
        lastLagNanos = 0;
    }

    void observe(long heldByMajority, long heldByAll) {
        if (awaited != 0 && heldByAll >= awaited) {
            lastLagNanos = nanoTime.getAsLong() - awaitedSince;
            awaited = 0;
        }
        if (awaited == 0 && heldByMajority > heldByAll) {
            awaited = heldByMajority;
            awaitedSince = nanoTime.getAsLong();
        }
    }

    /** Whether it took that long for the last entry that was timed, or already has for the present one. */
    boolean lagsBy(Duration limit) {
        return lastLagNanos >= limit.toNanos()
                || (awaited != 0 && nanoTime.getAsLong() - awaitedSince >= limit.toNanos());
    }
}
