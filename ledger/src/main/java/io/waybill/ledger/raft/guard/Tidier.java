package io.waybill.ledger.raft.guard;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.util.concurrent.RateLimiter;
import io.waybill.ledger.raft.MarkStore;
import io.waybill.ledger.raft.engine.Engine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes marks that nobody will read again, a second's worth in one request. One that stays does no harm. */
final class Tidier {
    private static final Logger LOG = LoggerFactory.getLogger(Tidier.class);
    private static final Executor SOON = CompletableFuture.delayedExecutor(1, SECONDS, Engine.THREADS);

    /** More are left in storage, which must have stopped answering deletions. */
    private static final int MAX_WAITING = 10_000;

    private final ListMultimap<MarkStore, String> waiting = ArrayListMultimap.create();
    private final RateLimiter complaints = RateLimiter.create(1.0 / 30);
    private boolean isBusy;

    synchronized void deleteSoon(MarkStore location, List<String> names) {
        if (waiting.size() < MAX_WAITING) {
            waiting.putAll(location, names);
        }
        schedule();
    }

    private synchronized void schedule() {
        if (!isBusy && !waiting.isEmpty()) {
            isBusy = true;
            SOON.execute(this::deleteWaiting);
        }
    }

    private void deleteWaiting() {
        ListMultimap<MarkStore, String> due;
        synchronized (this) {
            due = ImmutableListMultimap.copyOf(waiting);
            waiting.clear();
        }
        Multimaps.asMap(due).forEach(this::delete);
        synchronized (this) {
            isBusy = false;
            schedule();
        }
    }

    private void delete(MarkStore location, List<String> names) {
        try {
            location.deleteAll(names);
        } catch (RuntimeException e) {
            if (complaints.tryAcquire()) {
                LOG.warn("Cannot delete the mark {} in storage: {}", names.getFirst(), e.toString());
            }
        }
    }
}
