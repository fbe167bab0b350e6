package io.waybill.catalog.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.waybill.catalog.Platform;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestBudgetTest {
    @ParameterizedTest
    @CsvSource({"100, 1000, 0", "5000, 200, 250", "10, 40, 250"})
    void requestsAndTheirFilesKeepToTheRateHoweverLongTheCollectorWasIdle(int rate, int requests, int files) {
        AtomicLong nanos = new AtomicLong();
        Platform clock = Reflection.newProxy(Platform.class, (_, method, arguments) -> switch (method.getName()) {
            case "nanoTime" -> nanos.get();
            case "after" ->
                CompletableFuture.runAsync(() -> nanos.addAndGet(((Duration) arguments[0]).toNanos()), Runnable::run);
            default -> null;
        });
        RequestBudget budget = new RequestBudget(clock, rate);
        long start = nanos.addAndGet(Duration.ofHours(1).toNanos());

        IntStream.range(0, requests).forEach(_ -> budget.spend(files));

        assertThat(Duration.ofNanos(nanos.get() - start))
                .isBetween(Duration.ofMillis(9800 - files), Duration.ofSeconds(10));
    }
}
