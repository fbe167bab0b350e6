package io.waybill.harness.bench.worker;

import static com.google.common.util.concurrent.Uninterruptibles.tryAcquireUninterruptibly;

import io.waybill.harness.bench.client.Attempts;
import io.waybill.harness.bench.client.Interruption;
import io.waybill.harness.bench.workload.Layout;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Bounds the memory of operations on big tables. One that has to wait here is still timed from when it was due, and
 * operations on small tables never wait behind it.
 */
final class Admission {
    private static final long SMALL_BYTES = 128 << 10;
    private static final int COPIES = 4;

    private final int budgetKilobytes = (int) (Runtime.getRuntime().maxMemory() / 3 / 1024);
    private final Semaphore kilobytes = new Semaphore(budgetKilobytes, true);
    /** The largest reply about each table, which is what a stock client may get at any time. */
    private final AtomicLongArray whole;
    /** The latest one to Waybill's client, which gets little once it holds the table. */
    private final AtomicLongArray latest;

    Admission(Layout layout) {
        long[] guesses = IntStream.range(0, layout.size())
                .mapToLong(table -> layout.startingBytes(table) / COPIES)
                .toArray();
        whole = new AtomicLongArray(guesses);
        latest = new AtomicLongArray(guesses);
    }

    void run(List<Integer> tables, boolean stock, Attempts attempts, Runnable operation) {
        long bytes = COPIES
                * tables.stream().mapToLong((stock ? whole : latest)::get).sum();
        int cost = bytes < SMALL_BYTES ? 0 : (int) Math.min(bytes >> 10, budgetKilobytes);
        if (cost > 0 && !tryAcquireUninterruptibly(kilobytes, cost, attempts.timeLeft())) {
            throw new Interruption.GaveUp("The generator had no memory for it");
        }
        try {
            operation.run();
        } finally {
            kilobytes.release(cost);
            if (tables.size() == 1 && stock) {
                whole.accumulateAndGet(tables.getFirst(), attempts.largestReply(), Math::max);
            } else if (tables.size() == 1) {
                latest.set(tables.getFirst(), attempts.largestReply());
            }
        }
    }
}
