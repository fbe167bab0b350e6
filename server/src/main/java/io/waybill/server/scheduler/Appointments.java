package io.waybill.server.scheduler;

import static io.waybill.server.scheduler.Time.SECOND;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The requests that are expected back, so that they are not left to luck again. One that comes early is not known. */
final class Appointments {
    /** Clients add a pause of their own, and may have to wait for a connection. */
    private static final int SECONDS_LATE = 3;

    private static final int MOST_PER_SECOND = 10_000;

    /** @param next another request of the same identity, as a client's loads of one table are */
    private record Expected(long refusedAt, @Nullable Expected next) {}

    private final NavigableMap<Long, Map<Integer, Expected>> bySecond = new TreeMap<>();

    void add(Ticket refused, long now, int secondsAway) {
        Map<Integer, Expected> due = bySecond.computeIfAbsent(now / SECOND + secondsAway, _ -> new HashMap<>());
        if (due.size() < MOST_PER_SECOND) {
            due.compute(
                    refused.identity(),
                    (_, others) -> new Expected(refused.refusedAt == 0 ? now : refused.refusedAt, others));
        }
    }

    /** Tells a ticket of its first refusal, if it is expected. */
    void keep(Ticket ticket, long now) {
        if (bySecond.isEmpty()) {
            return;
        }
        bySecond.headMap(now / SECOND - SECONDS_LATE).clear();
        Integer identity = ticket.identity();
        for (Map<Integer, Expected> due : bySecond.headMap(now / SECOND, true).values()) {
            Expected expected = due.get(identity);
            if (expected != null) {
                due.computeIfPresent(identity, (_, _) -> expected.next);
                ticket.refusedAt = expected.refusedAt;
                return;
            }
        }
    }
}
