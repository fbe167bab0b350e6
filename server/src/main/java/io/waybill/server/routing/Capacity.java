package io.waybill.server.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** What the requests in an {@link Admission}'s line wait for, and the clock of that line. Any thread may use it. */
abstract class Capacity {
    private static final ScheduledExecutorService TIMER = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("admission").daemon().factory());

    private volatile int count = Runtime.getRuntime().availableProcessors();

    abstract boolean hasRoom();

    /** Has the work run, and afterwards or meanwhile calls {@code onRoom} if there may be room again. */
    abstract void take(Runnable work, Runnable onRoom);

    /** The node's cores. */
    int count() {
        return count;
    }

    long nanoTime() {
        return System.nanoTime();
    }

    /** Runs a task in a millisecond, on a thread that does not queue behind requests. */
    void soon(Runnable task) {
        count = Runtime.getRuntime().availableProcessors(); // A running process can be left with fewer.
        var _ = TIMER.schedule(task, 1, MILLISECONDS);
    }
}
