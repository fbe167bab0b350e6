package io.waybill.ledger.store;

import static io.waybill.ledger.store.Driver.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SparseRowsTest {
    private final MemoryBackend stored = new MemoryBackend();
    private final Random random = new Random(1);
    private SparseRows index = new SparseRows(10_000);

    @Test
    void knowsATagOnlyOnceItHasBeenSearchedOftenInVain() {
        write(batch -> batch.put(Space.ROWS, bytes("a1"), new byte[0]));
        assertThat(index.isAbsent(bytes("a2"))).isFalse();

        missOften("a");

        assertThat(index.isAbsent(bytes("a2"))).isTrue();
        assertThat(index.isEmpty(bytes("a2"), bytes("a3"))).isTrue();
        assertThat(index.isAbsent(bytes("a1"))).isFalse();
        assertThat(index.isEmpty(bytes("a2"), bytes("b2"))).isFalse();
        assertThat(index.isAbsent(bytes("b2"))).isFalse();
    }

    @Test
    void dropsATagThatOutgrowsItsShareAndLoadsItAgainOnceItHasShrunk() {
        missOften("a");
        missOften("b");
        write(batch -> IntStream.range(0, 100).forEach(n -> batch.put(Space.ROWS, bytes("a" + n), new byte[0])));
        missOften("a");
        assertThat(index.isAbsent(bytes("ax"))).isFalse();
        assertThat(index.isAbsent(bytes("bx"))).isTrue();

        write(batch -> batch.deleteRange(Space.ROWS, bytes("a2"), bytes("b")));
        missOften("a");

        assertThat(index.isAbsent(bytes("ax"))).isTrue();
        assertThat(index.isAbsent(bytes("a19"))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 2000, 100_000})
    void neverHidesARowAsTagsAreLoadedAndDropped(int budgetBytes) {
        index = new SparseRows(budgetBytes);
        int answers = 0;
        for (int step = 0; step < 20_000; step++) {
            write(batch -> {
                switch (random.nextInt(100) / 33) {
                    case 0, 1 -> batch.put(Space.ROWS, key(), new byte[0]);
                    case 2 -> batch.delete(Space.ROWS, key());
                    default -> batch.deleteRange(Space.ROWS, key(), key());
                }
            });
            byte[] from = key();
            byte[] to = key();
            index.countMiss(from);
            if (index.isAbsent(from)) {
                assertThat(stored.get(Space.ROWS, from)).isNull();
                answers++;
            }
            if (index.isEmpty(from, to)) {
                List<byte[]> found = new ArrayList<>();
                stored.scan(Space.ROWS, from, to, (key, _) -> found.add(key));
                assertThat(found).isEmpty();
            }
        }
        assertThat(answers).isPositive();
    }

    private byte[] key() {
        byte[] key = new byte[random.nextInt(4)];
        for (int i = 0; i < key.length; i++) {
            key[i] = (byte) (random.nextInt(4) - 2);
        }
        return key;
    }

    private void missOften(String tag) {
        IntStream.range(0, 2000).forEach(_ -> index.countMiss(bytes(tag)));
        write(_ -> {});
    }

    private void write(Consumer<Batch> changes) {
        Batch batch = new Batch();
        changes.accept(batch);
        stored.write(batch);
        index.update(batch.changes(), stored);
    }
}
