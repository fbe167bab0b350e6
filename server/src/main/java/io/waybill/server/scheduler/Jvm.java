package io.waybill.server.scheduler;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.waybill.server.http.Threads;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.LockSupport;
import jdk.management.VirtualThreadSchedulerMXBean;

/** This process's clock, carriers and event loops. */
public class Jvm implements Machine {
    private static final VirtualThreadSchedulerMXBean CARRIERS =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

    private static final ScheduledExecutorService TIMER = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("scheduler").daemon().factory());

    private final List<Executor> nextRounds;

    private final int cores = usableCores();

    /** @param nextRounds for each event loop, what runs a task in its next round */
    public Jvm(List<Executor> nextRounds) {
        this.nextRounds = nextRounds;
    }

    /** A node that shares its machine sees all of the cores, and is given carrier threads for its share of them. */
    public static int usableCores() {
        return Math.min(Runtime.getRuntime().availableProcessors(), Threads.USUAL_CARRIERS);
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public int cores() {
        return cores;
    }

    @Override
    public long runnable() {
        return CARRIERS.getQueuedVirtualThreadCount() + CARRIERS.getMountedVirtualThreadCount();
    }

    @Override
    public void start(Runnable task) {
        Threads.VIRTUAL.execute(task);
    }

    @Override
    @SuppressWarnings("ThreadPriorityCheck") // A virtual thread that yields does go to the back of its queue.
    public long giveWay(long nanos) {
        if (nanos > 0) {
            LockSupport.parkNanos(nanos);
        } else {
            Thread.yield();
        }
        return nanoTime();
    }

    @Override
    public void soon(Runnable task) {
        var _ = TIMER.schedule(task, 1, MILLISECONDS);
    }

    @Override
    public void afterRound(Runnable task) {
        var _ = CompletableFuture.allOf(nextRounds.stream()
                        .map(loop -> CompletableFuture.runAsync(() -> {}, loop))
                        .toArray(CompletableFuture<?>[]::new))
                .thenRun(task);
    }
}
