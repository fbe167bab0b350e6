package io.waybill.catalog.owner;

import static java.util.Objects.requireNonNull;

import io.waybill.catalog.Waits;
import io.waybill.ledger.Ledger;
import io.waybill.tables.memory.SharedCaches;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A warehouse's lanes, bounded in bytes together with the node's others. A lane that is evicted in mid-use merely becomes a second
 * owner for a moment.
 */
final class Lanes {
    private final SharedCaches.Part<Long, Lane> lanes;
    private final Function<Long, Lane> newLane;
    private final long cacheBytes;
    private final boolean takesStock;
    private final AtomicReference<Stock> lastStock;

    /**
     * What the node has cached.
     *
     * @param versions by table
     * @param spareBytes what is free, less a quarter of the cache for the tables in it to grow into
     */
    record Stock(Map<Long, Long> versions, AtomicLong spareBytes) {}

    Lanes(Ledger ledger, Waits waits, SharedCaches caches, long cacheBytes) {
        this.cacheBytes = cacheBytes;
        this.lanes = caches.weighed("lanes", cacheBytes, Lane::weight);
        this.newLane = tableId -> new Lane(tableId, ledger, waits, this::reweigh);
        this.takesStock = caches.isFirst();
        this.lastStock =
                caches.once("stock of lanes", () -> new AtomicReference<>(new Stock(Map.of(), new AtomicLong())));
    }

    @Nullable
    Lane ifPresent(long tableId) {
        return lanes.get(tableId);
    }

    Lane of(long tableId) {
        return lanes.computeIfAbsent(tableId, newLane);
    }

    /**
     * Asking does not count as a use, which would keep a table in the cache. It means a look at every lane of the node, so the
     * other warehouses go by what the first last found.
     */
    Stock stock() {
        if (takesStock) {
            Stock stock = new Stock(new HashMap<>(), new AtomicLong(cacheBytes * 3 / 4));
            lanes.valuesOfTheNode().forEach(lane -> {
                stock.versions.put(lane.tableId(), lane.cachedVersion());
                stock.spareBytes.addAndGet(-lane.weight());
            });
            lastStock.set(stock);
        }
        return requireNonNull(lastStock.get());
    }

    private void reweigh(Lane lane) {
        lanes.replace(lane.tableId(), lane, lane);
    }
}
