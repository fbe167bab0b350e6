package io.waybill.catalog.owner;

import static java.util.Objects.requireNonNullElse;

import io.waybill.catalog.names.Inherited;
import io.waybill.catalog.names.Naming;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.NonBlocking;
import io.waybill.ledger.Rows;
import io.waybill.tables.memory.SharedCaches;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.Profile;
import io.waybill.tables.state.TableState;
import io.waybill.tables.state.WholeTable;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the versions of idle tables for loads, without giving them a {@link Lane}. A table is idle while it is short, has its
 * metadata file and has not changed for a minute. Reading one from the rows costs less than asking its owner, so any node serves it
 * and none keeps it. A poll of a million such tables then takes no heap, pushes no busy table out, and misses no node that dies.
 *
 * <p>The answer is as current as the owner's, since both rest on a read index alone. See journal/idle-loads.md.
 */
public final class IdleTables {
    private static final Duration REST = Duration.ofMinutes(1);
    private static final int MAX_SNAPSHOTS = 32;

    /** A table is kept after all once it is loaded this often, before another takes its slot. */
    private static final int LOADS_TO_KEEP = 4;

    private final Ledger ledger;
    private final Lanes lanes;

    /** Each slot has a table's id times {@link #LOADS_TO_KEEP}, plus how often it was loaded since it took the slot. */
    private final AtomicLongArray recentLoads;

    public enum Glance {
        NOT_IDLE,
        /** It is idle, and can be shown from memory. */
        KEPT,
        /** It may be idle. A load need not be tried on an event loop, which it would only leave. */
        ON_DISK
    }

    /** A version, and the rows to ask about it. */
    public record Found(TableState table, Rows rows) {}

    IdleTables(Ledger ledger, Lanes lanes, SharedCaches caches) {
        this.ledger = ledger;
        this.lanes = lanes;
        this.recentLoads = caches.once("loads of idle tables", () -> new AtomicLongArray(lanes.slotsForTables()));
    }

    /** Whether a table has had this version, and its file, for long enough that its loads may have gone to any node. */
    static boolean hasRested(Head head, long nowMillis) {
        return head.file() != null && nowMillis - head.filedAtMillis() >= REST.toMillis();
    }

    /** What the heap alone shows of a table. It shows a busy one, since every node reads a table's name and head to apply a commit. */
    public Glance glance(TableIdentifier name) {
        Glance known = NonBlocking.attempt(() -> {
            Rows rows = ledger.rows();
            if (Boolean.parseBoolean(Inherited.from(rows, name.namespace()).get(Profile.UPKEEP))) {
                return Glance.NOT_IDLE;
            }
            Long tableId = Naming.of(rows, name).tableId();
            Head head = tableId == null ? null : Head.read(rows, tableId);
            if (tableId == null || head == null || !isIdle(head)) {
                return Glance.NOT_IDLE;
            }
            return lanes.ifPresent(tableId) != null ? Glance.KEPT : Glance.ON_DISK;
        });
        return requireNonNullElse(known, Glance.ON_DISK);
    }

    /**
     * A version that is at least as new as this node's rows, or null unless the table is idle.
     *
     * @param hadGlance whether the heap has been asked already
     */
    public @Nullable Found find(long tableId, boolean hadGlance) {
        Lane lane = lanes.ifPresent(tableId);
        if (lane != null) {
            TableState table = lane.committed();
            return table != null && isIdle(table.head()) ? new Found(table, ledger.rows()) : null;
        }
        Head cached = hadGlance
                ? null
                : NonBlocking.attempt(() -> requireNonNullElse(Head.read(ledger.rows(), tableId), Head.NONE));
        if (cached != null && !isIdle(cached)) {
            return null;
        }
        NonBlocking.leave();
        WholeTable rows = WholeTable.read(ledger.rows(), tableId, this::isIdle);
        if (rows == null) {
            return null;
        }
        if (isLoadedOften(tableId)) {
            var _ = lanes.keep(tableId);
        }
        return new Found(rows.toShow(), rows);
    }

    private boolean isIdle(Head head) {
        return hasRested(head, ledger.now()) && head.sizes()[ListKind.SNAPSHOTS.ordinal()] <= MAX_SNAPSHOTS;
    }

    /** A race only loses a count. */
    private boolean isLoadedOften(long tableId) {
        int slot = Math.floorMod(tableId, recentLoads.length());
        long last = recentLoads.getOpaque(slot);
        long loads = last / LOADS_TO_KEEP == tableId ? last % LOADS_TO_KEEP + 1 : 1;
        recentLoads.setOpaque(slot, tableId * LOADS_TO_KEEP + loads % LOADS_TO_KEEP);
        return loads == LOADS_TO_KEEP;
    }
}
