package io.waybill.catalog;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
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

    /** Virtual threads and the machine's clock. */
    static Platform system() {
        return system(() -> Duration.ZERO, task -> task);
    }

    /**
     * @param commitDelay how long commits are now waiting to be started
     * @param inherit wraps each task on the thread that starts it
     */
    static Platform system(Supplier<Duration> commitDelay, UnaryOperator<Runnable> inherit) {
        return new SystemPlatform(commitDelay, inherit);
    }
}
