package io.waybill.ledger.store;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells that a key record or a note is absent, as nearly all that are looked for are, without asking RocksDB. Their keys
 * begin with four bytes of time, and each such period has filters of its own, which go when it does.
 *
 * <p>It calls a key absent only if it has been given every key of that period. So it says nothing of the periods that the
 * database held when it was opened, which spares it loading them, nor of the oldest ones, which it forgets to stay within
 * its budget. Any thread may ask, and must be ordered after an addition to rely on it.
 */
final class PeriodFilters {
    private static final long FEWEST_KEYS = 4096;

    /** A period whose filters are full gets another, this many times as large as they are together. */
    private static final int GROWTH = 3;

    /** The filters of the periods that are not forgotten. It is replaced as a whole, so that a reader never takes a forgotten period for an empty one. */
    private record Known(long from, NavigableMap<Long, List<BlockedBloomFilter>> filters) {}

    /** How many keys a period has, and how many its filters were made for. */
    private static final class Fill {
        long keys;
        long capacity;
    }

    private final long budgetKeys;
    private final long firstAtOpening;
    private final long lastAtOpening;
    private final NavigableMap<Long, Fill> fills = new TreeMap<>();
    private volatile Known known = new Known(0, new TreeMap<>());

    /** Takes the first and last key that the space holds already, if it holds any. */
    PeriodFilters(long budgetBytes, byte @Nullable [] first, byte @Nullable [] last) {
        budgetKeys = budgetBytes * Byte.SIZE / BlockedBloomFilter.BITS_PER_KEY;
        firstAtOpening = first == null ? 0 : periodOf(first);
        lastAtOpening = last == null ? -1 : periodOf(last);
    }

    boolean isAbsent(byte[] key) {
        Known now = known;
        long period = periodOf(key);
        if (!covers(now, period)) {
            return false;
        }
        List<BlockedBloomFilter> filters = now.filters.get(period);
        if (filters != null) {
            long hash = Keys.hash(key);
            for (BlockedBloomFilter filter : filters) {
                if (filter.mayHave(hash)) {
                    return false;
                }
            }
        }
        return true;
    }

    synchronized void add(byte[] key) {
        long period = periodOf(key);
        if (!covers(known, period)) {
            return;
        }
        Fill fill = fills.computeIfAbsent(period, _ -> new Fill());
        if (fill.keys++ == fill.capacity) {
            grow(period, fill);
        }
        List<BlockedBloomFilter> filters = known.filters.get(period);
        if (filters != null) {
            filters.getLast().add(Keys.hash(key));
        }
    }

    synchronized void forgetBefore(byte[] key) {
        forgetBefore(periodOf(key));
    }

    /** A period starts a little larger than the one before it ended, so under a steady load it has one filter. */
    private void grow(long period, Fill fill) {
        Fill before = fills.get(period - 1);
        long expected = fill.capacity > 0 ? fill.capacity * GROWTH : before == null ? 0 : before.keys * 9 / 8;
        long more = Math.max(FEWEST_KEYS, Math.min(expected, budgetKeys / 8));
        fill.capacity += more;
        while (fills.values().stream().mapToLong(one -> one.capacity).sum() > budgetKeys) {
            forgetBefore(fills.firstKey() + 1);
        }
        if (covers(known, period)) {
            NavigableMap<Long, List<BlockedBloomFilter>> all = new TreeMap<>(known.filters);
            List<BlockedBloomFilter> own = new ArrayList<>(all.getOrDefault(period, List.of()));
            own.add(new BlockedBloomFilter(more));
            all.put(period, own);
            known = new Known(known.from, all);
        }
    }

    private void forgetBefore(long period) {
        if (period > known.from) {
            fills.headMap(period).clear();
            known = new Known(period, new TreeMap<>(known.filters.tailMap(period)));
        }
    }

    private boolean covers(Known now, long period) {
        return period >= now.from && (period < firstAtOpening || period > lastAtOpening);
    }

    private static long periodOf(byte[] key) {
        return Integer.toUnsignedLong(Ints.fromByteArray(key));
    }
}
