package io.waybill.server.credentials;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.waybill.server.http.Threads;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Holds something that goes stale, and makes one try at a time to get it. One that is in use is replaced before it is stale. */
final class Slot<T extends Slot.Perishable> {
    /** A failure stands for this long, so that clients' retries do not all reach an STS that is in trouble. */
    private static final Duration LEAST_PAUSE = Duration.ofSeconds(1);

    interface Perishable {
        Instant freshUntil();
    }

    private final InstantSource clock;
    private @Nullable T held;
    private @Nullable CompletableFuture<T> latest;
    private Instant nextTry = Instant.MIN;

    Slot(InstantSource clock) {
        this.clock = clock;
    }

    /**
     * @param wantsNewest whether to wait for a replacement that is on its way
     * @param obtain may block. It is told for how long the one that is held stays fresh, which is 0 if a caller waits
     */
    synchronized CompletableFuture<T> get(boolean wantsNewest, Function<Duration, T> obtain) {
        Instant now = clock.instant();
        T fresh = held != null && now.isBefore(held.freshUntil()) ? held : null;
        if (latest == null || !now.isBefore(nextTry)) {
            nextTry = Instant.MAX;
            Duration left = fresh == null ? Duration.ZERO : Duration.between(now, fresh.freshUntil());
            latest = CompletableFuture.supplyAsync(() -> obtain.apply(left), Threads.VIRTUAL)
                    .whenComplete((obtained, _) -> settle(obtained));
        }
        return fresh == null || wantsNewest ? latest : completedFuture(fresh);
    }

    private synchronized void settle(@Nullable T obtained) {
        Instant now = clock.instant();
        if (obtained == null) {
            nextTry = now.plus(LEAST_PAUSE);
        } else {
            held = obtained;
            nextTry = now.plus(
                    Duration.between(now, obtained.freshUntil()).multipliedBy(2).dividedBy(3));
        }
    }
}
