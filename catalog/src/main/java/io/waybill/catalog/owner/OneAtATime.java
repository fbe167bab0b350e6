package io.waybill.catalog.owner;

import io.waybill.catalog.Waits;
import io.waybill.ledger.UnavailableException;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.memory.Reservation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks one at a time, in order of arrival. A lock would pass from thread to thread at the pace of the scheduler,
 * which on a busy node is a few dozen times a second; here one thread works through the whole queue.
 */
final class OneAtATime {
    private final Waits waits;
    private final Deque<Runnable> queue = new ArrayDeque<>();
    private boolean busy;

    private record Queued<T>(CompletableFuture<T> result, Runnable task) {}

    OneAtATime(Waits waits) {
        this.waits = waits;
    }

    <T> T run(Supplier<T> work) {
        return run(Waits.LONGEST, work, () -> {
            throw new UnavailableException("The commits ahead of this request still hold the table");
        });
    }

    /** @param otherwise runs in its place, if the work has not begun in time */
    <T> T run(Duration limit, Supplier<T> work, Supplier<T> otherwise) {
        Stages stages = Stages.current();
        Supplier<T> task = () -> {
            stages.end(Stages.Stage.QUEUE);
            return work.get();
        };
        Queued<T> queued = queueIfBusy(task);
        if (queued != null) {
            return waits.within(limit, queued.result) || !withdraw(queued.task)
                    ? Parallel.await(queued.result)
                    : otherwise.get();
        }
        try {
            return task.get();
        } finally {
            Runnable first = next();
            if (first != null) {
                waits.platform().execute(() -> drain(first));
            }
        }
    }

    private synchronized <T> @Nullable Queued<T> queueIfBusy(Supplier<T> task) {
        if (busy) {
            CompletableFuture<T> result = CompletableFuture.supplyAsync(Reservation.inherit(task), queue::add);
            return new Queued<>(result, queue.getLast());
        }
        busy = true;
        return null;
    }

    private synchronized boolean withdraw(Runnable task) {
        return queue.remove(task);
    }

    private void drain(Runnable first) {
        for (Runnable task = first; task != null; task = next()) {
            task.run();
        }
    }

    private synchronized @Nullable Runnable next() {
        busy = !queue.isEmpty();
        return queue.poll();
    }
}
