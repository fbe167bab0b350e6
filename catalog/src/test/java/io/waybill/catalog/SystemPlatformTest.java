package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SystemPlatformTest {
    @ParameterizedTest
    @CsvSource({"0, 1", "3, 4", "1000, 20"})
    void backgroundWorkPausesWhileCommitsWaitButNotForEver(int looksWhileTheyWait, int expectedLooks) {
        AtomicInteger looks = new AtomicInteger();

        Platform.system(
                        () -> Duration.ofSeconds(looks.getAndIncrement() < looksWhileTheyWait ? 1 : 0),
                        () -> Runnable::run)
                .giveWay();

        assertThat(looks).hasValue(expectedLooks);
    }
}
