package io.waybill.ledger.raft.guard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.RateLimiter;
import io.waybill.ledger.raft.MarkStore;
import io.waybill.ledger.raft.engine.Engine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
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
                Engine.THREADS.execute(() -> stored.complete(send(storage, name, content)));
            }
            Boolean outcome =
                    stored.copy().completeOnTimeout(null, wait, MILLISECONDS).join();
            if (outcome != null) {
                return outcome;
            }
        }
        return false;
    }

    private boolean send(MarkStore storage, String name, byte[] content) {
        try {
            storage.write(name, content);
            return true;
        } catch (RuntimeException e) {
            if (complaints.tryAcquire()) {
                LOG.warn("Cannot write the mark {} to storage: {}", name, e.toString());
            }
            return false;
        } finally {
            sendings.release();
        }
    }
}
