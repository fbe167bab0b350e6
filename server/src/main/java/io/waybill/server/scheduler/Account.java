package io.waybill.server.scheduler;

import io.waybill.catalog.Operation;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One principal's lines, and what its requests have cost. Accounts share a node, and an account's lines share its part, by
 * start-time fair queueing: each has a <em>tag</em> that its costs push on, the lowest tag goes first, and one that was
 * idle starts level with the last that was served. So nothing is saved up, and nothing is owed from calm times.
 */
final class Account {
    private static final Kind[] KINDS = Kind.values();

    /** The returns a second that are booked for a line which is served next to nothing, such as a cold node's. */
    private static final double FEWEST_RETURNS_PER_CORE = 100;

    /** A principal is lighter than another if it costs less than this part of what that one does. */
    private static final double LIGHTER = 0.8;

    private static final long HARMFUL_WAIT = 10 * Time.MILLI;

    private static final class Flow {
        final Line line = new Line();
        final Map<Operation, Gate.Costly> alike = new EnumMap<>(Operation.class);
        final Rate served;
        long tag;

        @Nullable
        Book book;

        Flow(long now) {
            served = new Rate(now);
        }
    }

    final String name;
    final Usage.Tally tally = new Usage.Tally();
    long tag;
    int inService;
    /** Its tickets that have not ended. */
    int open;

    long seenAt;

    private final Flow[] flows = new Flow[KINDS.length];
    private final Pace pace;
    private final Allowance allowance;
    private final Rate cost;
    private long lastFlowTag;

    Account(String name, int cores, long now) {
        allowance = new Allowance(cores);
        cost = new Rate(now);
        this.name = name;
        pace = new Pace(now);
        for (Kind kind : KINDS) {
            flows[kind.ordinal()] = new Flow(now);
        }
    }

    Line line(Kind kind) {
        return flow(kind).line;
    }

    /** The gate of the requests that are like this one, and so are likely to cost as much. */
    Gate.Costly alike(Ticket ticket, Room room) {
        return flow(ticket.kind.onlyReads() ? ticket.kind : Kind.NEW)
                .alike
                .computeIfAbsent(ticket.request.operation(), _ -> new Gate.Costly(room));
    }

    boolean isWaiting() {
        for (Flow flow : flows) {
            if (!flow.line.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Whether it may have more in service beside other principals. */
    boolean hasRoom(long now) {
        return allowance.admits(inService, now);
    }

    /** Whether the pace lets a request start. */
    boolean isDue(Ticket ticket, long now) {
        return ticket.kind == Kind.BEGUN || pace.allows(now);
    }

    /** Its request that should start next, if any may. */
    @Nullable
    Ticket next(long now) {
        Ticket best = null;
        long bestTag = Long.MAX_VALUE;
        for (Flow flow : flows) {
            long start = Math.max(flow.tag, lastFlowTag);
            if (start < bestTag && flow.line.peek() instanceof Ticket first && isDue(first, now)) {
                best = first;
                bestTag = start;
            }
        }
        return best;
    }

    /** @param lastTag of the account that the node served last */
    void start(Ticket ticket, long lastTag, long now) {
        Flow flow = flow(ticket.kind);
        tag = Math.max(tag, lastTag);
        flow.tag = Math.max(flow.tag, lastFlowTag);
        lastFlowTag = flow.tag;
        if (!ticket.isChange && (ticket.kind == Kind.NEW || ticket.kind == Kind.RETURNED)) {
            // Beside the readers, a writer's load stands for its whole operation.
            flow.tag += (Lines.COST_OF_CHANGE - Lines.COST_OF_READ) / ticket.kind.weight;
        }
        inService++;
        flow.served.add(1, now);
        if (ticket.kind != Kind.BEGUN) {
            pace.begin(now);
        }
    }

    /** @param kind null for a refusal, which takes no turn from its line */
    void charge(@Nullable Kind kind, long nanos, long now) {
        tag += nanos;
        tally.costNanos += nanos;
        cost.add(nanos, now);
        if (kind != null) {
            flow(kind).tag += nanos / kind.weight;
        }
    }

    /** For each of the last seconds. */
    double cost(long now) {
        return cost.perSecondOrRising(now);
    }

    /**
     * Returns the longest wait of a request that is part of a write.
     *
     * @param heaviest is to blame for the waits of a lighter one
     */
    long sweep(long now, Account heaviest, int mostEarly, Consumer<Ticket> refuse) {
        long longest = 0;
        for (Kind kind : KINDS) {
            long wait = line(kind).sweep(now, mostEarly, refuse);
            longest = Math.max(longest, kind.onlyReads() ? 0 : wait);
            if (cost(now) < LIGHTER * heaviest.cost(now)) {
                // One that has a backlog, and more of it, may well be a flood that has only just begun.
                boolean isModest = open - inService <= Math.max(inService, heaviest.open - heaviest.inService);
                if (wait > HARMFUL_WAIT && isModest && hasRoom(now)) {
                    heaviest.allowance.cut(heaviest.inService);
                }
            } else if (kind == Kind.BEGUN) {
                pace.note(wait, now);
            }
        }
        return longest;
    }

    /**
     * Returns the seconds after which a refused request is to come back.
     *
     * @param cores its share of the node's
     */
    int appoint(Ticket ticket, double cores, long now) {
        Kind kind = ticket.kind;
        if (kind == Kind.BEGUN) {
            return 1;
        }
        // Writers come back to another line, which is served what new ones leave.
        Flow flow = flow(kind.onlyReads() ? kind : Kind.RETURNED);
        double served = flow.served.perSecond(now)
                + (kind.onlyReads() ? 0 : flow(Kind.NEW).served.perSecond(now));
        if (flow.book == null) {
            flow.book = new Book();
        }
        return flow.book.appoint(
                now,
                Math.max(served, FEWEST_RETURNS_PER_CORE * cores),
                ticket.refusedAt == 0 ? 0 : (now - ticket.refusedAt) / Time.SECOND);
    }

    private Flow flow(Kind kind) {
        return flows[kind.ordinal()];
    }
}
