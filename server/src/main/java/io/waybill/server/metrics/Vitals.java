package io.waybill.server.metrics;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import com.google.common.math.Quantiles;
import io.waybill.ledger.raft.LogSyncs;
import java.time.Duration;
import java.util.Collections;
import java.util.Queue;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * How fast a node's storage, disk and cores are, which tells why its commits are slow. The metrics' clock samples them once
 * a second. Each time is the median of the last few samples, so one slow request raises no alarm.
 */
public final class Vitals {
    private static final int SAMPLES = 5;

    private final Supplier<Duration> storageRequest;
    private final LogSyncs syncs;
    private final Supplier<Duration> coreWait;
    private final IntSupplier weight;
    private final Queue<Reading> samples = EvictingQueue.create(SAMPLES);
    private long syncsSeen;
    private long syncNanosSeen;

    /**
     * @param storageMs one request to the warehouse
     * @param diskMs one write and sync of the log
     * @param coreWaitMs a request's wait to be admitted
     */
    record Reading(double storageMs, double diskMs, double coreWaitMs, int weight) {}

    public Vitals(Supplier<Duration> storageRequest, LogSyncs syncs, Supplier<Duration> coreWait, IntSupplier weight) {
        this.storageRequest = storageRequest;
        this.syncs = syncs;
        this.coreWait = coreWait;
        this.weight = weight;
        samples.addAll(Collections.nCopies(SAMPLES, new Reading(0, 0, 0, 0)));
    }

    synchronized void sample() {
        long count = syncs.count() - syncsSeen;
        long nanos = syncs.totalNanos() - syncNanosSeen;
        syncsSeen += count;
        syncNanosSeen += nanos;
        // A sync that takes several seconds must not pass for a fast disk in those without one.
        double diskMs = count == 0 ? Iterables.getLast(samples).diskMs : nanos / 1e6 / count;
        samples.add(new Reading(millis(storageRequest.get()), diskMs, millis(coreWait.get()), weight.getAsInt()));
    }

    synchronized Reading recent() {
        return new Reading(
                median(Reading::storageMs), median(Reading::diskMs), median(Reading::coreWaitMs), weight.getAsInt());
    }

    private double median(ToDoubleFunction<Reading> time) {
        return Quantiles.median().compute(samples.stream().mapToDouble(time).toArray());
    }

    private static double millis(Duration time) {
        return time.toNanos() / 1e6;
    }
}
