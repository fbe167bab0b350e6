package io.waybill.catalog.owner;

import static java.util.Objects.requireNonNull;

import io.waybill.catalog.Waits;
import io.waybill.ledger.UnavailableException;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.memory.Reservation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The locks under which a node builds its tables' versions. Work queues for all of its tables at once, and runs when it
 * is first in each queue. So no lock is taken inside another, and two transactions cannot wait for each other.
 *
 * <p>A plain lock would pass from thread to thread at the pace of the scheduler, which on a busy node is a few dozen times
 * a second. Here one thread works through a table's whole queue.
 */
final class TableLocks {
    /** How long a transaction keeps its place at some tables while it waits for another. */
    private static final Duration LONGEST_WAIT_FOR_SEVERAL = Duration.ofSeconds(2);

    private final Waits waits;
    private final Map<Long, Queue<Holder<?>>> queues = new HashMap<>();

    private final class Holder<T> {
        final List<Long> tables;
        final Supplier<@Nullable T> task;
        final CompletableFuture<@Nullable T> result = new CompletableFuture<>();
        int queuesAwaited;
        boolean hasLeft;

        Holder(List<Long> tables, Function<Runnable, @Nullable T> work) {
            Stages stages = Stages.current();
            this.tables = tables;
            this.task = Reservation.<@Nullable T>inherit(() -> {
                stages.end(Stages.Stage.QUEUE);
                return work.apply(this::unlock);
            });
        }

        void unlock() {
            leave(this).forEach(TableLocks.this::start);
        }

        void run() {
            var _ = result.completeAsync(task, Runnable::run);
        }
    }

    TableLocks(Waits waits) {
        this.waits = waits;
    }

    /**
     * Runs work under the locks of some distinct tables, perhaps on another thread.
     *
     * @param work is given a way to unlock the tables before it ends
     * @return the work's result, or null if it has not run because one of several tables stayed locked for too long
     */
    <T> @Nullable T holding(List<Long> tables, Function<Runnable, @Nullable T> work) {
        Holder<T> holder = new Holder<>(tables, work);
        if (enter(holder)) {
            try {
                return holder.task.get();
            } finally {
                holder.unlock();
            }
        }
        boolean several = tables.size() > 1;
        if (waits.within(several ? LONGEST_WAIT_FOR_SEVERAL : Waits.LONGEST, holder.result) || !withdraw(holder)) {
            return Parallel.await(holder.result);
        }
        if (!several) {
            throw new UnavailableException("The commits ahead of this request still hold the table");
        }
        // It waits for each table alone, so that its next try does not stop the free ones again for the same reason.
        tables.forEach(table -> holding(List.of(table), _ -> true));
        return null;
    }

    /** Returns whether it has all of its locks at once. */
    private synchronized boolean enter(Holder<?> holder) {
        for (Long table : holder.tables) {
            Queue<Holder<?>> queue = queues.computeIfAbsent(table, _ -> new ArrayDeque<>(2));
            holder.queuesAwaited += queue.isEmpty() ? 0 : 1;
            queue.add(holder);
        }
        return holder.queuesAwaited == 0;
    }

    /** Returns false if it is too late, since the work has got its locks. */
    private synchronized boolean withdraw(Holder<?> holder) {
        if (holder.queuesAwaited > 0) {
            holder.unlock();
        }
        return holder.queuesAwaited > 0;
    }

    /** Takes it out of its queues, and returns those who thereby have all of their locks. */
    private synchronized List<Holder<?>> leave(Holder<?> holder) {
        if (holder.hasLeft) {
            return List.of();
        }
        holder.hasLeft = true;
        List<Holder<?>> ready = new ArrayList<>();
        for (Long table : holder.tables) {
            Queue<Holder<?>> queue = requireNonNull(queues.get(table));
            boolean wasFirst = holder.equals(queue.peek());
            queue.remove(holder);
            if (queue.isEmpty()) {
                queues.remove(table);
            } else if (wasFirst && --queue.element().queuesAwaited == 0) {
                ready.add(queue.element());
            }
        }
        return ready;
    }

    private void start(Holder<?> first) {
        waits.platform().execute(() -> {
            for (List<Holder<?>> ready = List.of(first); !ready.isEmpty(); ready = leave(ready.getFirst())) {
                ready.subList(1, ready.size()).forEach(this::start);
                ready.getFirst().run();
            }
        });
    }
}
