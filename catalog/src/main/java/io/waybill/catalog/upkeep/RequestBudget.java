package io.waybill.catalog.upkeep;

import io.waybill.catalog.Platform;
import io.waybill.tables.files.Parallel;
import java.time.Duration;

/**
 * Holds a node's collector to a number of storage requests a second, and to as many files deleted in bulk, since S3 counts
 * each of those as a write. It also makes it yield to commits. It goes by the {@link Platform}'s clock,
 * which Guava's limiter cannot.
 */
final class RequestBudget {
    /** What has not been used in this time may be spent at once. */
    private static final Duration BURST = Duration.ofMillis(100);

    /** At a lower rate, a batch of deletions could outlast its locks. */
    private static final int LEAST_FILES_PER_SECOND = 1000;

    private final class Rate {
        private final long nanosEach;
        private long nextNanos = platform.nanoTime() - BURST.toNanos();

        Rate(int perSecond) {
            nanosEach = Duration.ofSeconds(1).toNanos() / perSecond;
        }

        /** Returns how long to wait. */
        synchronized long reserve(int count) {
            long now = platform.nanoTime();
            long wait = Math.max(nextNanos - now, -BURST.toNanos());
            nextNanos = now + wait + count * nanosEach;
            return wait;
        }
    }

    private final Platform platform;
    private final Rate requests;
    private final Rate files;

    RequestBudget(Platform platform, int requestsPerSecond) {
        this.platform = platform;
        this.requests = new Rate(requestsPerSecond);
        this.files = new Rate(Math.max(requestsPerSecond, LEAST_FILES_PER_SECOND));
    }

    void spend(int deletedInBulk) {
        platform.giveWay();
        long wait = Math.max(requests.reserve(1), deletedInBulk == 0 ? 0 : files.reserve(deletedInBulk));
        if (wait > 0) {
            Parallel.await(platform.after(Duration.ofNanos(wait)));
        }
    }
}
