package io.waybill.ledger.store;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Ranges of rows that were lately found empty. Each new table asks whether another is entered under any directory around its own,
 * on its owner and then on every node's applier. Those ranges are the same for all, and RocksDB has no filter for a range.
 *
 * <p>Any thread may read. The writer reports each change after storing it, and from then on no range with a row is called empty.
 */
final class EmptyRanges {
    private static final int MAX_BYTES = Ints.saturatedCast(Tuning.SPARSE_ROWS_BYTES / 8);

    /** By start, each one's end. No two overlap, so only one can hold a key. */
    private final NavigableMap<byte[], byte[]> ranges = new TreeMap<>(Arrays::compareUnsigned);

    private int addedBytes;
    private volatile long updates;

    synchronized boolean isEmpty(byte[] from, byte[] to) {
        Map.Entry<byte[], byte[]> range = ranges.floorEntry(from);
        return range != null && Arrays.compareUnsigned(to, range.getValue()) <= 0;
    }

    /** Ask before reading a range. */
    long updates() {
        return updates;
    }

    /** An update that is still to come will remove the range, but one that came during the read would not. */
    synchronized void add(byte[] from, byte[] to, long updatesBefore) {
        if (updates != updatesBefore || Arrays.compareUnsigned(from, to) >= 0) {
            return;
        }
        if (addedBytes > MAX_BYTES) {
            ranges.clear();
            addedBytes = 0;
        }
        addedBytes += from.length + to.length;
        removeAround(from);
        ranges.subMap(from, to).clear();
        ranges.put(from, to);
    }

    synchronized void update(List<Change> changes) {
        updates = updates + 1;
        for (Change change : changes) {
            if (change.isOutsideTables() && change.value != null) {
                removeAround(change.key);
            }
        }
    }

    private void removeAround(byte[] key) {
        Map.Entry<byte[], byte[]> range = ranges.floorEntry(key);
        if (range != null && Arrays.compareUnsigned(key, range.getValue()) < 0) {
            ranges.remove(range.getKey());
        }
    }
}
