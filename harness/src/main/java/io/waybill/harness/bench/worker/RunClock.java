package io.waybill.harness.bench.worker;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/** Microseconds since the start of a run. It reads the wall clock once, and after that never steps. */
public record RunClock(long startNanos) {
    public static RunClock startingAt(Instant start) {
        // A stall between the two readings makes an estimate too late, so the earliest is the best.
        return new RunClock(LongStream.range(0, 1000)
                .map(_ -> Duration.between(Instant.now(), start).toNanos() + System.nanoTime())
                .min()
                .orElseThrow());
    }

    public long micros() {
        return microsAt(System.nanoTime());
    }

    public long microsAt(long nanos) {
        return (nanos - startNanos) / 1000;
    }

    public long nanosAt(long micros) {
        return startNanos + micros * 1000;
    }

    public void sleepUntil(long micros) {
        for (long left;
                (left = nanosAt(micros) - System.nanoTime()) > 0
                        && !Thread.currentThread().isInterrupted(); ) {
            LockSupport.parkNanos(left);
        }
    }
}
