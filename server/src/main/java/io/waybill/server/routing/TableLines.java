package io.waybill.server.routing;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;

import io.waybill.catalog.Request;
import io.waybill.server.routing.Admission.Waiter;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;

/**
 * Bounds each table's work in service, for an owner's {@link Admission}. A commit is cheap to start and dear later, so room
 * on the cores does not show that its table can take it. The surplus is held here, where it costs nothing, and can still be
 * refused or dropped. Any thread may use this. See journal/accept-queue.md.
 */
final class TableLines {
    /** Enough for 1,000 commits a second on slow storage, and a quarter of what a node takes on by default. */
    static final int MOST = 1024;

    /** The bound while a table is late, which is when its callers give up on an owner that is short of cores. */
    static final int MOST_PER_CORE_IF_LATE = 32;

    static final Duration LATE_FOR = Duration.ofSeconds(2);

    /** Within a rank the newest goes first, since its caller has the most time left. */
    private static final Comparator<Waiter> ORDER = comparingDouble(Waiter::rank)
            .thenComparing(comparingLong(Waiter::number).reversed());

    /** Each has a bound of its own, since loads wait for commits, and a replay needs neither to end. */
    enum Kind {
        READ,
        CHANGE,
        REPLAY
    }

    private enum IfFull {
        FAIL,
        HOLD,
        ENTER
    }

    record Key(Namespace namespace, String table, Kind kind) {}

    /** It changes only inside the map's {@code compute}, and exists only while it has work. */
    private final class Line {
        int inService;
        long lateUntil = capacity.nanoTime();
        volatile @Nullable NavigableSet<Waiter> held;

        boolean hasRoom() {
            int ifLate = MOST_PER_CORE_IF_LATE * capacity.count();
            return inService < MOST && (inService < ifLate || capacity.nanoTime() - lateUntil >= 0);
        }

        void hold(Waiter waiter) {
            NavigableSet<Waiter> all = held;
            if (all == null) {
                all = new ConcurrentSkipListSet<>(ORDER);
                held = all;
            }
            all.add(waiter);
        }

        @Nullable
        Waiter next() {
            NavigableSet<Waiter> all = held;
            while (all != null && hasRoom()) {
                Waiter first = all.pollFirst();
                if (first == null || take.test(first)) {
                    inService += first == null ? 0 : 1;
                    return first;
                }
            }
            return null;
        }
    }

    private final ConcurrentMap<Key, Line> lines = new ConcurrentHashMap<>();
    private final Capacity capacity;
    private final Predicate<Request> hasTurn;
    private final Predicate<Waiter> take;

    /** @param take claims a held request, unless it has been started or turned away meanwhile */
    TableLines(Capacity capacity, Predicate<Request> hasTurn, Predicate<Waiter> take) {
        this.hasTurn = hasTurn;
        this.capacity = capacity;
        this.take = take;
    }

    /** Counts a request as in service if its table has room. Each that is counted must {@link #leave}. */
    boolean tryEnter(Waiter waiter) {
        return enter(waiter, IfFull.FAIL);
    }

    /** The same, but one that finds no room is held, unless it has the turn for which those in service may be waiting. */
    boolean enterOrHold(Waiter waiter) {
        return tryEnter(waiter) || enter(waiter, hasTurn.test(waiter.request()) ? IfFull.ENTER : IfFull.HOLD);
    }

    private boolean enter(Waiter waiter, IfFull ifFull) {
        Key key = waiter.table();
        if (key == null) {
            return true;
        }
        boolean[] entered = {false};
        lines.compute(key, (_, old) -> {
            Line line = old == null ? new Line() : old;
            entered[0] = ifFull == IfFull.ENTER || line.hasRoom();
            if (entered[0]) {
                line.inService++;
            } else if (ifFull == IfFull.HOLD) {
                line.hold(waiter);
            }
            return line;
        });
        return entered[0];
    }

    /** Returns the held request that has entered in its place, if any. */
    @Nullable
    Waiter leave(Waiter waiter) {
        Key key = waiter.table();
        return key == null ? null : advance(key, 1);
    }

    private @Nullable Waiter advance(Key key, int ended) {
        @Nullable Waiter[] next = {null};
        lines.computeIfPresent(key, (_, line) -> {
            line.inService -= ended;
            next[0] = line.next();
            return line.inService == 0 ? null : line;
        });
        return next[0];
    }

    /** Notes that a request's table is late. */
    void noteLate(Waiter waiter) {
        Key key = waiter.table();
        if (key != null) {
            lines.computeIfPresent(key, (_, line) -> {
                line.lateUntil = capacity.nanoTime() + LATE_FOR.toNanos();
                return line;
            });
        }
    }

    /** Starts the held requests of tables that are no longer late, and shows the others to a test that says which stay. */
    void sweep(Consumer<Waiter> start, Predicate<Waiter> stays) {
        lines.forEach((key, line) -> {
            NavigableSet<Waiter> held = line.held;
            if (held != null) {
                for (Waiter next; capacity.hasRoom() && (next = advance(key, 0)) != null; ) {
                    start.accept(next);
                }
                held.removeIf(stays.negate());
            }
        });
    }
}
