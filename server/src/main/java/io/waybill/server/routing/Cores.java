package io.waybill.server.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.waybill.server.http.Threads;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import jdk.management.VirtualThreadSchedulerMXBean;

/** The threads and the clock that {@link Admission} works with. Tests put a model in their place. */
public class Cores {
    private static final VirtualThreadSchedulerMXBean SCHEDULER =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    private static final ScheduledExecutorService TIMER = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("admission").daemon().factory());

    private volatile int count = Runtime.getRuntime().availableProcessors();

    int count() {
        return count;
    }

    /** The virtual threads that have a core or wait for one. */
    protected long runnable() {
        return SCHEDULER.getQueuedVirtualThreadCount() + SCHEDULER.getMountedVirtualThreadCount();
    }

    long nanoTime() {
        return System.nanoTime();
    }

    void start(Runnable work) {
        Threads.VIRTUAL.execute(work);
    }

    /** Runs a task in a millisecond, on a thread that does not queue behind requests. */
    void soon(Runnable task) {
        count = Runtime.getRuntime().availableProcessors(); // A running process can be left with fewer.
        var _ = TIMER.schedule(task, 1, MILLISECONDS);
    }
}
