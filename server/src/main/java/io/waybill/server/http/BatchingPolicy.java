package io.waybill.server.http;

import java.time.Duration;
import java.util.Set;

/**
 * Decides how much a node batches its work, from the samples that {@link Batching} takes. A message that wakes a thread
 * for itself alone costs more to deliver than to handle, so a busy node uses few carriers, and one that is also short of
 * CPU lets messages gather. Any other node does neither. See journal/batching.md.
 */
final class BatchingPolicy {
    /** Below this many requests a second too few messages would gather, and their callers would wait for nothing. */
    private static final double BUSY_RATE = 300;

    /** A node that has CPU to spare keeps all its carriers below this rate. */
    private static final double RATE_FOR_FEW_CARRIERS = 1000;

    /** The queue at which the number of carriers holds still. It takes them about half a millisecond. */
    private static final double QUEUED_PER_CARRIER = 4;

    /** How many carriers a sample takes away if it finds no queue, or adds if it finds twice that queue. */
    private static final double CARRIERS_PER_SAMPLE = 0.125;

    // The pause grows from nothing to its longest between these shares of the node's cores.
    private static final double AMPLE_LOAD = 0.55;
    private static final double SHORT_LOAD = 0.8;

    private static final Duration LONGEST_PAUSE = Duration.ofMillis(4);

    private static final Duration NOTABLE_PAUSE = Duration.ofNanos(500_000);

    /** Clients also wait for storage, so this part of a request's time is little to them. */
    private static final double SHARE_OF_STORAGE_TIME = 1 / 6.0;

    /** A reading replaces this part of an average. */
    private static final double SMOOTHING = 0.25;

    private final int mostCarriers;
    private final Set<Saving> savings;
    private double carriers;
    private double rate;
    private double pauseNanos;

    BatchingPolicy(int mostCarriers, Set<Saving> savings) {
        this.savings = savings;
        this.mostCarriers = mostCarriers;
        this.carriers = mostCarriers;
    }

    /**
     * If nothing has started, the few carriers may all be held by long tasks, so the others return at once.
     *
     * @param started the requests' threads that have started in that time
     * @param onLoops the requests that needed none
     * @param queued the virtual threads that now wait for a carrier
     */
    void noteRequests(Duration elapsed, long started, long onLoops, long queued) {
        rate += SMOOTHING * ((started + onLoops) * 1e9 / elapsed.toNanos() - rate);
        double wanted = carriers + CARRIERS_PER_SAMPLE * (queued / (QUEUED_PER_CARRIER * carriers) - 1);
        carriers = started > 0 ? Math.clamp(wanted, fewestCarriers(), mostCarriers) : mostCarriers;
    }

    /** @param load the share in use of the CPU that the node can have, or a negative number or NaN if that is not known */
    void noteMachine(double load, Duration storageTime) {
        double shortage = load > AMPLE_LOAD ? Math.min(1, (load - AMPLE_LOAD) / (SHORT_LOAD - AMPLE_LOAD)) : 0;
        double longest = Math.min((double) LONGEST_PAUSE.toNanos(), SHARE_OF_STORAGE_TIME * storageTime.toNanos());
        pauseNanos += SMOOTHING * (shortage * longest - pauseNanos);
    }

    boolean isBusy() {
        return rate >= BUSY_RATE;
    }

    /** Whether the number of carriers follows their queue, which then needs frequent samples. */
    boolean variesCarriers() {
        return mostCarriers > fewestCarriers();
    }

    /** A second carrier spares requests the wait for a long one. A node that pauses has made them wait already. */
    private int fewestCarriers() {
        if (!savings.contains(Saving.FEW_CARRIERS)) {
            return mostCarriers;
        }
        if (pause().compareTo(NOTABLE_PAUSE) >= 0) {
            return 1;
        }
        return rate >= RATE_FOR_FEW_CARRIERS ? Math.min(2, mostCarriers) : mostCarriers;
    }

    int carriers() {
        return (int) Math.round(carriers);
    }

    /** How long the event loops that carry requests, and the rounds of the log, let messages gather. */
    Duration pause() {
        return isBusy() && savings.contains(Saving.PAUSES) ? Duration.ofNanos((long) pauseNanos) : Duration.ZERO;
    }
}
