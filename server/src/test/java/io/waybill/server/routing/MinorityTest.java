package io.waybill.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MinorityTest {
    @Test
    void aNodeThatIsCutOffKeepsSendingCallersOffUntilABalancerCanHaveFoundTheOthers() {
        LongStream millis =
                LongStream.range(0, 1000).filter(Liveness::sendsCallersOff).map(tick -> tick * Canary.TICK.toMillis());

        assertThat(millis).containsExactly(400L, 800L, 1200L, 1600L, 2000L, 2400L, 2800L, 3200L, 3600L, 4000L);
    }
}
