package io.waybill.server.metrics;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import io.waybill.ledger.raft.LogSyncs;
import java.time.Duration;
import java.util.Collections;
import java.util.Queue;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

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
    private final Queue<Double> storageMs = samples();
    private final Queue<Double> diskMs = samples();
    private final Queue<Double> coreWaitMs = samples();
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
    }

    synchronized void sample() {
        long count = syncs.count() - syncsSeen;
        long nanos = syncs.totalNanos() - syncNanosSeen;
        syncsSeen += count;
        syncNanosSeen += nanos;
        // A second without a sync says nothing: the disk may be idle, or in the middle of a slow one.
        if (count > 0) {
            diskMs.add(nanos / 1e6 / count);
        }
        storageMs.add(millis(storageRequest.get()));
        coreWaitMs.add(millis(coreWait.get()));
    }

    synchronized Reading recent() {
        Quantiles.ScaleAndIndex median = Quantiles.median();
        return new Reading(
                median.compute(storageMs), median.compute(diskMs), median.compute(coreWaitMs), weight.getAsInt());
    }

    private static Queue<Double> samples() {
        Queue<Double> samples = EvictingQueue.create(SAMPLES);
        samples.addAll(Collections.nCopies(SAMPLES, 0.0));
        return samples;
    }

    private static double millis(Duration time) {
        return time.toNanos() / 1e6;
    }
}
