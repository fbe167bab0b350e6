package io.waybill.harness.bench.workload;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** How long a worker waits after a conflict or an unknown outcome. */
public enum Retry {
    NONE,
    IMMEDIATE,
    FIXED,
    EXPONENTIAL,
    EXPONENTIAL_JITTER;

    /** How long after an operation was due its worker stops trying. */
    public static final Duration PATIENCE = Duration.ofSeconds(30);

    /** The wait before a retry that {@code earlier} retries came before. */
    public long waitMillis(int earlier, RandomGenerator random) {
        long doubled = Math.min(5_000, 100L << Math.min(earlier, 6));
        return switch (this) {
            case NONE, IMMEDIATE -> 0;
            case FIXED -> 250;
            case EXPONENTIAL -> doubled;
            case EXPONENTIAL_JITTER -> random.nextLong(doubled + 1);
        };
    }
}
