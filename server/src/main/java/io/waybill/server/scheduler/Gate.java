package io.waybill.server.scheduler;

import static io.waybill.server.scheduler.Time.MILLI;
import static io.waybill.server.scheduler.Time.SECOND;

/**
 * A bound on some of the work in service. A request that has had its turn for a core and finds a gate closed waits at that
 * gate, where it holds up no other work, and can still be refused or dropped.
 *
 * <p>Requests in service may be waiting for a writer that has a turn. A gate that counts them, to bound memory, lets that writer
 * pass. One that bounds CPU counts no requests.
 */
abstract sealed class Gate {
    final Line line = new Line();
    int inService;

    abstract boolean admits(Ticket ticket, long now);

    /** Called when a request that has this gate starts. */
    void enter(long now) {}

    /** A principal that has little in service gets past a bound that another has filled, by a quarter. */
    final boolean isWithin(int bound, Ticket ticket) {
        return inService < bound || (inService < bound + bound / 4 && ticket.account.inService < bound / 8);
    }

    /** For one table's requests of one sort. A commit is cheap to start and dear later, so room on the cores is not enough. */
    static final class Table extends Gate {
        /** Enough for 1,000 commits a second on slow storage, and a quarter of what a node takes on by default. */
        static final int MOST = 1024;

        /** The bound while it is late, which is when its callers give up or are refused. */
        static final int MOST_PER_CORE_IF_LATE = 32;

        static final long LATE_FOR = 2 * SECOND;

        final Object key;
        private final int mostIfLate;
        /** The tickets that have this gate and have not ended. */
        int users;

        private long lateUntil;

        Table(Object key, int cores) {
            this.key = key;
            mostIfLate = Math.min(MOST_PER_CORE_IF_LATE * cores, MOST);
        }

        void noteLate(long now) {
            lateUntil = now + LATE_FOR;
        }

        @Override
        boolean admits(Ticket ticket, long now) {
            return ticket.isAwaited || isWithin(now < lateUntil ? mostIfLate : MOST, ticket);
        }
    }

    /** For a warehouse's changes. While storage is behind, one that started would only make the others late. */
    static final class Changes extends Gate {
        final Writers writers;
        private final Backend backend;
        private final int most;

        Changes(Backend backend, int most, Pace pace) {
            writers = new Writers(this, pace);
            this.backend = backend;
            this.most = most;
        }

        @Override
        boolean admits(Ticket ticket, long now) {
            // Those that wait for it may have taken the quarter too.
            return ticket.isAwaited
                    ? inService - most < most
                    : isWithin(most, ticket) && (inService == 0 || !backend.isStorageBehind(ticket.request));
        }

        @Override
        void enter(long now) {
            writers.pace.noteChange(now);
        }
    }

    /**
     * For the loads that lead to a warehouse's changes. While those wait at their gate, a writer that began would add its files to
     * the work of storage, and then be sent back and forth with its commit.
     */
    static final class Writers extends Gate {
        private final Gate changes;
        private final Pace pace;

        private Writers(Gate changes, Pace pace) {
            this.changes = changes;
            this.pace = pace;
        }

        @Override
        boolean admits(Ticket ticket, long now) {
            // A principal that has little in service is not what they wait for.
            return ticket.isAwaited || pace.admits(now) || ticket.account.inService < changes.inService / 8;
        }

        @Override
        void enter(long now) {
            pace.start(changes.line, line, now);
        }
    }

    /**
     * For a principal's like requests. Each lengthy one in service slows all others by a slice of its work. So if most are
     * lengthy, they get idle cores, and beyond those about a quarter of the node.
     */
    static final class Costly extends Gate {
        /** A request is lengthy once it has cost this much. */
        static final long LENGTHY = 5 * MILLI;

        private static final int PARTS_OF_NODE = 4;
        private static final long LONGEST_REST = 100 * MILLI;
        /** A request replaces this part of an average. */
        private static final double SMOOTHING = 0.125;

        private final Room room;
        private double weightOfNext = 2;
        private double lengthyShare;
        private long restsUntil;

        Costly(Room room) {
            this.room = room;
        }

        /** Called once for each request, as soon as this is known. */
        void note(boolean isLengthy) {
            weightOfNext = Math.max(SMOOTHING, weightOfNext / 2);
            lengthyShare += weightOfNext * ((isLengthy ? 1 : 0) - lengthyShare);
        }

        void spend(long cost, long now) {
            restsUntil = Math.min(Math.max(restsUntil, now) + PARTS_OF_NODE * cost / room.cores(), now + LONGEST_REST);
        }

        @Override
        void enter(long now) {
            spend(lengthyShare < 0.5 ? 0 : LENGTHY, now);
        }

        @Override
        boolean admits(Ticket ticket, long now) {
            return lengthyShare < 0.5 || now >= restsUntil || room.hasIdleCore();
        }
    }
}
