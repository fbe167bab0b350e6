package io.waybill.tables.files;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A read that begins before anyone knows that the file is wanted. It reports no failure and no absence, so whoever needs
 * the file finds those out by reading it again. It keeps its room in the {@link Warehouse} until it has ended and is closed.
 */
public final class Prefetch implements AutoCloseable {
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private final CompletableFuture<byte @Nullable []> read;

    Prefetch(CompletableFuture<byte @Nullable []> begun, Runnable freeRoom) {
        read = begun.exceptionally(_ -> null);
        var _ = read.runAfterBoth(closed, freeRoom);
    }

    /** Waits for the read. Null if it gave nothing, for whatever reason. */
    public byte @Nullable [] await() {
        return Parallel.await(read);
    }

    /** Does not wait for the read, which uses nothing of its request's. */
    @Override
    public void close() {
        closed.complete(null);
    }
}
