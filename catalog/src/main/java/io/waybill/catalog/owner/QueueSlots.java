package io.waybill.catalog.owner;

import io.waybill.catalog.Waits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The slots that bound a table's queue of undecided steps, given out in order of arrival. A commit takes its slots
 * before any table's lock, so it holds no lock while it waits, and its {@link Step} gives them back as it leaves.
 */
final class QueueSlots {
    private final Waits waits;
    private final Queue<Waiter> waiting = new ArrayDeque<>();
    private int free;
    private final AtomicLong moves = new AtomicLong();

    private record Waiter(CompletableFuture<Void> granted) {}

    QueueSlots(int count, Waits waits) {
        this.free = count;
        this.waits = waits;
    }

    /**
     * Waits for a slot, and returns whether it got one. It gives up once no waiter has got a slot for {@code stall}, after
     * {@link Waits#LONGEST} in all, or when its caller has gone.
     */
    boolean take(Duration stall) {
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
        CompletableFuture<?> over = CompletableFuture.anyOf(mine.granted, Waits.abandoned());
        for (Duration waited = stall; !waits.within(stall, over); waited = waited.plus(stall)) {
            long now = moves.get();
            if (now == seen || waited.compareTo(Waits.LONGEST) >= 0) {
                return !withdraw(mine);
            }
            seen = now;
        }
        return !withdraw(mine);
    }

    synchronized void giveBack() {
        Waiter next = waiting.poll();
        if (next == null) {
            free++;
        } else {
            moves.incrementAndGet();
            next.granted.complete(null);
        }
    }

    private synchronized boolean withdraw(Waiter waiter) {
        return waiting.remove(waiter);
    }
}
