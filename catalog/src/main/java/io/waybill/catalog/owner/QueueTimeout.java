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
 * How long one commit may wait for storage in its tables' queues. One table's storage must not hold up the commits of
 * others, nor one file those of its whole table. But a step that gives way undoes the queue behind it, so a transaction
 * stays for twice as long as those on its tables have lately needed.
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

    /** What the transactions on one table have met. */
    static final class Past {
        private Duration slowest = Duration.ZERO;
        private long slowestAtNanos;
        private CompletableFuture<Void> pause = CompletableFuture.completedFuture(null);

        private synchronized Duration slowest(long nowNanos) {
            return nowNanos - slowestAtNanos < LATELY.toNanos() ? slowest : Duration.ZERO;
        }

        /** One that is nearly as slow renews it, or a single outlier would take all knowledge with it. */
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

    /** Whether it must first show, outside the queues, that storage answers. Or a stream of such would stop sound tables. */
    boolean standsAside(List<Lane> lanes) {
        return isTransaction && !answeredInTime && lanes.stream().anyMatch(this::hasLateWrite);
    }

    /** Lets the commits that a transaction on these tables has just undone get through. Returns whether it waited. */
    boolean waitsOutPause(List<Lane> lanes) {
        CompletableFuture<Void> pauses = CompletableFuture.allOf(
                lanes.stream().map(lane -> lane.stays.pause()).toArray(CompletableFuture[]::new));
        if (!isTransaction || pauses.isDone()) {
            return false;
        }
        pauses.join();
        return true;
    }

    /** Waits for what a queued step needs of storage, and has it give way if that takes too long. Returns whether it did. */
    boolean endsEarly(Step step, List<Lane> lanes, @Nullable Uploads shared) {
        beganNanos = waits.platform().nanoTime();
        CompletableFuture<Void> checked = step.uploads().checked();
        long writes = warehouse.writesBegun();
        if (isTransaction ? waits.within(length(lanes), step.needs(shared)) : waits.within(SHORTEST, checked)) {
            return false;
        }
        warehouse.noteLate(writes);
        if (!checked.isDone()) {
            warehouse.distrustChecks();
        }
        if (isTransaction && !step.hasGivenWay()) {
            CompletableFuture<Void> end = waits.platform().after(SHORTEST);
            lanes.stream().filter(this::hasLateWrite).forEach(lane -> lane.stays.pauseUntil(end));
        }
        step.giveWay();
        return true;
    }

    /** The step has been decided. */
    void ended(List<Lane> lanes) {
        long now = waits.platform().nanoTime();
        Duration took = Duration.ofNanos(now - beganNanos);
        answeredInTime = took.compareTo(LONGEST) <= 0;
        if (isTransaction && answeredInTime) {
            lanes.forEach(lane -> lane.stays.took(took, now));
        }
    }

    /** What transactions on these tables have lately needed. */
    Duration expected(List<Lane> lanes) {
        long now = waits.platform().nanoTime();
        return lanes.stream().map(lane -> lane.stays.slowest(now)).reduce(Duration.ZERO, Comparators::max);
    }

    private Duration length(List<Lane> lanes) {
        return Duration.ofNanos(Math.clamp(2 * expected(lanes).toNanos(), SHORTEST.toNanos(), LONGEST.toNanos()));
    }

    private boolean hasLateWrite(Lane lane) {
        TableState table = lane.tip().table();
        return table != null && warehouse.hasLateWriteIn(table.definition().metadataDirectory());
    }
}
