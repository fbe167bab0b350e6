package io.waybill.ledger.raft.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;

/**
 * Runs a step that sends whatever has gathered: at once when idle, and otherwise a moment after its last run. A round
 * of messages wakes some twenty threads in the cluster however little it carries, so fewer and fuller rounds are far
 * cheaper. While work keeps coming, those who bring it wake no thread at all.
 */
public final class Pacer {
    private static final long BUSY_PAUSE_MILLIS = 2;
    private static final long MAX_PAUSE_MILLIS = 8;
    private static final long MAX_MARKED_PAUSE_MILLIS = 15;

    private final ScheduledExecutorService thread;
    private final LongUnaryOperator pause;
    private final Runnable step;
    private final AtomicLong gathered = new AtomicLong();

    /** @param pause gives the milliseconds to wait after a run that has served so many */
    public Pacer(ScheduledExecutorService thread, LongUnaryOperator pause, Runnable step) {
        this.pause = pause;
        this.thread = thread;
        this.step = step;
    }

    /** Has the step begin after this call. */
    public void request(int items) {
        if (gathered.getAndAdd(Math.max(1, items)) == 0) {
            after(0, this::run);
        }
    }

    /**
     * A lone caller hardly waits. Clients also wait for storage, so a quarter of a write is little to them.
     *
     * @param writeTime how long a small write to storage usually takes
     * @param extra what a node that is short of CPU adds to its longest pause
     */
    public static long pauseMillis(long served, Duration writeTime, Duration extra) {
        return Math.min(
                2 * served - 1,
                Math.clamp(writeTime.toMillis() / 4, BUSY_PAUSE_MILLIS, MAX_PAUSE_MILLIS) + millisOf(extra));
    }

    /**
     * The pause between rounds that wait for marks. Each round gets its own, and one that came sooner would mostly wait for
     * them anyway. See journal/a-mark-for-each-round.md.
     */
    public static long markedPauseMillis(Duration writeTime, Duration extra) {
        return Math.clamp(writeTime.toMillis(), BUSY_PAUSE_MILLIS, MAX_MARKED_PAUSE_MILLIS) + millisOf(extra);
    }

    private static long millisOf(Duration extra) {
        return Math.round(extra.toNanos() / 1e6);
    }

    private void run() {
        long served = gathered.get();
        after(pause.applyAsLong(served), () -> {
            if (gathered.addAndGet(-served) > 0) {
                run();
            }
        });
        step.run();
    }

    private void after(long millis, Runnable task) {
        try {
            var _ = thread.schedule(task, millis, MILLISECONDS);
        } catch (RejectedExecutionException _) {
            // the node is stopping
        }
    }
}
