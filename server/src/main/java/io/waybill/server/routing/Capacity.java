package io.waybill.server.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.waybill.server.http.Threads;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import jdk.management.VirtualThreadSchedulerMXBean;

/** What the requests in an {@link Admission}'s line wait for, and the clock of that line. Any thread may use it. */
abstract class Capacity {
    static final VirtualThreadSchedulerMXBean SCHEDULER =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

    private static final ScheduledExecutorService TIMER = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("admission").daemon().factory());

    private volatile int count = usableCores();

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
        count = usableCores(); // A running process can be left with fewer.
        var _ = TIMER.schedule(task, 1, MILLISECONDS);
    }

    /** A node that shares its machine sees all of the cores, and is given carrier threads for its share of them. */
    static int usableCores() {
        return Math.min(Runtime.getRuntime().availableProcessors(), Threads.USUAL_CARRIERS);
    }
}
