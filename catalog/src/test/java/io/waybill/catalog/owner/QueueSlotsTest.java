package io.waybill.catalog.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.Platform;
import io.waybill.catalog.Waits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueueSlotsTest {
    private static final Duration FOR_EVER = Duration.ofDays(1);

    private final QueueSlots slots = new QueueSlots(1, new Waits(Platform.system()));

    @Test
    void aCommitWhoseCallerHasGoneTakesAFreeSlotButWaitsForNone() {
        assertThat(takeForCallerThatHasGone()).isTrue();
        assertThat(takeForCallerThatHasGone()).isFalse();

        slots.giveBack();

        assertThat(takeForCallerThatHasGone()).as("the slot went to no waiter").isTrue();
    }

    private boolean takeForCallerThatHasGone() {
        return Waits.during(CompletableFuture.completedFuture(null), () -> slots.take(FOR_EVER));
    }
}
