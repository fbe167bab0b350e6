package io.waybill.server.scheduler;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import io.waybill.server.http.Carriers;
import io.waybill.server.http.Threads;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** This process's clock, carriers and event loops. */
public class Jvm implements Machine {
    private static final ScheduledExecutorService TIMER = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("scheduler").daemon().factory());

    private final int cores = usableCores();

    /** A node that shares its machine sees all of the cores, and is given carrier threads for its share of them. */
    public static int usableCores() {
        return Math.min(Runtime.getRuntime().availableProcessors(), Carriers.USUAL);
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
        return Carriers.runnable();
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
    public @Nullable Executor loop() {
        EventExecutor loop = ThreadExecutorMap.currentExecutor();
        return loop == null ? null : new NextRound(loop);
    }

    /** A task that is not scheduled would run in this round. */
    private record NextRound(EventExecutor loop) implements Executor {
        @Override
        public void execute(Runnable task) {
            var _ = loop.schedule(task, 0, NANOSECONDS);
        }
    }
}
