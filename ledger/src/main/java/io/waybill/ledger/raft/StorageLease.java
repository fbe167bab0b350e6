package io.waybill.ledger.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.waybill.ledger.raft.engine.Engine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How lately storage has said that this cluster has not been replaced. A node acts only on a recent word, and a takeover
 * outlasts that, so it also stops a node that it cannot reach.
 */
final class StorageLease {
    private static final Logger LOG = LoggerFactory.getLogger(StorageLease.class);
    private static final Duration RENEW_EVERY = Duration.ofSeconds(1);

    /** By both clocks, since the monotonic one stands still while a machine is suspended. */
    private record Moment(long nanos, long wallMillis) {}

    private final MachineClock clock;
    private final BooleanSupplier question;
    private CompletableFuture<?> renewing = completedFuture(null);
    private @Nullable Moment askedAt;
    private volatile @Nullable Moment confirmedAsOf;

    /** @param question asks storage whether this cluster may go on, and throws if it does not answer */
    StorageLease(MachineClock clock, BooleanSupplier question) {
        this.clock = clock;
        this.question = question;
    }

    boolean isYoungerThan(Duration age) {
        return isWithin(age, confirmedAsOf);
    }

    /** Waits for storage. The word counts from the question, since the answer may have been long on its way. */
    boolean renew() {
        Moment asked = now();
        boolean confirmed = question.getAsBoolean();
        if (confirmed) {
            confirmAsOf(asked);
        }
        return confirmed;
    }

    /** Starts to renew, if that is due. One thread calls this. */
    void renewSoon() {
        if (renewing.isDone() && !isWithin(RENEW_EVERY, askedAt)) {
            askedAt = now();
            renewing = CompletableFuture.runAsync(this::renew, Engine.THREADS).exceptionally(failure -> {
                LOG.debug("Storage does not say whether this cluster has been replaced", failure);
                return null;
            });
        }
    }

    private synchronized void confirmAsOf(Moment asked) {
        Moment last = confirmedAsOf;
        if (last == null || asked.nanos - last.nanos > 0) {
            confirmedAsOf = asked;
        }
    }

    private Moment now() {
        return new Moment(clock.nanoTime(), clock.wallMillis());
    }

    private boolean isWithin(Duration age, @Nullable Moment then) {
        return then != null
                && clock.nanoTime() - then.nanos < age.toNanos()
                && clock.wallMillis() - then.wallMillis < age.toMillis();
    }
}
