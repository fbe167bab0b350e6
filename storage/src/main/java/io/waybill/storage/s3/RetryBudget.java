package io.waybill.storage.s3;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The tries beyond the first that all of a client's requests may make, as retries or as hedges. Each answer earns one, so
 * storage that fails everything is not sent a multiple of the usual load. Any thread may use it.
 */
final class RetryBudget {
    private static final int MOST_SAVED = 512;

    private final AtomicInteger saved = new AtomicInteger(MOST_SAVED);

    void noteAnswer() {
        saved.updateAndGet(tries -> Math.min(MOST_SAVED, tries + 1));
    }

    boolean tryRetry() {
        return trySpendAbove(0);
    }

    /** A hedge only saves time, so it leaves half for the retries. */
    boolean tryHedge() {
        return trySpendAbove(MOST_SAVED / 2);
    }

    private boolean trySpendAbove(int reserve) {
        return saved.getAndUpdate(tries -> tries > reserve ? tries - 1 : tries) > reserve;
    }
}
