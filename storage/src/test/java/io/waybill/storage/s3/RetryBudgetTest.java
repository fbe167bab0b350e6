package io.waybill.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
    private final RetryBudget budget = new RetryBudget();

    @Test
    void hedgesLeaveHalfOfTheBudgetToRetries() {
        assertThat(allowed(budget::tryHedge)).isEqualTo(256);
        assertThat(allowed(budget::tryRetry)).isEqualTo(256);
    }

    @Test
    void onceItIsSpentAnAnswerEarnsOneRetryAndNoHedge() {
        assertThat(allowed(budget::tryRetry)).isEqualTo(512);
        budget.noteAnswer();
        assertThat(allowed(budget::tryHedge)).isZero();
        assertThat(allowed(budget::tryRetry)).isOne();
    }

    private static long allowed(Supplier<Boolean> spend) {
        return Stream.generate(spend)
                .limit(10_000)
                .filter(Boolean::booleanValue)
                .count();
    }
}
