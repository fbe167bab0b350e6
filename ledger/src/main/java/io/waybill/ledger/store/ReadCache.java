package io.waybill.ledger.store;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers from the heap what it can of the reads of one open {@link Database}, which tells it of every change. It lives
 * no longer than that database, so a restart, an install or a restore starts with nothing to be wrong about.
 *
 * <p>Its answers decide commands, so a wrong one could apply a key twice. Once {@link #update} has returned, each answer
 * is the one that the database would give, but for expired notes that it has erased. During a write the answers may still
 * be the old ones, which {@link WriteBehind} hides.
 */
final class ReadCache {
    /** A commit reads the tiny rows that the one before it wrote, so those are kept without having been read. */
    private static final int TINY_VALUE_BYTES = 64;

    private final RowCache tables = new RowCache(Tuning.TABLE_CACHE_BYTES);
    private final RowCache rows = new RowCache(Tuning.ROW_CACHE_BYTES);
    private final RowCache notes = new RowCache(Tuning.NOTE_CACHE_BYTES);
    private final SparseRows sparse = new SparseRows(Tuning.SPARSE_ROWS_BYTES);
    private final EmptyRanges empty = new EmptyRanges();
    private final Map<Space, PeriodFilters> filters = new ConcurrentHashMap<>();

    byte @Nullable [] get(Space space, byte[] key, View stored) {
        if (space == Space.ROWS) {
            return sparse.isAbsent(key) ? null : cacheOf(key).get(key, _ -> readRow(key, stored));
        }
        PeriodFilters filter = filters.get(space);
        if (filter != null && filter.isAbsent(key)) {
            return null;
        }
        return space == Space.NOTES ? notes.get(key, _ -> stored.get(space, key)) : stored.get(space, key);
    }

    void scan(Space space, byte[] from, byte @Nullable [] to, BiPredicate<byte[], byte[]> visitor, View stored) {
        byte[] rememberedEnd = Keys.isOutsideTables(space, from, to) ? to : null;
        if ((space == Space.ROWS && sparse.isEmpty(from, to))
                || (rememberedEnd != null && empty.isEmpty(from, rememberedEnd))) {
            return;
        }
        long updates = empty.updates();
        boolean[] found = {false};
        stored.scan(space, from, to, (key, value) -> {
            found[0] = true;
            return visitor.test(key, value);
        });
        if (space == Space.ROWS && !found[0]) {
            sparse.countMiss(from);
        }
        if (rememberedEnd != null && !found[0]) {
            empty.add(from, rememberedEnd, updates);
        }
    }

    /** Follows changes that have just been stored, on the thread that stored them. Only rows are ever deleted. */
    void update(List<Change> changes, View stored) {
        for (Change change : changes) {
            if (change.end != null) {
                tables.clear();
                rows.clear();
            } else if (change.space == Space.ROWS) {
                cacheOf(change.key).update(change, change.value != null && change.value.length <= TINY_VALUE_BYTES);
            } else if (change.space == Space.NOTES) {
                notes.update(change, false);
            }
            PeriodFilters filter = filters.get(change.space);
            if (filter != null) {
                filter.add(change.key);
            }
        }
        empty.update(changes);
        sparse.update(changes, stored);
    }

    void startFiltering(Space space, PeriodFilters filter) {
        filters.put(space, filter);
    }

    /** Must come before a space gains keys that {@link #update} is not told of. */
    void stopFiltering(Space space) {
        filters.remove(space);
    }

    /** Frees the filters of periods that have expired. */
    void discard(Space space, byte[] before) {
        PeriodFilters filter = filters.get(space);
        if (filter != null) {
            filter.forgetBefore(before);
        }
    }

    private RowCache cacheOf(byte[] key) {
        return Keys.isOfATable(key) ? tables : rows;
    }

    private byte @Nullable [] readRow(byte[] key, View stored) {
        byte[] value = stored.get(Space.ROWS, key);
        if (value == null) {
            sparse.countMiss(key);
        }
        return value;
    }
}
