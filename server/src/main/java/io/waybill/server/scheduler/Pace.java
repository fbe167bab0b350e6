package io.waybill.server.scheduler;

import static io.waybill.server.scheduler.Time.MILLI;
import static io.waybill.server.scheduler.Time.SECOND;

/**
 * How fast a principal's operations begin. A load is cheap and the commit that follows it is dear, so room for loads does
 * not show that there will be room for their commits. Whenever those have to wait, the pace falls to what has lately been
 * begun. It then doubles each second, and soon limits nothing.
 */
final class Pace {
    private static final long NOTABLE_WAIT = 40 * MILLI;
    private static final long DOUBLES_IN = SECOND;
    private static final long LASTS = 5 * SECOND;
    private static final double SLOWEST = 20;
    /** What it may catch up on at once. */
    private static final long SLACK = 20 * MILLI;

    private final Rate begun;
    private double slowedTo;
    private long slowedAt;
    private long nextAt;

    Pace(long now) {
        begun = new Rate(now);
    }

    /** @param wait of the requests that go on with an operation */
    void note(long wait, long now) {
        if (wait > NOTABLE_WAIT) {
            slowedTo = Math.max(begun.perSecond(now), SLOWEST);
            slowedAt = now;
        }
    }

    boolean allows(long now) {
        return now >= nextAt;
    }

    void begin(long now) {
        begun.add(1, now);
        if (now - slowedAt < LASTS) {
            double perSecond = slowedTo * Math.pow(2, (double) (now - slowedAt) / DOUBLES_IN);
            nextAt = Math.max(nextAt, now - SLACK) + (long) (SECOND / perSecond);
        }
    }
}
