package io.waybill.server.scheduler;

import static io.waybill.server.scheduler.Time.MILLI;
import static io.waybill.server.scheduler.Time.SECOND;

/**
 * Spaces out the operations that a principal begins on a full node. A writer's load is cheap and its commit comes later, so a free
 * moment would let a whole line in. Its commits would then arrive together, and everybody wait for seconds behind them.
 *
 * <p>It holds only from when a begun operation has had to wait until no new one does.
 */
final class Pace {
    /** Of what has lately been served, if no begun operation waits. */
    private static final double GROWTH = 2;

    /** A begun operation that has waited this long halves the pace, which then stays as it is. */
    private static final double STEADY_WAIT = 150 * MILLI;

    /** Less than this counts as no wait, and the starts of this long may come together. */
    private static final long MOMENT = 50 * MILLI;

    private long holdsUntil;
    private long nextAt;

    boolean admits(long now) {
        return now >= nextAt || now >= holdsUntil;
    }

    /**
     * @param served the operations a second that have lately been
     * @param begunWait the longest of a begun operation that waits now
     * @param othersWait to begin
     */
    void start(double served, long begunWait, boolean othersWait, long now) {
        if (begunWait > MOMENT || (othersWait && now < holdsUntil)) {
            holdsUntil = now + SECOND;
        }
        if (now < holdsUntil) {
            double perSecond = GROWTH * served / (1 + begunWait / STEADY_WAIT);
            nextAt = Math.max(nextAt, now - MOMENT) + (long) (SECOND / perSecond);
        }
    }
}
