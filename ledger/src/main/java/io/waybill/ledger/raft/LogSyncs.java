package io.waybill.ledger.raft;

import java.util.concurrent.atomic.LongAdder;

/** How often this node has synced its log since it started, and how long that took in all. */
public final class LogSyncs {
    private final LongAdder count = new LongAdder();
    private final LongAdder nanos = new LongAdder();
    private volatile Runnable afterEach = () -> {};

    /** Runs a task after each sync, before the sync counts. A fault test slows the disk with it. */
    public void afterEach(Runnable task) {
        afterEach = task;
    }

    public long count() {
        return count.sum();
    }

    public long totalNanos() {
        return nanos.sum();
    }

    public void add(long tookNanos) {
        count.increment();
        nanos.add(tookNanos);
        afterEach.run();
    }
}
