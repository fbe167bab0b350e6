package io.waybill.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Polls for something that another process does. */
public final class Await {
    private static final Duration PAUSE = Duration.ofMillis(20);

    private Await() {}

    /** Returns whether the condition came true in time. */
    public static boolean until(Duration limit, BooleanSupplier condition) {
        return value(limit, () -> Optional.of(condition.getAsBoolean()).filter(held -> held))
                .isPresent();
    }

    /** Returns the first value to appear, or nothing if none did in time. */
    public static <T> Optional<T> value(Duration limit, Supplier<Optional<T>> probe) {
        long start = System.nanoTime();
        Optional<T> value = probe.get();
        while (value.isEmpty() && System.nanoTime() - start < limit.toNanos()) {
            Uninterruptibles.sleepUninterruptibly(PAUSE);
            value = probe.get();
        }
        return value;
    }
}
