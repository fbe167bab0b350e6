package io.waybill.ledger.store;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers from the heap what it can of the reads of one open {@link Database}, which tells it of every change. It lives
 * no longer than that database, so a restart, an install or a restore starts with nothing to be wrong about.
 *
 * <p>Its answers decide commands, so a wrong one could apply a key twice. Once {@link #update} has returned, each answer
 * is the one that the database would give. During a write it may still give the old ones, which {@link WriteBehind} hides.
 */
final class ReadCache {
    private final RowCache rows = new RowCache(Tuning.ROW_CACHE_BYTES);
    private final Map<Space, PeriodFilters> filters = new ConcurrentHashMap<>();

    byte @Nullable [] get(Space space, byte[] key, View stored) {
        if (space == Space.ROWS) {
            return rows.get(key, row -> stored.get(space, row));
        }
        PeriodFilters filter = filters.get(space);
        return filter != null && filter.isAbsent(key) ? null : stored.get(space, key);
    }

    /** Follows changes that have just been stored. */
    void update(List<Change> changes) {
        for (Change change : changes) {
            if (change.end != null) {
                rows.clear();
            } else if (change.space == Space.ROWS) {
                rows.update(change.hash, change.key, change.value);
            } else {
                PeriodFilters filter = filters.get(change.space);
                if (filter != null) {
                    filter.add(change.key);
                }
            }
        }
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
}
