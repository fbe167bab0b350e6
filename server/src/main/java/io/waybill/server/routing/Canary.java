package io.waybill.server.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Times, once a tick, a dry run that waits for all that a commit waits for on this node. It is the same work on every
 * node and touches no table, so nodes can be compared whatever they own, and also while they own nothing.
 *
 * <p>A run is timed from when it was due, so a pause of the process counts once for every tick that it swallowed. Only
 * the thread that ticks uses this class.
 */
final class Canary {
    static final Duration TICK = Duration.ofMillis(100);

    /** A run is cancelled after so long, and one that fails is taken to have lasted so long. */
    private static final Duration LONGEST = Duration.ofSeconds(5);

    /** A run is recent while it lasts, and for so long afterwards. */
    private static final Duration RECENT = Duration.ofSeconds(1);

    /** The figures pass over this many of the slowest recent runs, which one collection or bad luck can explain. */
    private static final int OUTLIERS = 2;

    /** The times at which a dry run was given a core, and at which it ended. Cancelling the second stops it. */
    record Run(CompletableFuture<Long> admittedAt, CompletableFuture<Long> endedAt) {
        static Run endedAt(long nanos) {
            return new Run(completedFuture(nanos), completedFuture(nanos));
        }
    }

    private record Sample(long dueAt, long startedAt, Run run) {
        long delay(long now) {
            return between(dueAt, run.endedAt, now);
        }

        long waitForCore(long now) {
            return between(startedAt, run.admittedAt, now);
        }

        private static long between(long start, CompletableFuture<Long> end, long now) {
            return end.isCompletedExceptionally()
                    ? LONGEST.toNanos()
                    : Math.min(
                            LONGEST.toNanos(), (end.state() == Future.State.SUCCESS ? end.resultNow() : now) - start);
        }
    }

    private final Supplier<Run> start;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private final List<Sample> unjudged = new ArrayList<>();
    private long previousTick;
    private long now;

    Canary(Supplier<Run> start) {
        this.start = start;
    }

    void tick(long nanos) {
        previousTick = samples.isEmpty() ? nanos : now;
        now = nanos;
        while (samples.size() >= LONGEST.dividedBy(TICK)) {
            samples.remove().run.endedAt.cancel(true);
        }
        Run run = start.get();
        long overdue = Math.clamp(now - previousTick - TICK.toNanos(), 0, LONGEST.toNanos() / 2);
        for (; overdue >= 0; overdue -= TICK.toNanos()) {
            Sample sample = new Sample(now - overdue, now, run);
            samples.add(sample);
            unjudged.add(sample);
        }
    }

    /** How long the recent runs took, or have taken so far. */
    long delayNanos() {
        return recent(sample -> sample.delay(now));
    }

    /** How long they waited to be admitted and for a core, before they did anything. */
    long waitForCoreNanos() {
        return recent(sample -> sample.waitForCore(now));
    }

    /**
     * Says once of each run whether it was late, as soon as that can be told. The limit comes from what the other nodes
     * reported after the previous tick, so a run is judged only by the time that had passed by then. Otherwise a node
     * would be the first to know of any trouble that all share, and take it for its own.
     */
    List<Boolean> judge(long limitNanos) {
        List<Boolean> verdicts = new ArrayList<>();
        unjudged.removeIf(sample -> {
            long age = previousTick - sample.dueAt;
            boolean late = sample.delay(now) > limitNanos;
            return (late ? age > limitNanos : age >= 0 && sample.run.endedAt.isDone()) && verdicts.add(late);
        });
        return verdicts;
    }

    private long recent(ToLongFunction<Sample> figure) {
        long[] sorted = samples.stream()
                .filter(sample -> now - sample.dueAt - sample.delay(now) < RECENT.toNanos())
                .mapToLong(figure)
                .sorted()
                .toArray();
        return sorted[Math.max(0, sorted.length - 1 - OUTLIERS)];
    }
}
