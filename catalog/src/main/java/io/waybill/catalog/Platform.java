package io.waybill.catalog;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Threads, timers and chance. The catalog gets them nowhere else, so a simulation can replay a run from its seed. */
public interface Platform extends Executor {
    /** Runs a task, which may block, on a thread of its own. */
    @Override
    void execute(Runnable task);

    /** A future that completes after a delay. Cancelling it frees the timer. */
    CompletableFuture<Void> after(Duration delay);

    long nanoTime();

    /** This machine's clock, which may be wrong. Nothing lapses by it. */
    long currentTimeMillis();

    RandomGenerator random();

    /** Background work calls this before each small piece. It waits while commits wait for a core, but not for long. */
    default void giveWay() {}

    /** Runs tasks at once, on whichever thread hands them in, and counts them as work of the request that asked for it. */
    default Executor onBehalfOfCaller() {
        return Runnable::run;
    }

    /** Virtual threads and the machine's clock. */
    static Platform system() {
        return system(() -> Duration.ZERO, () -> Runnable::run);
    }

    /**
     * @param commitDelay how long commits are now waiting to be started
     * @param payer gives {@link #onBehalfOfCaller}
     */
    static Platform system(Supplier<Duration> commitDelay, Supplier<Executor> payer) {
        return new SystemPlatform(commitDelay, payer);
    }
}
