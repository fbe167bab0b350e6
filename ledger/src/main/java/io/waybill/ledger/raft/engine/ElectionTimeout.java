package io.waybill.ledger.raft.engine;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * How long this node bears another's silence. Cold code, floods and long collections hit all nodes alike, and an election
 * only adds to them. So the timeout grows with the delays that this node has lately met, and shrinks again within seconds.
 * Healthy followers keep the configured one, and still replace a leader that alone is slow.
 */
public final class ElectionTimeout {
    /** The next delay may be longer than the last, and several may come in a row on a heartbeat's way. */
    private static final int MARGIN = 3;

    private static final int MOST_GROWTH = 6;
    private static final double HALF_LIFE_NANOS = Duration.ofSeconds(5).toNanos();

    private final long leastNanos;
    private final LongSupplier nanoTime;
    private long worstNanos;
    private long worstAt;
    private long sleptNanos;
    private long wokeAt;
    private boolean pulsing;
    private long pulsedAt;

    ElectionTimeout(Duration configured, LongSupplier nanoTime) {
        this.leastNanos = configured.toNanos();
        this.nanoTime = nanoTime;
        this.worstAt = nanoTime.getAsLong();
    }

    /** A chore calls this many times a second, so that a pause of this process is not taken for the others' silence. */
    public synchronized void pulse() {
        notePause();
        pulsing = true;
        pulsedAt = nanoTime.getAsLong();
    }

    /** A delay of over twice the timeout was an outage, and says nothing of the next. */
    public synchronized void sawDelay(long nanos) {
        if (nanos > worst() && nanos <= 2 * learnt()) {
            worstNanos = Math.min(nanos, MOST_GROWTH * leastNanos / MARGIN);
            worstAt = nanoTime.getAsLong();
        }
    }

    public synchronized int millis() {
        notePause();
        long slept = nanoTime.getAsLong() - wokeAt < leastNanos ? sleptNanos : 0;
        return Math.min(mostMillis(), toMillis(learnt() + slept));
    }

    public int mostMillis() {
        return toMillis(MOST_GROWTH * leastNanos);
    }

    /** Whichever thread wakes first after a pause finds it. The others then get a whole timeout to be heard again. */
    private void notePause() {
        long pause = pulsing ? nanoTime.getAsLong() - pulsedAt : 0;
        sawDelay(pause);
        if (pause > leastNanos) {
            sleptNanos = pause;
            wokeAt = nanoTime.getAsLong();
        }
    }

    private long learnt() {
        return Math.max(MARGIN * worst(), leastNanos);
    }

    private long worst() {
        return (long) (worstNanos * Math.pow(0.5, (nanoTime.getAsLong() - worstAt) / HALF_LIFE_NANOS));
    }

    private static int toMillis(long nanos) {
        return Math.clamp(NANOSECONDS.toMillis(nanos), 0, Integer.MAX_VALUE);
    }
}
