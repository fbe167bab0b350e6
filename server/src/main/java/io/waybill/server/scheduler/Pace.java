package io.waybill.server.scheduler;

import static io.waybill.server.scheduler.Time.MILLI;
import static io.waybill.server.scheduler.Time.SECOND;

/**
 * Spaces out new operations while begun ones wait, for a core or for storage. A writer's load is cheap and its commit comes later, so a free
 * moment would let a whole line in. Its commits would then arrive together, and everybody wait for seconds behind them.
 *
 * <p>It holds only from when a begun operation has had to wait until no new one does.
 */
final class Pace {
    /** What is taken to be served in a second if next to nothing has been, as on a cold node. */
    static final double LEAST_SERVED_PER_CORE = 25;

    /** Of what has lately been served, if no begun operation waits. */
    private static final double GROWTH = 2;

    /** A begun operation that has waited this long halves the pace, which then stays as it is. */
    private static final double STEADY_WAIT = 150 * MILLI;

    /** Less than this counts as no wait, and the starts of this long may come together. */
    private static final long MOMENT = 50 * MILLI;

    private final Rate starts;
    private final Rate changes;
    private final int cores;
    private long holdsUntil;
    private long nextAt;

    Pace(int cores, long now) {
        this.cores = cores;
        starts = new Rate(now);
        changes = new Rate(now);
    }

    boolean admits(long now) {
        return now >= nextAt || now >= holdsUntil;
    }

    /** Changes go on at the node's pace while the start of operations dips, so a dip does not feed on itself. */
    void noteChange(long now) {
        changes.add(1, now);
    }

    /**
     * @param begun where operations wait that have begun
     * @param others where those wait that have not
     */
    void start(Line begun, Line others, long now) {
        starts.add(1, now);
        Ticket first = begun.peek(now);
        long begunWait = first == null ? 0 : first.waited(now);
        if (begunWait > MOMENT || (!others.isEmpty() && now < holdsUntil)) {
            holdsUntil = now + SECOND;
        }
        if (now < holdsUntil) {
            double served =
                    Math.max(Math.max(starts.perSecond(now), changes.perSecond(now)), LEAST_SERVED_PER_CORE * cores);
            double perSecond = GROWTH * served / (1 + begunWait / STEADY_WAIT);
            nextAt = Math.max(nextAt, now - MOMENT) + (long) (SECOND / perSecond);
        }
    }
}
