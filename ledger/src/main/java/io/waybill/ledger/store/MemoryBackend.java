package io.waybill.ledger.store;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sorted maps behind one lock. It erases everything that it is allowed to, at once. */
final class MemoryBackend implements Backend {
    private final Map<Space, NavigableMap<byte[], byte[]>> spaces = new EnumMap<>(Space.class);

    @Override
    public synchronized byte @Nullable [] get(Space space, byte[] key) {
        return map(space).get(key);
    }

    @Override
    public synchronized void scan(Space space, byte[] from, byte @Nullable [] to, BiPredicate<byte[], byte[]> visitor) {
        for (var row : map(space).tailMap(from).entrySet()) {
            if (!Keys.within(row.getKey(), from, to) || !visitor.test(row.getKey(), row.getValue())) {
                return;
            }
        }
    }

    @Override
    public synchronized void write(Batch batch) {
        for (Change change : batch.changes()) {
            if (change.end != null) {
                map(change.space).subMap(change.key, change.end).clear();
            } else {
                map(change.space).compute(change.key, (_, _) -> change.value);
            }
        }
    }

    @Override
    public synchronized <T> T frozen(Function<View, T> reader) {
        return reader.apply(this);
    }

    @Override
    public Position durablePosition() {
        return Position.of(this);
    }

    @Override
    public synchronized void discard(Space space, byte[] before) {
        map(space).headMap(before).clear();
    }

    private NavigableMap<byte[], byte[]> map(Space space) {
        return spaces.computeIfAbsent(space, _ -> new TreeMap<>(Arrays::compareUnsigned));
    }
}
