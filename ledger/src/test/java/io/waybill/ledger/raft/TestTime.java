package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.TestCluster.await;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The true time of a test's machines. It runs as real time does, since Raft's own timers need that, and a test can skip
 * ahead in it. Clusters that must agree on the time share one.
 */
final class TestTime implements InstantSource {
    /** Far less than a node takes for a pause. */
    private static final Duration STEP = Duration.ofMillis(100);

    private final AtomicLong skippedNanos = new AtomicLong();

    /** A shorter sleep is a pause between two polls of something that takes real time. */
    volatile Duration shortestSkippedSleep = Duration.ofSeconds(2);

    private volatile long stoppedAtNanos = Long.MAX_VALUE;
    private volatile Instant stoppedAt = Instant.MAX;

    @Override
    public Instant instant() {
        return Comparators.min(Instant.now(), stoppedAt).plusNanos(skippedNanos.get());
    }

    /** Moves every clock at once. To the nodes, a long skip is a pause of them all. */
    void skip(Duration time) {
        skippedNanos.addAndGet(time.toNanos());
    }

    /** Stops every clock, so that none of the ledger's deadlines passes however slow the machine is. */
    void stop() {
        stoppedAtNanos = System.nanoTime();
        stoppedAt = Instant.now();
    }

    /** Lets them catch up and run again. */
    void resume() {
        stoppedAtNanos = Long.MAX_VALUE;
        stoppedAt = Instant.MAX;
    }

    /** Makes the time run several times as fast until something holds. */
    void hurryUntil(Callable<Boolean> condition) {
        await().until(() -> {
            skip(STEP);
            return condition.call();
        });
    }

    /** Joins a future that only the passing of time will complete. */
    <T> T hurry(CompletableFuture<T> future) {
        hurryUntil(future::isDone);
        return future.join();
    }

    /** The clocks of a machine whose wall clock is off by so much. */
    MachineClock machine(Supplier<Duration> error) {
        return new MachineClock() {
            @Override
            public long wallMillis() {
                return instant().plus(error.get()).toEpochMilli();
            }

            @Override
            public long nanoTime() {
                return Math.min(System.nanoTime(), stoppedAtNanos) + skippedNanos.get();
            }

            @Override
            public void sleep(Duration time) {
                if (time.compareTo(shortestSkippedSleep) < 0) {
                    MachineClock.system().sleep(time);
                } else {
                    skip(time);
                }
            }
        };
    }
}
