package io.waybill.server.scheduler;

import static io.waybill.server.scheduler.Time.SECOND;

import java.util.stream.IntStream;

/**
 * When refused clients are to come back. The backlog waits at the clients, where it costs the node nothing, and each coming
 * second is given as many of them as the node should have room for.
 */
final class Book {
    /** In seconds. Our clients try a read for 30 s, so each request gets a last try within that, at the front of its line. */
    static final int LONGEST_AWAY = 24;

    private static final int LAST_TRY_FROM = 20;

    private final int[] returns = new int[LONGEST_AWAY + 1];
    private long second;
    private long lastReturn;
    private long busySince;

    /**
     * Returns the seconds until the appointment.
     *
     * @param awayBefore the seconds since the request's first refusal
     */
    int appoint(long now, double perSecond, long awayBefore) {
        long current = now / SECOND;
        for (long past = Math.max(second, current - returns.length); past < current; past++) {
            returns[slot(past)] = 0;
        }
        second = current;
        if (current > lastReturn) {
            busySince = current;
        }
        // A shortage that has only just begun may be over soon, so nobody is sent away for many times as long as it has
        // lasted.
        int longest = (int) Math.min(
                2 + 2 * (current - busySince), awayBefore < LAST_TRY_FROM ? LONGEST_AWAY - awayBefore : LONGEST_AWAY);
        int away = 1;
        while (away <= longest && returns[slot(current + away)] >= perSecond) {
            away++;
        }
        if (away > longest) {
            // All are full. Whoever came back soon would only be refused again.
            away = IntStream.rangeClosed(awayBefore == 0 ? Math.ceilDiv(2 * longest, 3) : longest, longest)
                    .reduce((a, b) -> returns[slot(current + b)] < returns[slot(current + a)] ? b : a)
                    .orElseThrow();
        } else if (away > 1
                && away < longest
                && returns[slot(current + away)] > returns[slot(current + away + 1)] + perSecond / 2) {
            // Times away are whole seconds, so a second that was filled in a moment would have all its returns in one.
            away++;
        }
        returns[slot(current + away)]++;
        lastReturn = Math.max(lastReturn, current + away);
        return away;
    }

    private int slot(long ofSecond) {
        return (int) (ofSecond % returns.length);
    }
}
