package io.waybill.catalog.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.waybill.catalog.Platform;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestBudgetTest {
    @Test
    void requestsKeepToTheRateHoweverLongTheCollectorWasIdle() {
        AtomicLong nanos = new AtomicLong();
        Platform clock = Reflection.newProxy(Platform.class, (_, method, arguments) -> switch (method.getName()) {
            case "nanoTime" -> nanos.get();
            case "after" ->
                CompletableFuture.runAsync(() -> nanos.addAndGet(((Duration) arguments[0]).toNanos()), Runnable::run);
            default -> null;
        });
        RequestBudget budget = new RequestBudget(clock, 100);
        long start = nanos.addAndGet(Duration.ofHours(1).toNanos());

        IntStream.range(0, 1000).forEach(_ -> budget.spend());

        assertThat(Duration.ofNanos(nanos.get() - start)).isBetween(Duration.ofMillis(9800), Duration.ofSeconds(10));
    }
}
