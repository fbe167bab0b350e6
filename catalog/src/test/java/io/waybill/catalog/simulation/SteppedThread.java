package io.waybill.catalog.simulation;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/** A virtual thread that runs only when it is told to, in steps that each end where it waits for another thread. */
final class SteppedThread {
    private static final String NAME = "simulated";

    private final Executor scheduler;
    private final Consumer<Throwable> onFailure;
    private volatile Thread carrier = Thread.currentThread();
    private final Thread thread;
    private final BlockingQueue<Runnable> resumptions = new LinkedBlockingQueue<>();
    private volatile boolean stepping;

    private SteppedThread(Runnable task, Executor scheduler, Consumer<Throwable> onFailure) {
        this.scheduler = scheduler;
        this.onFailure = onFailure;
        this.thread = Jdk.virtualThreadsOn(this::wake)
                .name(NAME)
                .uncaughtExceptionHandler((_, e) -> onFailure.accept(e))
                .unstarted(task);
    }

    /** @param scheduler is given each step once the thread is ready for it */
    static void start(Runnable task, Executor scheduler, Consumer<Throwable> onFailure) {
        new SteppedThread(task, scheduler, onFailure).thread.start();
    }

    /** Whether the caller is such a thread and holds no monitor, at which others would block out of the scheduler's sight. */
    static boolean mayWait() {
        return Thread.currentThread().isVirtual() && !Jdk.holdsMonitor();
    }

    private void wake(Runnable continuation) {
        if (stepping) {
            resumptions.add(continuation);
        } else if (Thread.currentThread().equals(carrier)
                || Thread.currentThread().getName().equals(NAME)) {
            scheduler.execute(() -> step(continuation));
        } else {
            onFailure.accept(
                    new IllegalStateException(Thread.currentThread() + " woke a thread, so this run would not replay"));
        }
    }

    /**
     * A thread also stops at a monitor that one of the JVM's own threads holds, such as the cleaner's. That happens by
     * the real clock, so it must not end the step.
     */
    private void step(Runnable continuation) {
        carrier = Thread.currentThread();
        stepping = true;
        continuation.run();
        while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            nextResumption().run();
        }
        stepping = false;
    }

    private Runnable nextResumption() {
        try {
            Runnable continuation = resumptions.poll(1, MINUTES);
            if (continuation == null) {
                throw new IllegalStateException("A thread waits for a monitor that another holds while it is blocked");
            }
            return continuation;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }
}
