package io.waybill.tables.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClockCacheTest {
    private final ClockCache<Integer> cache = new ClockCache<>(100, weight -> weight);

    @Test
    void whatIsInUseOutlastsAStreamOfOthers() {
        IntStream.range(0, 300).forEach(key -> cache.put(key, 1));
        cache.put("busy", 1);
        for (int key = 300; key < 10_000; key++) {
            cache.put(key, 1);
            assertThat(cache.get("busy")).isOne();
            assertThat(cache.values()).hasSize(100);
        }
    }

    @Test
    void aValueThatCannotFitEvictsNothingElse() {
        cache.put("small", 1);
        cache.put("large", 101);

        assertThat(cache.keySet()).containsExactly("small");
    }

    @Test
    void aValueThatReplacesItselfIsWeighedAgain() {
        ClockCache<AtomicLong> growing = new ClockCache<>(100, AtomicLong::get);
        AtomicLong value = new AtomicLong(40);
        growing.put("grows", value);
        growing.put("other", new AtomicLong(40));

        value.set(70);
        assertThat(growing.replace("grows", value, value)).isTrue();

        assertThat(growing.keySet()).containsExactly("grows");
    }

    @Test
    void racingChangesLeaveItWithinItsBoundAndWithAllOfItsRoom() {
        IntStream.range(0, 8).parallel().forEach(seed -> {
            Random random = new Random(seed);
            for (int step = 0; step < 20_000; step++) {
                int key = random.nextInt(50);
                int weight = 1 + random.nextInt(9);
                var _ = switch (random.nextInt(6)) {
                    case 0 -> cache.put(key, weight);
                    case 1 -> cache.putIfAbsent(key, weight);
                    case 2 -> cache.merge(key, weight, Math::max);
                    case 3 -> cache.computeIfPresent(key, (_, old) -> old > weight ? null : weight);
                    case 4 -> cache.replace(key, weight);
                    default -> cache.remove(key);
                };
            }
        });
        assertThat(cache.values().stream().mapToInt(weight -> weight).sum()).isLessThanOrEqualTo(100);

        IntStream.range(0, 50).forEach(cache::remove);
        IntStream.range(0, 101).forEach(key -> cache.put(key, 1));
        assertThat(cache.values()).hasSize(100);
    }
}
