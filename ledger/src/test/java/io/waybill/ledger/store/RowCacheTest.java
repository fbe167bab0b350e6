package io.waybill.ledger.store;

import static io.waybill.ledger.store.Driver.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowCacheTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 5000})
    void followsEveryRowOfABatch(int rows, @TempDir Path directory) {
        List<byte[]> keys = IntStream.range(0, rows).mapToObj(Ints::toByteArray).toList();
        DiskBackend disk = new DiskBackend(directory);
        try {
            for (byte[] value : List.of(new byte[] {1}, new byte[] {2})) {
                Batch batch = new Batch();
                keys.forEach(key -> batch.put(Space.ROWS, key, value));
                disk.write(batch);

                assertThat(keys)
                        .allSatisfy(key -> assertThat(disk.get(Space.ROWS, key)).isEqualTo(value));
            }
        } finally {
            disk.close();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3 << 20})
    void neverDiffersFromWhatIsStoredAsItsRingsGrowAndWrapAround(int maxBytes) {
        Random random = new Random(1);
        MemoryBackend stored = new MemoryBackend();
        RowCache cache = new RowCache(maxBytes);
        for (int step = 0; step < 200_000; step++) {
            byte[] key = bytes("" + random.nextInt(random.nextBoolean() ? 100 : 20_000));
            if (random.nextInt(3) > 0) {
                assertThat(cache.get(key, row -> stored.get(Space.ROWS, row))).isEqualTo(stored.get(Space.ROWS, key));
                continue;
            }
            Batch batch = new Batch();
            if (random.nextInt(5) == 0) {
                batch.delete(Space.ROWS, key);
            } else {
                batch.put(Space.ROWS, key, bytes(random.nextInt(random.nextInt(9) == 0 ? 5000 : 100), random));
            }
            stored.write(batch);
            update(cache, batch);
        }
    }

    @Test
    void doesNotKeepAValueThatAWriteOvertook() {
        RowCache cache = new RowCache(0);
        MemoryBackend stored = new MemoryBackend();
        Batch write = new Batch();
        write.put(Space.ROWS, bytes("k"), new byte[100]);
        UnaryOperator<byte[]> overtaken = key -> {
            byte[] old = stored.get(Space.ROWS, key);
            stored.write(write);
            update(cache, write);
            return old;
        };

        assertThat(cache.get(bytes("k"), overtaken)).isNull();
        assertThat(cache.get(bytes("k"), row -> stored.get(Space.ROWS, row))).hasSize(100);
    }

    @Test
    void doesNotKeepAValueThatWasReadWhileARangeWasDeleted() {
        RowCache cache = new RowCache(0);
        cache.get(bytes("k"), _ -> {
            cache.clear();
            return bytes("deleted");
        });

        assertThat(cache.get(bytes("k"), _ -> null)).isNull();
    }

    @Test
    void keepsNearlyAllItsRowsAsItGrows() {
        RowCache cache = new RowCache(64 << 20);
        AtomicInteger misses = new AtomicInteger();
        for (int pass = 0; pass < 2; pass++) {
            misses.set(0);
            for (int row = 0; row < 50_000; row++) {
                cache.get(Ints.toByteArray(row), _ -> new byte[100 + misses.incrementAndGet() % 2]);
            }
        }

        assertThat(misses).hasValueLessThan(500);
    }

    private static void update(RowCache cache, Batch batch) {
        batch.changes().forEach(change -> cache.update(change, change.hash % 2 == 0));
    }
}
