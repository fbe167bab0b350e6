package io.waybill.storage.s3;

import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * Decides, for one kind of request, when a second try is due and whether it may be sent. One is due when a request has
 * taken longer than all but a given share do. That helps only if delays are a matter of luck: when storage, the network or this
 * node is slow for all, second tries rarely win, and their budget shrinks to a trickle. See journal/hedging.md.
 */
final class HedgePolicy {
    /** How far one request moves the delay, as a share of it. */
    private static final double STEP = 0.03;
    /** Sooner than this, a second try saves too little to pay for its bytes. */
    private static final Duration MIN_DELAY = Duration.ofMillis(20);

    private static final Duration FIRST_DELAY = Duration.ofMillis(100);
    private static final Duration PAUSE_AFTER_SLOW_DOWN = Duration.ofSeconds(5);

    // The budget is in requests. Each first try earns the late share of one, times a factor for how second tries fare.
    private static final double MOST_EARNED = 1.2;
    private static final double LEAST_EARNED = 0.1;
    private static final double MOST_SAVED = 32;
    private static final double GOOD_WIN_RATE = 0.2;
    private static final int RACES_REMEMBERED = 64;
    private static final int BYTES_PER_REQUEST = 32 << 10;

    private final Ticker clock;
    private final double lateShare;
    private double delayNanos = (double) FIRST_DELAY.toNanos();
    private double budget = MOST_SAVED;
    private double winRate = 2 * GOOD_WIN_RATE;
    private long pausedUntil;

    HedgePolicy(Ticker clock, double lateShare) {
        this.lateShare = lateShare;
        this.clock = clock;
        this.pausedUntil = clock.read();
    }

    /** Counts a first try that uploads so many bytes, and returns how long to wait for it before a second. */
    synchronized Duration begin(long bytes) {
        budget = Math.min(
                MOST_SAVED,
                budget + costOf(bytes) * lateShare * (winRate >= GOOD_WIN_RATE ? MOST_EARNED : LEAST_EARNED));
        return Duration.ofNanos((long) delayNanos);
    }

    /** Says whether a second try may be sent, and if so takes its cost from the budget. */
    synchronized boolean trySpend(long bytes) {
        if (clock.read() - pausedUntil < 0 || budget < costOf(bytes)) {
            return false;
        }
        budget -= costOf(bytes);
        return true;
    }

    /**
     * The steps up and down cancel out where the wanted share of requests is late, so it needs no histogram. A request
     * is judged by the delay as it is now, or the many that are under way would all push it too far.
     */
    synchronized void noteAnswer(long tookNanos) {
        double step = STEP * ((tookNanos > delayNanos ? 1 : 0) - lateShare);
        delayNanos = Math.max((double) MIN_DELAY.toNanos(), delayNanos * (1 + step));
    }

    synchronized void noteRace(boolean secondWon) {
        winRate += ((secondWon ? 1 : 0) - winRate) / RACES_REMEMBERED;
    }

    synchronized void noteSlowDown() {
        pausedUntil = clock.read() + PAUSE_AFTER_SLOW_DOWN.toNanos();
    }

    private static double costOf(long bytes) {
        return 1 + (double) bytes / BYTES_PER_REQUEST;
    }
}
