package io.waybill.server.scheduler;

import static io.waybill.server.scheduler.Time.MILLI;
import static io.waybill.server.scheduler.Time.SECOND;

import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Requests that wait, at first in order of arrival, so that a burst or a pause costs no refusal. Once one has waited in full,
 * or is bound to, the line <em>stands</em>: more is offered than it can serve, and a longer wait would only hold connections and use up
 * timeouts. It then serves first tries newest first, and refuses them after a moment.
 */
final class Line {
    private static final long BRIEF_WAIT = 100 * MILLI;
    /** For so long one that has returned lets first tries pass, which keeps them prompt while there is room for both. */
    private static final long GRACE = 50 * MILLI;

    private static final long LONGEST_HOLD = 10 * SECOND;
    private static final long STANDS_AFTER_REFUSAL = SECOND;

    /** @param order among those of one rank */
    record Place(int rank, long order, long number) implements Comparable<Place> {
        private static final Comparator<Place> ORDER = Comparator.comparingInt(Place::rank)
                .thenComparingLong(Place::order)
                .thenComparingLong(Place::number);

        @Override
        public int compareTo(Place other) {
            return ORDER.compare(this, other);
        }
    }

    // The ranks, in their order.
    private static final int AWAITED = 0;
    private static final int BEGUN = 1;
    private static final int RETURNED = 2;
    private static final int IN_TRANSACTION = 3;
    private static final int FIRST_TRY = 4;

    private static final Place BEFORE_FIRST_TRIES = new Place(IN_TRANSACTION, Long.MIN_VALUE, 0);

    private final NavigableMap<Place, Ticket> tickets = new TreeMap<>();
    private long arrivals;
    private long standsUntil;

    /** Among first tries, the clients that have read least go first. */
    void add(Ticket ticket, long now) {
        long number = ++arrivals;
        ticket.line = this;
        if (ticket.isAwaited) {
            ticket.place = new Place(AWAITED, 0, number);
        } else if (ticket.kind == Kind.BEGUN) {
            ticket.place = new Place(BEGUN, 0, number);
        } else if (ticket.refusedAt != 0) {
            ticket.place = new Place(RETURNED, 0, number);
        } else if (ticket.mayContinueTransaction) {
            ticket.place = new Place(IN_TRANSACTION, 0, number);
        } else {
            int reads = ticket.kind == Kind.READING ? ticket.client.recentReads() : 0;
            ticket.place = new Place(FIRST_TRY + reads, stands(now) ? -number : number, number);
        }
        tickets.put(ticket.place, ticket);
    }

    /** The request that is next, if any. */
    @Nullable
    Ticket peek(long now) {
        if (tickets.isEmpty()) {
            return null;
        }
        Ticket first = tickets.firstEntry().getValue();
        var firstTry = first.place.rank == RETURNED && first.waited(now) < GRACE
                ? tickets.ceilingEntry(BEFORE_FIRST_TRIES)
                : null;
        return firstTry == null ? first : firstTry.getValue();
    }

    void remove(Ticket ticket) {
        tickets.remove(ticket.place);
    }

    boolean holds(Ticket ticket) {
        return ticket.equals(tickets.get(ticket.place));
    }

    boolean isEmpty() {
        return tickets.isEmpty();
    }

    boolean stands(long now) {
        return now < standsUntil;
    }

    /**
     * Has it stand now if its last request cannot be served in time. Each that waits holds a connection, and its client opens
     * another for the next, so a wait that ends in a refusal costs the node a handshake when it has least to spare.
     *
     * @param inTime how many it can serve, at its pace, before the last has waited in full
     */
    void standIfOver(double inTime, long now) {
        if (tickets.size() > inTime) {
            standsUntil = now + STANDS_AFTER_REFUSAL;
        }
    }

    /**
     * Takes out those that have waited long enough, and returns the longest wait of the rest.
     *
     * @param mostEarly bounds the refusals after a brief wait, since clients that come back at once would spin
     */
    long sweep(long now, int mostEarly, Consumer<Ticket> refuse) {
        long longest = 0;
        int refused = 0;
        for (var lastFirst = tickets.reversed().values().iterator(); lastFirst.hasNext(); ) {
            Ticket ticket = lastFirst.next();
            long waited = ticket.waited(now);
            boolean isEarly =
                    refused < mostEarly && stands(now) && ticket.place.rank >= FIRST_TRY && waited >= BRIEF_WAIT;
            boolean isSpent = isEarly || ticket.hasWaitedInFull(now);
            if (isSpent) {
                standsUntil = now + STANDS_AFTER_REFUSAL;
            }
            // Those that are held back leave a few at a time, or a crowd that came together would come back together.
            boolean isKept = ticket.account.isHeldBack(now)
                    ? waited < LONGEST_HOLD && (refused >= mostEarly / 10 || !ticket.hasWaitedInFull(now))
                    : !isSpent;
            if (isKept && !ticket.isNearItsDeadline(now)) {
                longest = Math.max(longest, waited);
                continue;
            }
            lastFirst.remove();
            refused++;
            refuse.accept(ticket);
        }
        return longest;
    }
}
