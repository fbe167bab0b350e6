package io.waybill.server.scheduler;

import static io.waybill.server.scheduler.Time.SECOND;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The requests that are expected back, so that they are not left to luck again. One that comes early is not known. */
final class Appointments {
    /** Clients add a pause of their own, and may have to wait for a connection. */
    private static final int SECONDS_LATE = 3;

    /** How far a client's clock may run ahead while it waits. */
    private static final long DRIFT = 10 * Time.MILLI;

    private static final int MOST_PER_SECOND = 10_000;

    private record Expected(long refusedAt, long dueAt) {}

    /** A client's loads of one table all have one identity. */
    private final NavigableMap<Long, ListMultimap<Integer, Expected>> bySecond = new TreeMap<>();

    void add(Ticket refused, long now, int secondsAway) {
        long dueAt = now + secondsAway * SECOND;
        var due = bySecond.computeIfAbsent(dueAt / SECOND, _ -> LinkedListMultimap.create());
        if (due.size() < MOST_PER_SECOND) {
            due.put(refused.identity(), new Expected(refused.refusedAt == 0 ? now : refused.refusedAt, dueAt));
        }
    }

    /** Tells a ticket of its first refusal, if it is expected. */
    void keep(Ticket ticket, long now) {
        if (bySecond.isEmpty()) {
            return;
        }
        bySecond.headMap(now / SECOND - SECONDS_LATE).clear();
        Integer identity = ticket.identity();
        for (var due : bySecond.headMap(now / SECOND, true).values()) {
            List<Expected> alike = due.get(identity);
            // Not a moment early, or a busy client's next load of the table would take the place of the one that was
            // refused.
            if (!alike.isEmpty() && alike.getFirst().dueAt <= now + DRIFT) {
                ticket.refusedAt = alike.removeFirst().refusedAt;
                return;
            }
        }
    }
}
