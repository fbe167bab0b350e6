package io.waybill.catalog.owner;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import io.waybill.catalog.Platform;
import io.waybill.catalog.names.Copies;
import io.waybill.ledger.Ledger;
import io.waybill.tables.Refusal;
import io.waybill.tables.memory.NoRoom;
import io.waybill.tables.memory.WorkingMemory;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.KnownDirectories;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.Superseded;
import io.waybill.tables.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Reads into the cache the lately changed tables that would come to this node if their owner failed. The server runs it in
 * the background. A takeover then reads only what has been added since, just when cores are shortest.
 *
 * <p>It takes at most a third of a core, and only cache that the node's own tables leave free.
 */
public final class CacheWarmer {
    /** Catching up on a few versions costs about as much as on one, so that is left to the takeover. */
    private static final int VERSIONS_BEHIND = 64;

    /** Twenty a second between two calls. A node that has just started must go by all that a table has had. */
    private static final int VERSIONS_IF_HOT = 600;

    /** A shorter table is quickly read, and most have just had their one commit of the day. */
    private static final int MIN_SNAPSHOTS = 8;

    /** A longer history is read only if somebody asks for it, as on its owner. */
    private static final int MAX_SNAPSHOTS = 2000;

    private static final int TABLES_BETWEEN_PAUSES = 8;

    private final Ledger ledger;
    private final Lanes lanes;
    private final WorkingMemory memory;
    private final Platform platform;

    CacheWarmer(Ledger ledger, Lanes lanes, WorkingMemory memory, Platform platform) {
        this.memory = memory;
        this.ledger = ledger;
        this.lanes = lanes;
        this.platform = platform;
    }

    /** Returns whether one of those tables is hot. */
    public boolean warm(Predicate<TableIdentifier> isNextOwner) {
        Lanes.Stock stock = lanes.stock();
        List<Long> due = new ArrayList<>();
        Changed.forEach(ledger.rows(), table -> {
            if (isNextOwner.test(table.name())) {
                due.add(table.tableId());
            }
        });
        boolean isOneHot = false;
        for (List<Long> some : Lists.partition(due, TABLES_BETWEEN_PAUSES)) {
            platform.giveWay();
            long beganNanos = platform.nanoTime();
            for (long tableId : some) {
                if (stock.spareBytes().get() <= 0) {
                    return isOneHot;
                }
                Head head = Head.read(ledger.rows(), tableId);
                Long cachedVersion = stock.versions().get(tableId);
                if (head != null && isFarBehind(head, cachedVersion)) {
                    isOneHot |= head.version() - requireNonNullElse(cachedVersion, 0L) >= VERSIONS_IF_HOT;
                    stock.spareBytes().addAndGet(-read(tableId));
                }
            }
            platform.after(Duration.ofNanos(2 * (platform.nanoTime() - beganNanos)))
                    .join();
        }
        return isOneHot;
    }

    private static boolean isFarBehind(Head head, @Nullable Long cachedVersion) {
        return cachedVersion == null
                ? head.sizes()[ListKind.SNAPSHOTS.ordinal()] >= MIN_SNAPSHOTS
                : head.version() - cachedVersion >= VERSIONS_BEHIND;
    }

    /** Returns the memory that the table takes. */
    private long read(long tableId) {
        Lane lane = lanes.keep(tableId);
        try {
            var _ = memory.run(() -> {
                boolean isNew = lane.cachedVersion() == 0;
                TableState table = lane.committed();
                Draft next = table == null ? null : lane.draftOn(table);
                if (table != null && next != null && isNew) {
                    readForGuards(lane, table, next.lineage());
                }
                if (table != null && next != null && next.snapshotsInFile() <= MAX_SNAPSHOTS) {
                    next.readAheadInto(table);
                }
                return true;
            });
        } catch (Refusal | Superseded | NoRoom _) {
            // It stays cold, and its owner reports whatever is wrong with it.
        }
        return lane.weight();
    }

    /** Asks what the first commit's guards will. Those rows seldom change, and on a cold table each is sought on the disk. */
    private void readForGuards(Lane lane, TableState table, Lineage lineage) {
        lane.readQuietRows();
        var _ = lineage.ancestry().beganWithoutLines();
        var _ = KnownDirectories.of(lineage).contain(table.definition().metadataDirectory() + "/");
        var _ = Copies.sharesFilesWithOriginal(ledger.rows(), table);
    }
}
