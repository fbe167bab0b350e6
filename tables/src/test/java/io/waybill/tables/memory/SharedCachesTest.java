package io.waybill.tables.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedCachesTest {
    private final SharedCaches first = new SharedCaches();

    @Test
    void aWarehouseFindsOnlyItsOwnEntries() {
        List<SharedCaches.Part<String, Integer>> parts = Stream.of(first, first.another(), first.another())
                .map(caches -> caches.<String, Integer>counted("numbers", 1000))
                .toList();

        parts.get(0).put("a", 0);
        parts.get(1).put("a", 1);

        assertThat(parts.stream().map(part -> part.get("a"))).containsExactly(0, 1, null);
    }

    @Test
    void allWarehousesShareOneBound() {
        SharedCaches.Part<Integer, Integer> ofFirst = first.counted("numbers", 1000);

        IntStream.range(0, 1000).forEach(warehouse -> {
            SharedCaches.Part<Integer, Integer> part = first.another().counted("numbers", 1000);
            IntStream.range(0, 10).forEach(key -> part.put(key, warehouse));
        });

        assertThat(ofFirst.valuesOfTheNode()).hasSize(1000);
    }
}
