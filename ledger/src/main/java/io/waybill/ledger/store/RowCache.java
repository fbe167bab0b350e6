package io.waybill.ledger.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The small rows that are read most. Every request and every condition reads a name and a table's head, and RocksDB
 * takes over ten microseconds to find one while it is busy flushing.
 */
final class RowCache {
    private static final int MAX_VALUE_BYTES = 320;
    private static final long MAX_BYTES =
            Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);
    private static final int BYTES_PER_ENTRY = 160;

    private volatile Cache<ByteBuffer, byte[]> rows = empty();

    byte @Nullable [] get(byte[] key, View stored) {
        Cache<ByteBuffer, byte[]> cache = rows;
        byte[][] found = {cache.getIfPresent(ByteBuffer.wrap(key))};
        if (found[0] == null) {
            // Reading inside compute makes a write of the same row wait, and then correct what was read.
            cache.asMap().compute(ByteBuffer.wrap(key), (_, _) -> {
                found[0] = stored.get(Space.ROWS, key);
                return ifSmall(found[0]);
            });
        }
        return found[0];
    }

    /** Follows a batch that has just been stored. */
    void update(List<Change> changes) {
        for (Change change : changes) {
            if (change.end != null) {
                clear();
            } else if (change.space == Space.ROWS) {
                correct(change.key, change.value);
            }
        }
    }

    private void correct(byte[] key, byte @Nullable [] value) {
        rows.asMap().compute(ByteBuffer.wrap(key), (_, old) -> old == null ? null : ifSmall(value));
    }

    /** Starts a new cache, so that a read which is under way cannot put an old value in it. */
    void clear() {
        rows = empty();
    }

    private static byte @Nullable [] ifSmall(byte @Nullable [] value) {
        return value != null && value.length <= MAX_VALUE_BYTES ? value : null;
    }

    private static Cache<ByteBuffer, byte[]> empty() {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(MAX_BYTES)
                .weigher((ByteBuffer key, byte[] value) -> BYTES_PER_ENTRY + key.capacity() + value.length)
                .build();
    }
}
