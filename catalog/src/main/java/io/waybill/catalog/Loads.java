package io.waybill.catalog;

import io.waybill.catalog.tables.TableReads;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.NonBlocking;
import io.waybill.tables.files.Parallel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Serves loads without a thread each. A load waits for its read index as a callback, and is then {@linkplain NonBlocking tried}
 * on its event loop. One that meets any other wait starts again on a thread, with the same read index and the same code.
 *
 * @param threads for the loads that leave their loop
 * @param handler {@link Catalog#handle}, with whatever wraps it
 */
public record Loads(Ledger ledger, Executor threads, Function<Request, Reply> handler) {
    private static final ScopedValue<CompletableFuture<Void>> READ_INDEX = ScopedValue.newInstance();

    public static boolean serves(Request request) {
        return switch (request.operation()) {
            case LOAD_TABLE, LOAD_CHANGES, TABLE_EXISTS -> true;
            default -> false;
        };
    }

    /** Waits until this node's rows hold all that was decided before the current request began. */
    public static void awaitReadIndex(Ledger ledger) {
        Parallel.await(READ_INDEX.isBound() ? READ_INDEX.get() : ledger.sync());
    }

    /** It does not block. The reply is completed on the loop, unless the load left it. */
    public CompletableFuture<Reply> serve(Request load, Executor loop) {
        CompletableFuture<Void> index = ledger.sync();
        Supplier<Reply> work = () -> ScopedValue.where(READ_INDEX, index).call(() -> handler.apply(load));
        // The handler meets a failed read index where it would have waited for it.
        if (TableReads.readsDisk(load)) {
            return index.handleAsync((_, _) -> work.get(), threads);
        }
        return index.handleAsync((_, _) -> NonBlocking.attempt(work), loop)
                .thenCompose(reply -> reply != null
                        ? CompletableFuture.completedFuture(reply)
                        : CompletableFuture.supplyAsync(work, threads));
    }
}
