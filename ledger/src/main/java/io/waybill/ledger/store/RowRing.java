package io.waybill.ledger.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A map of rows that lie end to end in a ring of bytes, where the newest overwrite the oldest. The collector has nothing
 * in it to trace, and a lookup misses the processor's cache twice, where a map of objects misses it five times. It may
 * forget any row, but never has two values for one key. It is not thread-safe.
 *
 * <p>A row is the lengths of its key and value, and then both. A slot of the index is the top bits of a key's hash and the
 * row's position, which counts every byte that was ever added. So a slot's age tells whether its row has been overwritten.
 */
final class RowRing {
    static final int NOT_FOUND = -1;
    static final int MAX_ROW_BYTES = 4096;

    /** The length of an absent row's value. */
    private static final short ABSENT = -1;

    private static final int HEADER_BYTES = 2 * Short.BYTES;
    private static final int BYTES_PER_SLOT = 64;
    private static final int SLOTS_PER_BUCKET = 8;
    private static final long POSITION_MASK = (1L << 52) - 1;

    private final ByteBuffer bytes;
    private final long[] slots;

    /** The next row's position. It starts two laps on, so that an empty slot looks like an overwritten row's. */
    private long end;

    RowRing(int capacity) {
        bytes = ByteBuffer.allocate(capacity);
        slots = new long[capacity / BYTES_PER_SLOT / SLOTS_PER_BUCKET * SLOTS_PER_BUCKET];
        end = 2L * capacity;
    }

    int capacity() {
        return bytes.capacity();
    }

    /** Whether half as many bytes as it holds have been added. Until then it has forgotten next to nothing. */
    boolean isHalfUsed() {
        return end - 2L * capacity() > capacity() / 2;
    }

    /** A new ring with the same rows. */
    RowRing resized(int capacity) {
        RowRing copy = new RowRing(capacity);
        for (int slot = 0; slot < slots.length; slot++) {
            if (age(slot) <= capacity()) {
                byte[] key = Arrays.copyOfRange(bytes.array(), keyStart(slot), keyEnd(slot));
                copy.put(NOT_FOUND, Keys.hash(key), key, value(slot));
            }
        }
        return copy;
    }

    /** The key's slot, which holds until the next put, or {@link #NOT_FOUND}. */
    int find(long hash, byte[] key) {
        for (int first = bucket(hash), slot = first; slot < first + SLOTS_PER_BUCKET; slot++) {
            if (((slots[slot] ^ hash) & ~POSITION_MASK) == 0
                    && age(slot) <= capacity()
                    && Arrays.equals(bytes.array(), keyStart(slot), keyEnd(slot), key, 0, key.length)) {
                return slot;
            }
        }
        return NOT_FOUND;
    }

    /** The value in a key's slot, or null for an absent row. An ageing row is added again, so those in use stay. */
    byte @Nullable [] read(int slot, long hash, byte[] key) {
        byte[] value = value(slot);
        if (age(slot) > capacity() / 2) {
            put(slot, hash, key, value);
        }
        return value;
    }

    /**
     * Replaces a key's value, or only forgets the old one if the row is too large.
     *
     * @param oldSlot what {@link #find} has just returned for this key
     */
    void put(int oldSlot, long hash, byte[] key, byte @Nullable [] value) {
        if (oldSlot != NOT_FOUND) {
            slots[oldSlot] = 0;
        }
        int size = HEADER_BYTES + key.length + (value == null ? 0 : value.length);
        if (size > MAX_ROW_BYTES) {
            return;
        }
        long leftInLap = capacity() - end % capacity();
        end += size > leftInLap ? leftInLap : 0;
        bytes.position((int) (end % capacity()));
        bytes.putShort((short) key.length)
                .putShort(value == null ? ABSENT : (short) value.length)
                .put(key);
        if (value != null) {
            bytes.put(value);
        }
        slots[oldestSlot(bucket(hash))] = (hash & ~POSITION_MASK) | (end & POSITION_MASK);
        end += size;
    }

    private byte @Nullable [] value(int slot) {
        int length = bytes.getShort(offset(slot) + Short.BYTES);
        int start = keyEnd(slot);
        return length == ABSENT ? null : Arrays.copyOfRange(bytes.array(), start, start + length);
    }

    private int oldestSlot(int first) {
        int oldest = first;
        for (int slot = first + 1; slot < first + SLOTS_PER_BUCKET; slot++) {
            oldest = age(slot) > age(oldest) ? slot : oldest;
        }
        return oldest;
    }

    /** The first slot of a hash's bucket. It goes by bits that neither the slot keeps nor {@link RowCache} shards by. */
    private int bucket(long hash) {
        return ((int) (hash >>> 14) >>> 8) % (slots.length / SLOTS_PER_BUCKET) * SLOTS_PER_BUCKET;
    }

    private long age(int slot) {
        return end - (slots[slot] & POSITION_MASK);
    }

    private int offset(int slot) {
        return (int) ((slots[slot] & POSITION_MASK) % capacity());
    }

    private int keyStart(int slot) {
        return offset(slot) + HEADER_BYTES;
    }

    private int keyEnd(int slot) {
        int offset = offset(slot);
        return offset + HEADER_BYTES + bytes.getShort(offset);
    }
}
