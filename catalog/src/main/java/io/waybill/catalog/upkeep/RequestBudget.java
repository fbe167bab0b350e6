package io.waybill.catalog.upkeep;

import io.waybill.catalog.Platform;
import io.waybill.tables.files.Parallel;
import java.time.Duration;

/**
 * Holds a node's collector to a number of storage requests a second, and makes it yield to commits. It goes by the
 * {@link Platform}'s clock, which Guava's limiter cannot.
 */
final class RequestBudget {
    /** What has not been used in this time may be spent at once. */
    private static final Duration BURST = Duration.ofMillis(100);

    private final Platform platform;
    private final long nanosPerRequest;
    private long nextNanos;

    RequestBudget(Platform platform, int requestsPerSecond) {
        this.platform = platform;
        this.nanosPerRequest = Duration.ofSeconds(1).toNanos() / requestsPerSecond;
        this.nextNanos = platform.nanoTime() - BURST.toNanos();
    }

    void spend() {
        platform.giveWay();
        long wait = reserve();
        if (wait > 0) {
            Parallel.await(platform.after(Duration.ofNanos(wait)));
        }
    }

    private synchronized long reserve() {
        long now = platform.nanoTime();
        long wait = Math.max(nextNanos - now, -BURST.toNanos());
        nextNanos = now + wait + nanosPerRequest;
        return wait;
    }
}
