package io.waybill.catalog.owner;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.waybill.catalog.Waits;
import io.waybill.ledger.Ledger;
import io.waybill.tables.memory.SharedCaches;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A warehouse's lanes, bounded in bytes together with the node's others. A lane that is evicted in mid-use merely becomes a second
 * owner for a moment.
 *
 * <p>A new lane is only passing, and competes for a quarter of the room. It is kept once its table is asked for again. So a crawl, a
 * review or a mass of new tables pushes no busy one out.
 */
final class Lanes {
    /** Requests that are closer together than this are one client's visit. */
    private static final int VISIT_SECONDS = 2;

    private static final int TIME_BITS = 24;
    private static final long USUAL_LANE_BYTES = 32 << 10;

    private final Ledger ledger;
    private final SharedCaches.Part<Long, Lane> kept;
    private final SharedCaches.Part<Long, Lane> passing;

    /** Each slot has the id of a table that came as a passing one, and below that the last bits of that second. */
    private final AtomicLongArray arrivals;

    private final Function<Long, Lane> newLane;
    private final long cacheBytes;
    private final boolean takesStock;
    private final AtomicReference<Stock> lastStock;

    /**
     * What the node has cached.
     *
     * @param versions by table
     * @param spareBytes what is free, less what is for passing tables and an eighth for the others to grow into
     */
    record Stock(Map<Long, Long> versions, AtomicLong spareBytes) {}

    Lanes(Ledger ledger, Waits waits, SharedCaches caches, long cacheBytes) {
        this.cacheBytes = cacheBytes;
        this.ledger = ledger;
        this.kept = caches.weighed("lanes", cacheBytes - cacheBytes / 4, Lane::weight);
        this.passing = caches.weighed("passing lanes", cacheBytes / 4, Lane::weight);
        this.arrivals = caches.once("arrivals of lanes", () -> new AtomicLongArray(slotsForTables()));
        this.newLane = tableId -> new Lane(tableId, ledger, waits, this::reweigh);
        this.takesStock = caches.isFirst();
        this.lastStock =
                caches.once("stock of lanes", () -> new AtomicReference<>(new Stock(Map.of(), new AtomicLong())));
    }

    @Nullable
    Lane ifPresent(long tableId) {
        Lane lane = kept.get(tableId);
        return lane != null ? lane : passing.get(tableId);
    }

    Lane of(long tableId) {
        Lane lane = kept.get(tableId);
        return lane != null ? lane : isBack(tableId) ? keep(tableId) : passing.computeIfAbsent(tableId, newLane);
    }

    /** Enough to remember about twice as many tables as fit. */
    int slotsForTables() {
        return Math.clamp(2 * cacheBytes / USUAL_LANE_BYTES, 64, 1 << 20);
    }

    /** For a table that is known to be busy. */
    Lane keep(long tableId) {
        Lane lane = kept.computeIfAbsent(
                tableId, _ -> requireNonNullElseGet(passing.get(tableId), () -> newLane.apply(tableId)));
        var _ = passing.remove(tableId);
        return lane;
    }

    /** A race only delays the answer. */
    private boolean isBack(long tableId) {
        int slot = Math.floorMod(tableId, arrivals.length());
        long arrival = arrivals.getOpaque(slot);
        long mask = (1 << TIME_BITS) - 1;
        long second = (ledger.now() / 1000) & mask;
        if (arrival >>> TIME_BITS == tableId) {
            return ((second - arrival) & mask) > VISIT_SECONDS;
        }
        arrivals.setOpaque(slot, tableId << TIME_BITS | second);
        return false;
    }

    /**
     * Asking does not count as a use, which would keep a table in the cache. It means a look at every lane of the node, so the
     * other warehouses go by what the first last found.
     */
    Stock stock() {
        if (takesStock) {
            Stock stock = new Stock(new HashMap<>(), new AtomicLong(cacheBytes * 5 / 8));
            passing.valuesOfTheNode().forEach(lane -> stock.versions.put(lane.tableId(), lane.cachedVersion()));
            kept.valuesOfTheNode().forEach(lane -> {
                stock.versions.put(lane.tableId(), lane.cachedVersion());
                stock.spareBytes.addAndGet(-lane.weight());
            });
            lastStock.set(stock);
        }
        return requireNonNull(lastStock.get());
    }

    /** A table that is large beside the room for passing ones would be gone before it was asked for again. */
    private void reweigh(Lane lane) {
        if (lane.weight() > cacheBytes / 16 && lane.equals(passing.get(lane.tableId()))) {
            var _ = keep(lane.tableId());
        } else if (!kept.replace(lane.tableId(), lane, lane)) {
            passing.replace(lane.tableId(), lane, lane);
        }
    }
}
