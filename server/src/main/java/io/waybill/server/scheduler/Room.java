package io.waybill.server.scheduler;

import static io.waybill.server.scheduler.Time.MICRO;
import static io.waybill.server.scheduler.Time.MILLI;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Whether a request that started now would run promptly. That is read at the moment and not learnt, so a pause leaves nothing
 * behind. Work that has started thus keeps its pace however much is offered, and work that waits for storage holds up nobody.
 */
final class Room {
    /** Enough that no core idles between two looks at the lines, and few enough that each waits about a millisecond. */
    private static final long RUNNABLE_PER_CORE = 8;

    /** The work that reads may give an event loop between two looks at its connections, where nothing can pass them. */
    private static final long ROUND = 2 * MILLI;

    private static final long READ_ON_A_LOOP = 60 * MICRO;

    /** One that took longer has waited for something. */
    private static final long LONGEST_SLICE = 5 * MILLI;

    private static final long IDLE_AFTER = 50 * MILLI;

    private static final long SLOW_START = 20 * MILLI;

    private final Machine machine;
    private final Runnable onRoom;
    /** The requests that were chosen, and that the machine may not count yet. */
    private final AtomicInteger starting = new AtomicInteger();

    /** The work that the loops were given, and may not have done. */
    private final AtomicLong onLoops = new AtomicLong();

    /** The part of that about which they have not been asked. */
    private final Map<Executor, Long> unaskedByLoop = new HashMap<>();

    /** When the last of the lengthy requests that rest goes on. */
    private final AtomicLong restsUntil;

    private final AtomicInteger threadsWithoutCore = new AtomicInteger();
    /** Whether the last thread had to wait long for a core, as on a cold node. A few threads are then a long queue. */
    private volatile boolean isSlow;

    /** When a lengthy request last found the cores full. */
    private volatile long restedAt;

    private long unasked;
    private boolean isTaken;
    private @Nullable Bound reached;

    /** @param onRoom may be called on any thread */
    Room(Machine machine, Runnable onRoom) {
        this.machine = machine;
        this.onRoom = onRoom;
        restedAt = machine.nanoTime() - IDLE_AFTER;
        restsUntil = new AtomicLong(restedAt);
    }

    boolean onCores() {
        return has(Bound.THREADS, machine.runnable() < RUNNABLE_PER_CORE * machine.cores() - starting.get())
                && has(Bound.SLOW_START, !isSlow || starting.get() + threadsWithoutCore.get() < machine.cores());
    }

    /** The bound that last said no, if any has since this was last called. */
    @Nullable
    Bound takeReached() {
        Bound last = reached;
        reached = null;
        return last;
    }

    private boolean has(Bound bound, boolean isWithin) {
        reached = isWithin ? reached : bound;
        return isWithin;
    }

    /** Any thread may call this. */
    void execute(Runnable task) {
        long since = machine.nanoTime();
        threadsWithoutCore.incrementAndGet();
        machine.start(() -> {
            threadsWithoutCore.decrementAndGet();
            isSlow = machine.nanoTime() - since > SLOW_START;
            task.run();
        });
    }

    int cores() {
        return machine.cores();
    }

    boolean hasIdleCore() {
        return machine.runnable() < machine.cores() - starting.get() && machine.nanoTime() - restedAt >= IDLE_AFTER;
    }

    /** Changes are few beside a flood of reads, and loops that wait for a core go round too seldom to hold them to that. */
    boolean onLoopsFor(Ticket ticket) {
        return ticket.isChange
                || ticket.kind == Kind.BEGUN
                || has(Bound.LOOPS, onLoops.get() < ROUND * machine.cores());
    }

    /** Whether any request has taken room since this was last called. */
    boolean wasTaken() {
        boolean was = isTaken;
        isTaken = false;
        return was;
    }

    void take(Ticket ticket) {
        isTaken = true;
        starting.incrementAndGet();
        giveLoop(ticket, ticket.isChange ? 0 : READ_ON_A_LOOP);
    }

    /** Any thread may call this. */
    void started() {
        starting.decrementAndGet();
    }

    /**
     * For a request's thread, after a slice of its work. While threads wait, lengthy requests rest one after another, so that together they
     * want half of the cores. So however many there are, another request waits for one slice, and not for a slice of each.
     * Returns the time at which it goes on.
     */
    long giveWay(long slice, boolean isLengthy) {
        if (!isLengthy || machine.runnable() <= machine.cores()) {
            return machine.giveWay(0);
        }
        long now = machine.nanoTime();
        long rest = Math.min(slice, LONGEST_SLICE) * 2 / machine.cores();
        restedAt = now;
        return machine.giveWay(restsUntil.updateAndGet(until -> now + Math.max(until - now, 0) + rest) - now);
    }

    /** Counts work that the request's event loop has yet to do. */
    void giveLoop(Ticket ticket, long work) {
        if (ticket.loop == null || work == 0) {
            return;
        }
        onLoops.addAndGet(work);
        unaskedByLoop.merge(ticket.loop, work, Long::sum);
        unasked += work;
        if (unasked >= ROUND * machine.cores() / 2) {
            askLoops();
        }
    }

    /**
     * They are asked when half of the room is gone, so that loops which keep up never hold a request back. Each gives back its own
     * part, since among many loops on a full machine one is nearly always waiting for a core.
     */
    private void askLoops() {
        Map<Executor, Long> parts = Map.copyOf(unaskedByLoop);
        unaskedByLoop.clear();
        unasked = 0;
        parts.forEach((loop, work) -> loop.execute(() -> {
            onLoops.addAndGet(-work);
            onRoom.run();
        }));
    }
}
