package io.waybill.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeriodFiltersTest {
    private static final int KEYS = 50_000;

    @Test
    void underASteadyLoadItKnowsNearlyEveryAbsentKey() {
        PeriodFilters filters = new PeriodFilters(1 << 20, null, null);
        for (int period = 5; period <= 6; period++) {
            keys(period, 0).forEach(filters::add);
        }

        assertThat(keys(5, 0)).noneMatch(filters::isAbsent);
        assertThat(keys(6, 0)).noneMatch(filters::isAbsent);
        assertThat(keys(6, KEYS).stream().filter(filters::isAbsent)).hasSizeGreaterThan(KEYS * 99 / 100);
        assertThat(keys(4, 0)).allMatch(filters::isAbsent);
    }

    @Test
    void saysNothingOfPeriodsThatHadBegunBeforeIt() {
        PeriodFilters filters = new PeriodFilters(1 << 20, key(5, 9), key(7, 9));
        filters.add(key(7, 10));

        assertThat(IntStream.rangeClosed(4, 8).filter(period -> filters.isAbsent(key(period, 0))))
                .containsExactly(4, 8);
    }

    @Test
    void neverCallsAKeyAbsentThatItHasForgotten() {
        for (int budget : new int[] {1, 20_000, 200_000}) {
            PeriodFilters filters = new PeriodFilters(budget, null, null);
            List<Integer> periods = List.of(3, 4, 1, 9, 5, -1, 4, 10);
            for (int i = 0; i < periods.size(); i++) {
                keys(periods.get(i), i * KEYS).forEach(filters::add);
            }
            for (int i = 0; i < periods.size(); i++) {
                assertThat(keys(periods.get(i), i * KEYS)).noneMatch(filters::isAbsent);
            }
        }
    }

    private static List<byte[]> keys(int period, int from) {
        return IntStream.range(from, from + KEYS).mapToObj(n -> key(period, n)).toList();
    }

    private static byte[] key(int period, int n) {
        return ByteBuffer.allocate(8).putInt(period).putInt(n).array();
    }
}
