package io.waybill.tables.cleanup;

import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.SnapshotInfo;
import io.waybill.tables.state.TableState;
import java.util.stream.Stream;

/** Enters in the {@link Footprint} index the files that a table gained while the catalog was not looking. */
public final class FootprintScan {
    private final TableState table;
    private final Overlay rows;
    private final Warehouse warehouse;

    public FootprintScan(TableState table, Overlay rows, Warehouse warehouse) {
        this.table = table;
        this.rows = rows;
        this.warehouse = warehouse;
    }

    /** Reads every list, since any snapshot may have a manifest that was staged elsewhere, and that the next has merged. */
    public void readHistory() {
        read(table.list(ListKind.SNAPSHOTS).streamFrom(0).map(SnapshotInfo::of));
    }

    /** A snapshot may have expired before it was read, and then its files are in those that followed it. */
    public void readHeadsOf(TableState later) {
        read(later.heads().stream());
        FileWalk.looseFiles(later).forEach(file -> Footprint.addFile(rows, table.id(), table.definition(), file));
    }

    /** Enters a file that a list or a manifest names. */
    public static void enter(Overlay rows, long tableId, Definition table, String file) {
        if (Manifests.isCatalogs(file)) {
            Footprint.adopt(rows, tableId, file);
        } else {
            Footprint.addFile(rows, tableId, table, file);
        }
    }

    private void read(Stream<SnapshotInfo> snapshots) {
        Stream<SnapshotInfo> adopted = snapshots.peek(it -> Footprint.adopt(rows, table.id(), it.manifestList()));
        if (HistoryWalk.readAll(adopted, warehouse, (file, _) -> enter(file)).metUnreadable()) {
            Footprint.addUnreadable(rows, table.id());
        }
    }

    private synchronized void enter(String file) {
        enter(rows, table.id(), table.definition(), file);
    }
}
