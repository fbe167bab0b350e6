package io.waybill.server.scheduler;

import io.waybill.catalog.Loads;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.owner.Stages;
import io.waybill.ledger.Ledger;
import io.waybill.server.http.Threads;
import io.waybill.tables.memory.Effort;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Serves a load on the event loop that received it, and any other request on a thread of its own.
 *
 * @param catalog may block
 * @param storageBacklog how long requests now wait for the storage that a change needs
 */
public record CatalogBackend(
        Ledger ledger,
        Function<Request, Reply> catalog,
        Predicate<Request> replays,
        Predicate<Request> awaited,
        Function<Request, Duration> storageBacklog)
        implements Backend {
    /** Enough to keep storage busy, and little beside a client's timeout. */
    private static final Duration LONGEST_BACKLOG = Duration.ofMillis(250);

    @Override
    public Work workOf(Request request) {
        Executor loop = Loads.serves(request) ? Threads.loop() : null;
        if (loop != null) {
            return means -> new Loads(ledger, means, load -> Effort.during(means, () -> catalog.apply(load)))
                    .serve(request, loop);
        }
        Stages stages = new Stages(System::nanoTime);
        return means -> CompletableFuture.supplyAsync(
                () -> Effort.during(means, () -> stages.during(() -> catalog.apply(request))), means);
    }

    @Override
    public boolean isReplay(Request request) {
        return replays.test(request);
    }

    @Override
    public boolean mayBeAwaited(Request request) {
        return awaited.test(request);
    }

    @Override
    public boolean isStorageBehind(Request request) {
        return storageBacklog.apply(request).compareTo(LONGEST_BACKLOG) > 0;
    }
}
