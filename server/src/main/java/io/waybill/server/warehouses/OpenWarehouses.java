package io.waybill.server.warehouses;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.RateLimiter;
import io.waybill.catalog.warehouses.FirstLocations;
import io.waybill.catalog.warehouses.WarehouseRow;
import io.waybill.catalog.warehouses.WarehouseRows;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.LocationClaim;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.http.Threads;
import io.waybill.tables.files.Parallel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The warehouses that this node has opened. Finding one takes a look in a map. Whether it still takes changes is the ledger's to
 * say, so what is here may be a moment old.
 */
public final class OpenWarehouses implements AutoCloseable {
    /** How often {@link #refresh} should run. */
    public static final Duration REFRESH_PAUSE = Duration.ofMillis(500);

    /** For the requests that began under a warehouse's earlier settings. */
    private static final Duration TIME_TO_FINISH = Duration.ofMinutes(2);

    private static final Logger LOG = LoggerFactory.getLogger(OpenWarehouses.class);

    private final RateLimiter warnings = RateLimiter.create(0.1);
    private final Ledger ledger;
    private final OpenWarehouse first;
    private final Function<WarehouseRow, OpenWarehouse> opener;
    private final Map<WarehouseId, Entry> others = new ConcurrentHashMap<>();
    private volatile List<WarehouseRow> rows = List.of();
    private long version;

    private record Entry(WarehouseRow row, OpenWarehouse warehouse) {}

    /** @param opener asks nothing of storage, so that a bucket which is down delays no other's opening */
    public OpenWarehouses(Ledger ledger, OpenWarehouse first, Function<WarehouseRow, OpenWarehouse> opener) {
        this.ledger = ledger;
        this.first = first;
        this.opener = opener;
    }

    public OpenWarehouse first() {
        return first;
    }

    public @Nullable OpenWarehouse ifOpen(WarehouseId id) {
        if (id.isFirst()) {
            return first;
        }
        Entry entry = others.get(id);
        return entry == null ? null : entry.warehouse;
    }

    /** It does not block. The result is null if the cluster has no such warehouse, by rows that are current. It fails if another cluster holds it. */
    public CompletableFuture<@Nullable OpenWarehouse> find(WarehouseId id) {
        OpenWarehouse open = ifOpen(id);
        if (open != null && (open.claim() == null || open.claim().isCurrent())) {
            return completedFuture(open);
        }
        return ledger.sync().thenApplyAsync(_ -> requireHeld(open != null ? open : open(id)), Threads.VIRTUAL);
    }

    /** Whether this cluster is known to hold a warehouse. It may block. */
    public boolean holds(WarehouseId id) {
        try {
            if (id.isFirst() || LocationClaim.isRecorded(ledger, WarehouseRows.tenureKey(id), lastMove())) {
                return true;
            }
            OpenWarehouse warehouse = open(id);
            return warehouse != null && warehouse.isHeld();
        } catch (UnavailableException _) {
            return false;
        }
    }

    private static @Nullable OpenWarehouse requireHeld(@Nullable OpenWarehouse warehouse) {
        if (warehouse != null && warehouse.claim() != null && !warehouse.isHeld()) {
            throw warehouse.claim().refusal();
        }
        return warehouse;
    }

    /** The same for a read, which may block. */
    public OpenWarehouse require(WarehouseId id) {
        OpenWarehouse found = Parallel.await(find(id));
        if (found == null) {
            throw Catalogs.noSuchWarehouse();
        }
        return found;
    }

    /** The first, and then the others that are open. */
    public Stream<OpenWarehouse> stream() {
        return Stream.concat(Stream.of(first), others.values().stream().map(Entry::warehouse));
    }

    /** The warehouses after the first, as of the last {@link #refresh}. */
    public List<WarehouseRow> rows() {
        return rows;
    }

    /** Null if the cluster has no such, as of the last {@link #refresh}. */
    public @Nullable String nameOf(WarehouseId id) {
        Entry open = others.get(id);
        return id.isFirst()
                ? WarehouseRow.FIRST
                : open != null
                        ? open.row.name()
                        : rows.stream()
                                .filter(row -> row.id().equals(id))
                                .map(WarehouseRow::name)
                                .findAny()
                                .orElse(null);
    }

    /** Opens a warehouse for background work, unless it has no tables and needs no claim, or this node cannot serve it. */
    public Stream<OpenWarehouse> ifInUse(WarehouseRow row) {
        OpenWarehouse open = ifOpen(row.id());
        try {
            return Stream.ofNullable(open != null || !needsWork(row) ? open : open(row.id()));
        } catch (UnavailableException e) {
            if (warnings.tryAcquire()) {
                LOG.warn("{} gets no upkeep. {}", row.name(), e.getMessage());
            }
            return Stream.empty();
        }
    }

    private boolean needsWork(WarehouseRow row) {
        return WarehouseRows.isInUse(ledger.rows(), row.id())
                || (!row.isDropped()
                        && LocationClaim.isOpenQuestion(ledger, WarehouseRows.tenureKey(row.id()), lastMove()));
    }

    private long lastMove() {
        return FirstLocations.Home.in(ledger.rows()).move();
    }

    /** Lets go of those that have been altered or erased. Returns whether any warehouse has changed. */
    public synchronized boolean refresh() {
        long latest = WarehouseRows.version(ledger.rows());
        if (latest == version) {
            return false;
        }
        rows = ledger.read(WarehouseRows::all);
        version = latest;
        others.forEach((id, entry) -> {
            WarehouseRow row = WarehouseRows.find(ledger.rows(), id);
            if (row == null
                    || !row.settings().equals(entry.row.settings())
                    || !row.home().equals(entry.row.home())) {
                others.remove(id);
                CompletableFuture.delayedExecutor(TIME_TO_FINISH.toMillis(), TimeUnit.MILLISECONDS, Threads.VIRTUAL)
                        .execute(entry.warehouse::close);
            }
        });
        return true;
    }

    /** By this node's rows as they are. It shares the lock of {@link #refresh}, which so misses none that is being opened. */
    private synchronized @Nullable OpenWarehouse open(WarehouseId id) {
        WarehouseRow row = WarehouseRows.find(ledger.rows(), id);
        try {
            return row == null ? null : others.computeIfAbsent(id, _ -> new Entry(row, opener.apply(row))).warehouse;
        } catch (IllegalArgumentException e) {
            throw new UnavailableException("This node cannot serve the warehouse: " + e.getMessage());
        }
    }

    @Override
    public void close() {
        stream().forEach(OpenWarehouse::close);
    }
}
