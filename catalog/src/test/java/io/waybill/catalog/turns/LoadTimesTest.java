package io.waybill.catalog.turns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.stream.LongStream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;

class LoadTimesTest {
    private final LoadTimes times = new LoadTimes();

    @Test
    void keepsEachClientsLastLoadOfEachTableWhileItGrows() {
        for (long round = 0; round < 2; round++) {
            for (long i = 0; i < 1000; i++) {
                times.put(table(i), client(i), round * i);
            }
        }
        times.remove(table(7), client(7));

        for (long i = 0; i < 1000; i++) {
            assertThat(times.get(table(i), client(i))).isEqualTo(i == 7 ? null : i);
        }
        assertThat(times.get(table(1), "stranger")).isNull();
    }

    @Test
    void forgetsTheOldestWhenItIsFull() {
        LongStream.range(0, 500_000).forEach(i -> times.put(table(i), client(i), i));

        assertThat(kept(0, 100_000)).isLessThan(100);
        assertThat(kept(490_000, 500_000)).isGreaterThan(9900);
    }

    private long kept(long from, long to) {
        return LongStream.range(from, to)
                .filter(i -> Objects.equals(times.get(table(i), client(i)), i))
                .count();
    }

    private static TableIdentifier table(long number) {
        return TableIdentifier.of("db", "t" + number / 10);
    }

    private static String client(long number) {
        return "client" + number % 10;
    }
}
