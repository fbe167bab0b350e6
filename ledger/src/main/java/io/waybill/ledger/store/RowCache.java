package io.waybill.ledger.store;

import java.util.Arrays;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The small rows of one space that were used lately, present or absent. Every request and condition reads a few, and
 * RocksDB takes over ten microseconds for each. Any thread may read. The writer reports each change after storing it, and
 * from then on the cache never answers with an earlier value.
 */
final class RowCache {
    private static final int SHARDS = 64;
    private static final int FIRST_RING_BYTES = 2 * RowRing.MAX_ROW_BYTES;

    private final Shard[] shards = new Shard[SHARDS];
    private final int maxRingBytes;

    /** Starts at half a megabyte, and grows with use to about this size. */
    RowCache(long maxBytes) {
        maxRingBytes = Math.toIntExact(maxBytes * 8 / 9 / SHARDS); // A ring's index adds an eighth.
        Arrays.setAll(shards, _ -> new Shard());
    }

    byte @Nullable [] get(byte[] key, Function<byte[], byte @Nullable []> stored) {
        long hash = Keys.hash(key);
        return shardOf(hash).get(hash, key, stored);
    }

    /**
     * Follows the put or deletion of one key.
     *
     * @param admit whether to keep the row even if it is not cached yet
     */
    void update(Change change, boolean admit) {
        shardOf(change.hash).update(change, admit);
    }

    void clear() {
        for (Shard shard : shards) {
            shard.clear();
        }
    }

    private Shard shardOf(long hash) {
        return shards[(int) (hash >>> 46) & (SHARDS - 1)];
    }

    private final class Shard {
        /** This is no monitor, because with compact headers each use of a once contended one searches the JVM's table. */
        private final Lock lock = new ReentrantLock();

        private RowRing ring = new RowRing(FIRST_RING_BYTES);
        private long updates;

        byte @Nullable [] get(long hash, byte[] key, Function<byte[], byte @Nullable []> stored) {
            long updatesBefore;
            lock.lock();
            try {
                int slot = ring.find(hash, key);
                if (slot != RowRing.NOT_FOUND) {
                    return ring.read(slot, hash, key);
                }
                updatesBefore = updates;
            } finally {
                lock.unlock();
            }
            byte[] value = stored.apply(key);
            lock.lock();
            try {
                // An update that is still to come will correct this value, but one that came during the read would not.
                if (updates == updatesBefore) {
                    put(ring.find(hash, key), hash, key, value);
                }
            } finally {
                lock.unlock();
            }
            return value;
        }

        void update(Change change, boolean admit) {
            lock.lock();
            try {
                updates++;
                int slot = ring.find(change.hash, change.key);
                if (slot != RowRing.NOT_FOUND || admit) {
                    put(slot, change.hash, change.key, change.value);
                }
            } finally {
                lock.unlock();
            }
        }

        void clear() {
            lock.lock();
            try {
                updates++;
                ring = new RowRing(FIRST_RING_BYTES);
            } finally {
                lock.unlock();
            }
        }

        private void put(int oldSlot, long hash, byte[] key, byte @Nullable [] value) {
            ring.put(oldSlot, hash, key, value);
            if (ring.capacity() < maxRingBytes && ring.isHalfUsed()) {
                ring = ring.resized(Math.min(maxRingBytes, 4 * ring.capacity()));
            }
        }
    }
}
