package io.waybill.catalog.owner;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.primitives.Ints;
import io.waybill.catalog.Waits;
import io.waybill.ledger.Ledger;
import java.util.HashMap;
import java.util.Map;

/** A node's lanes, bounded in bytes. A lane that is evicted in mid-use merely becomes a second owner for a moment. */
final class Lanes {
    private final LoadingCache<Long, Lane> lanes;
    private final long cacheBytes;

    Lanes(Ledger ledger, Waits waits, long cacheBytes) {
        this.cacheBytes = cacheBytes;
        this.lanes = CacheBuilder.newBuilder()
                // One segment, so that a single table may take most of the cache. Reads take no lock.
                .concurrencyLevel(1)
                .maximumWeight(cacheBytes)
                .weigher((Long _, Lane lane) -> Ints.saturatedCast(lane.weight()))
                .build(CacheLoader.from(tableId -> new Lane(tableId, ledger, waits, this::reweigh)));
    }

    Lane of(long tableId) {
        return lanes.getUnchecked(tableId);
    }

    /** By table, the version that is cached. Asking does not count as a use, which would keep a table in the cache. */
    Map<Long, Long> versions() {
        Map<Long, Long> versions = new HashMap<>();
        lanes.asMap().forEach((tableId, lane) -> versions.put(tableId, lane.cachedVersion()));
        return versions;
    }

    /** What is free, less a quarter of the cache for the tables in it to grow into. */
    long spareBytes() {
        return cacheBytes * 3 / 4
                - lanes.asMap().values().stream().mapToLong(Lane::weight).sum();
    }

    private void reweigh(Lane lane) {
        lanes.asMap().replace(lane.tableId(), lane, lane);
    }
}
