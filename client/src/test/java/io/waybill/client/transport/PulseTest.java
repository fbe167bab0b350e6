package io.waybill.client.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PulseTest {
    private long now;
    private final Pulse pulse = new Pulse(now);

    @Test
    void aNodeThatHasNeverAnsweredIsSilent() {
        assertThat(pulse.isSilent(now)).isTrue();
    }

    @Test
    void aPromptNodeIsProbedSoonEvenAfterOneLongWait() {
        answer(50, 30);
        assertThat(millisUntilSilent()).isEqualTo(200);
        answer(1, 20_000);
        assertThat(millisUntilSilent()).isLessThan(300);
    }

    @Test
    void aFullNodeIsProbedOnceASecondAtMostUntilItIsPromptAgain() {
        answer(10, 3_000);
        assertThat(millisUntilSilent()).isEqualTo(1_000);
        pulse.answeredProbe(now);
        assertThat(millisUntilSilent()).isEqualTo(1_000);

        answer(20, 30);
        assertThat(millisUntilSilent()).isEqualTo(200);
    }

    private void answer(int calls, long millis) {
        for (int call = 0; call < calls; call++) {
            long sent = now;
            now += MILLISECONDS.toNanos(millis);
            pulse.answeredCall(sent, now);
        }
    }

    private int millisUntilSilent() {
        int millis = 0;
        for (; !pulse.isSilent(now); millis++) {
            now += MILLISECONDS.toNanos(1);
        }
        return millis;
    }
}
