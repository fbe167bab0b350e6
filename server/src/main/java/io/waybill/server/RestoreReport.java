package io.waybill.server;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.health.HealthScan;
import io.waybill.catalog.names.ChangedTables;
import io.waybill.catalog.warehouses.WarehouseRows;
import io.waybill.ledger.Command;
import io.waybill.ledger.Rows;
import io.waybill.ledger.raft.Beginning;
import io.waybill.ledger.raft.HomeNotes;
import io.waybill.ledger.raft.archive.Restore;
import io.waybill.ledger.raft.guard.DataDirectory;
import io.waybill.ledger.store.Store;
import io.waybill.protocol.Finding;
import io.waybill.tables.state.MetadataJson;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.JsonUtil;

/** What a restore from the archive may have lost. It is filled in as the restore runs. */
public final class RestoreReport implements Restore.Observer {
    private static final int MOST_NAMED = 20;

    private final ChangedTables changed = new ChangedTables();
    private Instant lostFrom = Instant.EPOCH;
    private Instant lostUntil = Instant.EPOCH;
    private List<String> tables = List.of();

    @Override
    public void dropped(Command command) {
        changed.add(command);
    }

    @Override
    public void restored(Rows rows, long timeMillis) {
        lostFrom = Instant.ofEpochMilli(timeMillis);
        lostUntil = Instant.ofEpochMilli(Math.max(timeMillis, System.currentTimeMillis()));
        tables = changed.inAll(rows, timeMillis);
    }

    /** Warns of the tables and warehouses that a node, just restored from any source, will refuse for their location. */
    public static void warnOfTablesOutside(NodeConfig config, Consumer<String> lines) {
        List<String> warehouses = config.catalog().warehouses();
        List<TableIdentifier> outside;

        try (DataDirectory directory = DataDirectory.open(config.dataDirectory(), config.self());
                Store store = Store.open(directory.store())) {
            outside = HealthScan.outside(store.rows(), warehouses);
            boolean mustInherit =
                    !directory.isDrill() && Beginning.of(directory.cluster(), store.rows()) != Beginning.PROMOTED;
            if (mustInherit) {
                warnOfWarehouses(config, store.rows(), lines);
            }
        }
        if (!outside.isEmpty()) {
            lines.accept("Warning: tables that lie outside the warehouse %s, and will be refused: %d"
                    .formatted(String.join(", ", warehouses), outside.size()));
            outside.stream()
                    .limit(MOST_NAMED)
                    .forEach(name -> lines.accept("  " + MetadataJson.quote(name.toString())));
            lines.accept(Finding.OUTSIDE_WAREHOUSE.remedy() + ".");
        }
    }

    private static void warnOfWarehouses(NodeConfig config, Rows rows, Consumer<String> lines) {
        List<ClaimSite> held = WarehouseRows.all(rows).stream()
                .filter(row -> WarehouseRows.holdsItsLocation(rows, row))
                .map(row -> new ClaimSite(config, row))
                .toList();
        if (held.isEmpty()) {
            return;
        }
        try (FileIO storage = Node.openStorage(config)) {
            HomeNotes notes = new OwnStorage(config).notesIn(storage);
            held.stream()
                    .filter(site -> !site.isLikelyInherited(rows, notes))
                    .limit(MOST_NAMED)
                    .forEach(site -> lines.accept("Warning: the warehouse " + site.refusal() + "."));
        }
    }

    public ObjectNode toJson() {
        ObjectNode json = JsonUtil.mapper()
                .createObjectNode()
                .put("may-be-lost-from-ms", lostFrom.toEpochMilli())
                .put("may-be-lost-until-ms", lostUntil.toEpochMilli());
        tables.forEach(json.putArray("tables")::add);
        return json;
    }

    public String toText() {
        String names = tables.stream()
                .map(name -> "  " + MetadataJson.quote(name) + "\n")
                .collect(Collectors.joining());
        return """
                Restored every commit up to %s. Any from then until the old cluster stopped, by %s, are lost.
                Tables that changed after that point, or in the %d minutes before it: %d
                %sHave their writers check them. A commit that never reached the archive may also have been to another table.""".formatted(lostFrom, lostUntil, ChangedTables.LATELY.toMinutes(), tables.size(), names);
    }
}
