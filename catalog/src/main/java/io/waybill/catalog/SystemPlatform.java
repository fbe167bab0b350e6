package io.waybill.catalog;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The real threads, clocks and chance of a node, for which the simulation has stand-ins. */
final class SystemPlatform implements Platform {
    private static final Duration NOTABLE_DELAY = Duration.ofMillis(50);
    /** Upkeep that stopped for a whole overload would let histories grow, and make each commit dearer. */
    private static final int MOST_PAUSES = 20;

    private final Supplier<Duration> commitDelay;
    private final Supplier<Executor> payer;

    // ThreadLocalRandom is seeded from the time, and two nodes must never draw the same stamps.
    private final long salt = new java.security.SecureRandom().nextLong();

    SystemPlatform(Supplier<Duration> commitDelay, Supplier<Executor> payer) {
        this.commitDelay = commitDelay;
        this.payer = payer;
    }

    @Override
    public void giveWay() {
        for (int pauses = 0; pauses < MOST_PAUSES && commitDelay.get().compareTo(NOTABLE_DELAY) > 0; pauses++) {
            after(NOTABLE_DELAY).join();
        }
    }

    @Override
    public void execute(Runnable task) {
        Executor caller = onBehalfOfCaller();
        Thread.startVirtualThread(() -> caller.execute(task));
    }

    @Override
    public Executor onBehalfOfCaller() {
        return payer.get();
    }

    @Override
    public CompletableFuture<Void> after(Duration delay) {
        return SharedTimers.after(delay);
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long currentTimeMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator random() {
        return () -> ThreadLocalRandom.current().nextLong() ^ salt;
    }
}
