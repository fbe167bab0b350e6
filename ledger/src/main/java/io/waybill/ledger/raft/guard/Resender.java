package io.waybill.ledger.raft.guard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.ledger.raft.MarkStore;
import io.waybill.ledger.raft.engine.Engine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes files that may safely land twice or late, and sends one again if storage does not answer soon. */
final class Resender {
    private static final Logger LOG = LoggerFactory.getLogger(Resender.class);

    /** How long each sending is waited for, before the next or the end. */
    private static final List<Long> WAITS_MILLIS = List.of(250L, 750L, 1500L, 2500L);

    private static final int MAX_UNANSWERED = 32;

    private final Semaphore sendings = new Semaphore(MAX_UNANSWERED);
    private final RateLimiter complaints = RateLimiter.create(1.0 / 30);

    /** Returns whether storage has it. */
    boolean write(MarkStore storage, String name, byte[] content) {
        CompletableFuture<Boolean> stored = new CompletableFuture<>();
        for (long wait : WAITS_MILLIS) {
            if (sendings.tryAcquire()) {
                var _ = send(storage, name, content).thenAccept(stored::complete);
            }
            try {
                return Boolean.TRUE.equals(Uninterruptibles.getUninterruptibly(stored, wait, MILLISECONDS));
            } catch (TimeoutException | ExecutionException _) {
                // Only the first can happen. A future's own timeout would wake a timer's thread twice for each mark.
            }
        }
        return false;
    }

    private CompletableFuture<Boolean> send(MarkStore storage, String name, byte[] content) {
        // Composed, so that a store which throws at once fails in the same way as one that does so later.
        return CompletableFuture.completedFuture(name)
                .thenCompose(_ -> storage.beginWrite(name, content, Engine.THREADS))
                .handle((_, failure) -> {
                    sendings.release();
                    if (failure != null && complaints.tryAcquire()) {
                        LOG.warn("Cannot write the mark {} to storage: {}", name, String.valueOf(failure.getCause()));
                    }
                    return failure == null;
                });
    }
}
