package io.waybill.ledger.raft;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one task at a time. Every caller gets the result of a run that began after its call. */
final class Coalescer<T> {
    private final Supplier<CompletableFuture<T>> task;
    private CompletableFuture<?> running = CompletableFuture.completedFuture(null);
    private @Nullable CompletableFuture<T> next;

    Coalescer(Supplier<CompletableFuture<T>> task) {
        this.task = task;
    }

    synchronized CompletableFuture<T> get() {
        if (next == null) {
            next = running.exceptionally(_ -> null).thenComposeAsync(_ -> begin(), Engine.THREADS);
            running = next;
        }
        return next;
    }

    private CompletableFuture<T> begin() {
        synchronized (this) {
            next = null;
        }
        return task.get();
    }
}
