package io.waybill.server.http;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Keeps a node's connections on as few event loops as have ample room. A loop that serves several requests each time it wakes
 * takes a third less for each than one that serves them singly. A connection cannot change its loop, so it moves by being asked
 * to reconnect: soon from a loop that is filling up, and slowly from one that is not needed. See journal/few-loops.md.
 */
final class LoopPacking {
    static final Duration PERIOD = Duration.ofMillis(100);

    // Shares of a core. They lie apart, so that a steady load moves no connection.
    private static final double JOINED_BELOW = 0.4;
    private static final double ROOM_BELOW = 0.5;
    private static final double SHEDS_ABOVE = 0.7;

    /** What a new connection counts for until the next sample, so that a crowd is spread at once. */
    private static final double LOAD_OF_ARRIVAL = 0.02;

    /** A loop that has not taken its sample for so long is full. */
    private static final long LATE_NANOS = 5 * PERIOD.toNanos() / 2;

    /** Of the connections that were used. It halves those of a full loop in under a second. */
    private static final double SHED_IN_A_PERIOD = 0.1;

    private static final int JOINED_IN_A_PERIOD = 4;

    /** A node with fewer requests in a period would save too little to be worth a handshake. */
    private static final int FEWEST_REQUESTS_TO_JOIN = 30;

    private final LongSupplier clock;
    private volatile List<Loop> loops = List.of();

    LoopPacking(LongSupplier clock) {
        this.clock = clock;
    }

    synchronized Loop add() {
        List<Loop> all = new ArrayList<>(loops);
        all.add(new Loop(all.size()));
        loops = List.copyOf(all);
        return all.getLast();
    }

    /** For a new connection: the first loop that has room, or else the least full. */
    Loop choose() {
        Loop chosen = loops.getFirst();
        for (Loop loop : loops) {
            if (chosen.load() >= ROOM_BELOW && loop.load() < chosen.load()) {
                chosen = loop;
            }
        }
        chosen.arrivals.incrementAndGet();
        chosen.connections.incrementAndGet();
        return chosen;
    }

    /** Clients that open many connections cost enough handshakes, and their crowd would spread the loops again anyway. */
    private boolean isWorthJoining() {
        int requests = 0;
        int newcomers = 0;
        for (Loop loop : loops) {
            requests += loop.lastRequests;
            newcomers += loop.lastNewcomers;
        }
        return requests >= FEWEST_REQUESTS_TO_JOIN && newcomers <= JOINED_IN_A_PERIOD;
    }

    /** One event loop, which alone calls these methods. */
    final class Loop {
        final int index;
        private final AtomicInteger connections = new AtomicInteger();
        private final AtomicInteger arrivals = new AtomicInteger();
        private volatile double usage;
        private volatile long sampledAt = clock.getAsLong();
        private volatile int lastRequests;
        /** Its arrivals less the connections that it moved, so that the sum over all loops is what clients opened unasked. */
        private volatile int lastNewcomers;

        private long cpuNanos;
        private int requests;
        private int toMove;

        private Loop(int index) {
            this.index = index;
        }

        /** @param cpuNanos all the CPU that the loop has used so far */
        void sample(long cpuNanos) {
            long now = clock.getAsLong();
            double used = (double) (cpuNanos - this.cpuNanos) / Math.max(1, now - sampledAt);
            // One that waits long for a core is as little use as one that fills it.
            usage = (usage + (isLate() ? 1 : Math.min(1, used))) / 2;
            this.cpuNanos = cpuNanos;
            sampledAt = now;
            lastNewcomers = arrivals.getAndSet(0) - Math.min(requests, toMove);
            lastRequests = requests;
            requests = 0;
            toMove = movesDue();
        }

        /** Counts a request, and says whether its connection should end with it. */
        boolean shouldMoveAfterRequest() {
            return ++requests <= toMove;
        }

        void closed() {
            connections.decrementAndGet();
        }

        private int movesDue() {
            for (Loop other : loops) {
                if (usage > SHEDS_ABOVE && other.load() < ROOM_BELOW && connections.get() > 1) {
                    return (int) Math.ceil(SHED_IN_A_PERIOD * Math.min(connections.get(), lastRequests));
                }
                if (other.index < index && other.load() + usage < JOINED_BELOW) {
                    return isWorthJoining() ? JOINED_IN_A_PERIOD : 0;
                }
            }
            return 0;
        }

        private double load() {
            return (isLate() ? 1 : usage) + LOAD_OF_ARRIVAL * arrivals.get();
        }

        private boolean isLate() {
            return clock.getAsLong() - sampledAt > LATE_NANOS;
        }
    }
}
