package io.waybill.catalog.owner;

import com.google.common.collect.Comparators;
import io.waybill.catalog.Waits;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How long one commit may wait for storage in its tables' queues. {@link Pipeline} makes one for each commit, and keeps
 * it through all of that commit's attempts. One table's storage must not hold up the commits of others, nor one file
 * those of its whole table, so a step that waits too long gives way: it leaves the queues, and can still land if
 * nothing overtakes it.
 *
 * <p>A commit to one table is timed only while its files are checked. A transaction is timed until it can be proposed.
 * A step that gives way undoes the queue behind it, so a transaction gets twice as long as those on its tables have
 * lately needed, from 2 to 8 seconds.
 */
final class QueueTimeout {
    private static final Duration SHORTEST = Duration.ofSeconds(2);
    private static final Duration LONGEST = Duration.ofSeconds(8);
    private static final Duration LATELY = Duration.ofSeconds(30);

    private final Warehouse warehouse;
    private final Waits waits;
    private final boolean isTransaction;
    private long beganNanos;
    private boolean answeredInTime;

    /** How long one table's transactions have lately taken, and until when they pause after one has timed out. */
    static final class History {
        private Duration slowest = Duration.ZERO;
        private long slowestAtNanos;
        private CompletableFuture<Void> pause = CompletableFuture.completedFuture(null);

        private synchronized Duration slowest(long nowNanos) {
            return nowNanos - slowestAtNanos < LATELY.toNanos() ? slowest : Duration.ZERO;
        }

        /**
         * Notes a transaction's time. One that is nearly as slow as the slowest replaces it, so that the estimate does
         * not fall to zero when a single outlier lapses.
         */
        private synchronized void took(Duration time, long nowNanos) {
            if (time.multipliedBy(4).compareTo(slowest(nowNanos).multipliedBy(3)) >= 0) {
                slowest = time;
                slowestAtNanos = nowNanos;
            }
        }

        private synchronized void pauseUntil(CompletableFuture<Void> end) {
            pause = end;
        }

        private synchronized CompletableFuture<Void> pause() {
            return pause;
        }
    }

    QueueTimeout(Warehouse warehouse, Waits waits, boolean isTransaction) {
        this.warehouse = warehouse;
        this.waits = waits;
        this.isTransaction = isTransaction;
    }

    /**
     * Whether a transaction must first show, outside the queues, that storage answers for its tables. Otherwise a
     * stream of transactions on one table whose storage hangs would stop the healthy tables that they also change.
     */
    boolean standsAside(List<Lane> lanes) {
        return isTransaction && !answeredInTime && lanes.stream().anyMatch(this::hasLateWrite);
    }

    /** Lets the commits that a transaction on these tables has just undone get through. Returns whether it waited. */
    boolean waitsOutPause(List<Lane> lanes) {
        if (!isTransaction) {
            return false;
        }
        CompletableFuture<Void> pauses = CompletableFuture.allOf(
                lanes.stream().map(lane -> lane.timeouts.pause()).toArray(CompletableFuture[]::new));
        if (pauses.isDone()) {
            return false;
        }
        pauses.join();
        return true;
    }

    /** Waits for what a queued step needs of storage, and has it give way if that takes too long. Returns whether it did. */
    boolean endsEarly(Step step, List<Lane> lanes, @Nullable Uploads shared, CompletableFuture<?> verdict) {
        beganNanos = waits.platform().nanoTime();
        CompletableFuture<Void> checked = step.uploads().checked();
        long writes = warehouse.writes().begun();
        // A commit sleeps until its verdict, and not only until its check, which saves it a wake-up.
        if (isTransaction
                ? waits.within(timeout(lanes), step.needs(shared))
                : checked.isDone() || waits.within(SHORTEST, verdict) || checked.isDone()) {
            return false;
        }
        warehouse.writes().noteLate(writes);
        if (!checked.isDone()) {
            warehouse.dataFiles().distrust();
        }
        if (isTransaction && !step.hasGivenWay()) {
            CompletableFuture<Void> end = waits.platform().after(SHORTEST);
            lanes.stream().filter(this::hasLateWrite).forEach(lane -> lane.timeouts.pauseUntil(end));
        }
        step.giveWay();
        return true;
    }

    /** Notes how long a step took, now that the log has decided it. */
    void ended(List<Lane> lanes) {
        long now = waits.platform().nanoTime();
        Duration took = Duration.ofNanos(now - beganNanos);
        answeredInTime = took.compareTo(LONGEST) <= 0;
        if (isTransaction && answeredInTime) {
            lanes.forEach(lane -> lane.timeouts.took(took, now));
        }
    }

    /** What transactions on these tables have lately needed. */
    Duration expected(List<Lane> lanes) {
        long now = waits.platform().nanoTime();
        return lanes.stream().map(lane -> lane.timeouts.slowest(now)).reduce(Duration.ZERO, Comparators::max);
    }

    private Duration timeout(List<Lane> lanes) {
        return Duration.ofNanos(Math.clamp(2 * expected(lanes).toNanos(), SHORTEST.toNanos(), LONGEST.toNanos()));
    }

    private boolean hasLateWrite(Lane lane) {
        TableState table = lane.tip().table();
        return table != null && warehouse.writes().areLateIn(table.definition().metadataDirectory());
    }
}
