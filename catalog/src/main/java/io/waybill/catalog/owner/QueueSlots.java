package io.waybill.catalog.owner;

import io.waybill.catalog.Waits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** The places in a table's queue, given out in order of arrival. A commit takes one before it holds any table. */
final class QueueSlots {
    private final Waits waits;
    private final Queue<Waiter> waiting = new ArrayDeque<>();
    private int free;
    private final AtomicLong moves = new AtomicLong();

    private record Waiter(CompletableFuture<Void> placed) {}

    QueueSlots(int count, Waits waits) {
        this.free = count;
        this.waits = waits;
    }

    /** Returns whether it got one before the line stood still for so long, or {@link Waits#LONGEST} had passed. */
    boolean take(Duration standstill) {
        Waiter mine;
        long seen;
        synchronized (this) {
            if (free > 0) {
                free--;
                return true;
            }
            mine = new Waiter(new CompletableFuture<>());
            waiting.add(mine);
            seen = moves.get();
        }
        for (Duration waited = standstill; !waits.within(standstill, mine.placed); waited = waited.plus(standstill)) {
            long now = moves.get();
            if (now == seen || waited.compareTo(Waits.LONGEST) >= 0) {
                return !withdraw(mine);
            }
            seen = now;
        }
        return true;
    }

    synchronized void giveBack() {
        Waiter next = waiting.poll();
        if (next == null) {
            free++;
        } else {
            moves.incrementAndGet();
            next.placed.complete(null);
        }
    }

    private synchronized boolean withdraw(Waiter waiter) {
        return waiting.remove(waiter);
    }
}
