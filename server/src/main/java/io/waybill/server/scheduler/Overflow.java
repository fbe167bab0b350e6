package io.waybill.server.scheduler;

import io.waybill.catalog.Reply;
import io.waybill.protocol.Problem;

/**
 * Tells a client when to come back, if its request was not refused in a line: because the node had no room for its connection,
 * body, memory or like requests. Whoever finds that says only why. The returns share one {@link Book}, so a crowd does not come
 * back together. Any thread may use it.
 */
public final class Overflow {
    /** In a second. */
    private static final double RETURNS_PER_CORE = 100;

    private final Book book = new Book();
    private final long origin = System.nanoTime() - Time.START;
    private final int cores;

    public Overflow(int cores) {
        this.cores = cores;
    }

    /** Returns any reply but a 429 that names no time as it is. */
    public Reply appoint(Reply reply) {
        return reply.status() != Problem.OVERLOADED.status() || reply.headers().containsKey(Scheduler.RETRY_AFTER)
                ? reply
                : reply.with(Scheduler.RETRY_AFTER, secondsAway());
    }

    private synchronized int secondsAway() {
        return book.appoint(System.nanoTime() - origin, RETURNS_PER_CORE * cores, 0);
    }
}
