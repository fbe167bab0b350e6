package io.waybill.tables.files;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import io.waybill.ledger.NonBlocking;
import io.waybill.tables.memory.Reservation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Overlaps blocking calls. */
public final class Parallel {
    private static final int MAX_WIDTH = 64;

    private final Executor executor;

    public Parallel(Executor executor) {
        this.executor = executor;
    }

    /** No work outlives the call, even if some of it fails. */
    public <T, R> List<R> map(List<T> items, Function<T, R> work) {
        if (items.size() < 2) {
            return items.isEmpty() ? List.of() : Collections.singletonList(work.apply(items.getFirst()));
        }
        List<R> results = new ArrayList<>(Collections.nCopies(items.size(), null));
        AtomicInteger next = new AtomicInteger();
        Runnable worker = () -> {
            try {
                for (int i = next.getAndIncrement(); i < items.size(); i = next.getAndIncrement()) {
                    results.set(i, work.apply(items.get(i)));
                }
            } finally {
                next.set(items.size()); // After a failure the others stop too.
            }
        };
        List<CompletableFuture<Void>> others = IntStream.range(1, Math.min(items.size(), MAX_WIDTH))
                .mapToObj(_ -> start(CriticalSection.inherit(worker)))
                .toList();
        CompletableFuture<Void> own = CompletableFuture.runAsync(worker, Runnable::run);
        // This is no wait that leaves a critical section. The workers leave it themselves if they have to wait.
        join(CompletableFuture.allOf(
                Stream.concat(Stream.of(own), others.stream()).toArray(CompletableFuture[]::new)));
        return results;
    }

    public <T> void forEach(List<T> items, Consumer<T> work) {
        map(items, item -> {
            work.accept(item);
            return item;
        });
    }

    public CompletableFuture<Void> start(Runnable task) {
        return supply(() -> {
            task.run();
            return null;
        });
    }

    public <T extends @Nullable Object> CompletableFuture<T> supply(Supplier<T> task) {
        return CompletableFuture.supplyAsync(Reservation.inherit(task), executor);
    }

    /** Waits for a future, and throws its failure as it was thrown. */
    public static <T> T await(CompletableFuture<T> future) {
        if (!future.isDone()) {
            NonBlocking.leave();
            CriticalSection.leave();
        }
        return join(future);
    }

    private static <T> T join(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(requireNonNullElse(e.getCause(), e));
            throw e;
        }
    }
}
