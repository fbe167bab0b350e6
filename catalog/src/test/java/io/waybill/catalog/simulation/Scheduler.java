package io.waybill.catalog.simulation;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.waybill.catalog.Platform;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Simulated time, and every thread of a run. Threads are virtual, and run one at a time on the caller's, each until it
 * blocks. A thread that can go on does so after a random delay, so the seed decides every race.
 */
final class Scheduler {
    private static final long EPOCH_MILLIS =
            Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
    private static final boolean VERBOSE = Boolean.getBoolean("simulation.trace");

    private static final ScopedValue<int[]> WAITS_ON_LOOP = ScopedValue.newInstance();

    private record Event(long atNanos, long order, Machine machine, Runnable task) {}

    final Random random;
    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atNanos).thenComparingLong(Event::order));
    private final AtomicReference<Throwable> failure = new AtomicReference<>();
    private final Hasher trace = Hashing.murmur3_128().newHasher();
    private long nowNanos;
    private long order;

    Scheduler(long seed) {
        random = new Random(Hashing.murmur3_128().hashLong(seed).asLong());
    }

    long millis() {
        return EPOCH_MILLIS + nowNanos / 1_000_000;
    }

    /** Lets time pass with nothing running, as if every machine had been suspended. */
    void skip(Duration time) {
        nowNanos += time.toNanos();
    }

    /** Runs until the condition holds, and returns false if that would take longer than the limit. */
    boolean runUntil(BooleanSupplier done, Duration limit) {
        long deadline = nowNanos + limit.toNanos();
        while (!done.getAsBoolean()) {
            if (events.isEmpty() || events.peek().atNanos > deadline) {
                nowNanos = deadline;
                return false;
            }
            Event event = events.remove();
            nowNanos = Math.max(nowNanos, event.atNanos);
            event.machine.run(event.task);
            if (failure.get() != null) {
                throw failure.get() instanceof AssertionError broken ? broken : new AssertionError(failure.get());
            }
        }
        return true;
    }

    boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    /** A delay that is usually near the mean, and now and then fifty times as long. */
    Duration delay(double meanMillis) {
        return Duration.ofNanos((long) (random.nextExponential() * meanMillis * (chance(0.01) ? 50e6 : 1e6)));
    }

    <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    /** Adds a line to the story of the run, which {@code -Dsimulation.trace} prints. */
    void trace(String line) {
        trace.putLong(nowNanos).putUnencodedChars(line);
        if (VERBOSE) {
            System.out.printf("%12.3f %s%n", nowNanos / 1e6, line);
        }
    }

    String traceHash() {
        return trace.hash().toString();
    }

    /** Threads and timers that are killed or frozen together. */
    final class Machine implements Platform {
        private boolean killed;
        private long frozenUntilNanos;

        @Override
        public void execute(Runnable task) {
            SteppedThread.start(task, step -> schedule(delay(0.05), step), e -> failure.compareAndSet(null, e));
        }

        /** Runs a task that may be preempted, but that fails the run if it waits for anything. */
        void executeOnLoop(Runnable task) {
            int[] waits = {-1};
            SteppedThread.start(
                    () -> ScopedValue.where(WAITS_ON_LOOP, waits).run(task),
                    step -> {
                        if (++waits[0] > 0) {
                            failure.compareAndSet(null, new AssertionError("An event loop has waited"));
                        }
                        schedule(delay(0.05), step);
                    },
                    e -> failure.compareAndSet(null, e));
        }

        /** Puts the current thread aside, which is no wait of its own. */
        void preempt(Duration time) {
            WAITS_ON_LOOP.orElse(new int[1])[0]--;
            sleep(time);
        }

        @Override
        public CompletableFuture<Void> after(Duration delay) {
            CompletableFuture<Void> timer = new CompletableFuture<>();
            schedule(delay, () -> timer.complete(null));
            return timer;
        }

        @Override
        public long nanoTime() {
            return nowNanos;
        }

        @Override
        public long currentTimeMillis() {
            return millis();
        }

        @Override
        public RandomGenerator random() {
            return random;
        }

        /** Runs a task that does not block. */
        void schedule(Duration delay, Runnable task) {
            events.add(new Event(nowNanos + Math.max(0, delay.toNanos()), order++, this, task));
        }

        void sleep(Duration time) {
            after(time).join();
        }

        /** Its threads stop where they are: not even a finally block runs. */
        void kill() {
            killed = true;
        }

        void freeze(Duration time) {
            frozenUntilNanos = nowNanos + time.toNanos();
        }

        private void run(Runnable task) {
            if (nowNanos < frozenUntilNanos) {
                schedule(delay(0.05).plusNanos(frozenUntilNanos - nowNanos), task);
            } else if (!killed) {
                task.run();
            }
        }
    }
}
