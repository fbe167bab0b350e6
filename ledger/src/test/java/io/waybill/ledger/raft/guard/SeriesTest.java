package io.waybill.ledger.raft.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SeriesTest {
    @Test
    void theHighestIsFoundAmongFewThatAreKeptWhateverLandsLate() {
        Random random = new Random(1);
        Set<Long> kept = new HashSet<>();
        Set<Long> late = new HashSet<>();
        assertThat(Series.highest(kept::contains)).isZero();
        for (long number = 1; number < 5000; number++) {
            kept.add(number);
            Series.supersededBy(number).forEach(kept::remove);
            late.add(random.nextLong(1, number + 1));

            assertThat(Series.highest(kept::contains)).isEqualTo(number);
            assertThat(Series.highest(any -> kept.contains(any) || late.contains(any)))
                    .isEqualTo(number);
            assertThat(kept).hasSizeLessThan(26);
        }
    }
}
