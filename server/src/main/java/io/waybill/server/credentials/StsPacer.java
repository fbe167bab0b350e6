package io.waybill.server.credentials;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.concurrent.TimeUnit;

/**
 * Spaces one node's calls to STS out, from when that first throttles one. Its limit is the whole account's, and others
 * use it too, so no setting could name it. The rate falls by a third at a refusal, and rises by a tenth each second.
 */
final class StsPacer {
    static final long NEVER = -1;

    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
    private static final double KEPT_AT_A_REFUSAL = 0.7;
    private static final double GAIN_PER_CALL = 0.1;

    /** One principal's crawl fills the first second of the line. Those with this few calls in it, or under half of an even share, may queue behind that. */
    private static final int FEW_CALLS = 8;

    private static final long LONGEST_WAIT_OF_FEW = 3 * SECOND;

    private final Multiset<String> waiting = HashMultiset.create();
    private double perSecond = Double.POSITIVE_INFINITY;
    private long freeFrom;
    private long slowedAt;

    /** The calls that succeeded, each counting less as it ages, so that they add up to the recent rate. */
    private double served;

    private long servedAt;

    StsPacer(long now) {
        freeFrom = now;
        servedAt = now;
        slowedAt = now - SECOND;
    }

    /**
     * Returns how long a call must wait for its turn, or {@link #NEVER}. One that gets a turn must {@link #leave}.
     *
     * @param canBePutOff whether it is made only if nothing waits
     */
    synchronized long enter(String principal, boolean canBePutOff, long now) {
        long wait = Math.max(0, freeFrom - now);
        if (wait > (canBePutOff ? 0 : hasFew(principal) ? LONGEST_WAIT_OF_FEW : SECOND)) {
            return NEVER;
        }
        freeFrom = now + wait + (long) (SECOND / perSecond);
        waiting.add(principal);
        return wait;
    }

    synchronized void leave(String principal) {
        waiting.remove(principal);
    }

    synchronized void succeeded(long now) {
        served = recentRate(now) + 1;
        servedAt = now;
        perSecond += GAIN_PER_CALL;
    }

    /** The calls that are under way or in line were spaced for the old rate, so their refusals do not count again. */
    synchronized void throttled(long now) {
        if (now - slowedAt >= SECOND) {
            perSecond = Math.max(1, KEPT_AT_A_REFUSAL * Math.min(perSecond, Math.max(recentRate(now), FEW_CALLS)));
            slowedAt = Math.max(now, freeFrom);
        }
    }

    private boolean hasFew(String principal) {
        int evenShare = waiting.size() / Math.max(1, waiting.elementSet().size());
        return waiting.count(principal) < Math.max(FEW_CALLS, evenShare / 2);
    }

    private double recentRate(long now) {
        return served * Math.exp((double) (servedAt - now) / SECOND);
    }
}
