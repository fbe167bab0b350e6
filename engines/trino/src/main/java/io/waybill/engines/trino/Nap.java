package io.waybill.engines.trino;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trino.spi.function.ScalarFunction;
import io.trino.spi.function.SqlType;
import io.trino.spi.type.StandardTypes;
import java.time.Duration;

/** {@code nap(millis)} makes a statement last. It sleeps, and is 0. */
public final class Nap {
    private Nap() {}

    @ScalarFunction(value = "nap", deterministic = false)
    @SqlType(StandardTypes.BIGINT)
    public static long nap(@SqlType(StandardTypes.BIGINT) long millis) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millis));
        return 0;
    }
}
