package io.waybill.catalog;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;

/**
 * Timers on the machine's clock. Every commit sets a long one that hardly ever fires, and each timer of the JDK's wakes
 * its scheduler's thread twice. So long ones that end within the same tick share one, and are late by up to a tick.
 */
final class SharedTimers {
    private static final Duration SHORTEST_SHARED = Duration.ofSeconds(2);
    private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();
    private static final ConcurrentMap<Long, CompletableFuture<Void>> BY_TICK = new ConcurrentHashMap<>();

    private SharedTimers() {}

    static CompletableFuture<Void> after(Duration delay) {
        CompletableFuture<Void> timer = new CompletableFuture<>();
        if (delay.compareTo(SHORTEST_SHARED) < 0) {
            return timer.completeOnTimeout(null, delay.toNanos(), TimeUnit.NANOSECONDS);
        }
        long now = System.nanoTime();
        long tick = Math.ceilDiv(now + delay.toNanos(), TICK_NANOS);
        CompletableFuture<Void> shared = BY_TICK.putIfAbsent(tick, timer);
        if (shared != null) {
            return shared.copy();
        }
        var _ = timer.thenRun(() -> BY_TICK.remove(tick));
        return timer.completeOnTimeout(null, tick * TICK_NANOS - now, TimeUnit.NANOSECONDS)
                .copy();
    }
}
