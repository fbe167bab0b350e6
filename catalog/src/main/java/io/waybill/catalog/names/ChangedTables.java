package io.waybill.catalog.names;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.waybill.catalog.warehouses.WarehouseLedger;
import io.waybill.catalog.warehouses.WarehouseRows;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Rows;
import io.waybill.protocol.WarehouseId;
import io.waybill.tables.state.Head;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.catalog.TableIdentifier;

/** Works out, for one restore, which tables may have had commits that it lacks. */
public final class ChangedTables {

    /** No record is left of what was never archived, so a table that changed this shortly before counts as being written. */
    public static final Duration LATELY = Duration.ofMinutes(10);

    private final Set<Long> changedLater = new HashSet<>();
    private final SetMultimap<WarehouseId, TableIdentifier> namesTaken = LinkedHashMultimap.create();
    private final SetMultimap<WarehouseId, TableIdentifier> namesFreed = HashMultimap.create();

    /** Notes the tables that a command which the restore leaves out would have changed, created, renamed or dropped. */
    public void add(Command dropped) {
        for (Edit edit : dropped.edits()) {
            if (edit instanceof Edit.Put put) {
                Head.tableOf(put.key()).ifPresent(changedLater::add);
                Names.ofKey(WarehouseLedger.withoutPrefix(put.key()))
                        .filter(_ -> Names.tableId(put.value()) != null)
                        .ifPresent(name -> namesTaken.put(WarehouseLedger.ownerOf(put.key()), name));
            } else if (edit instanceof Edit.Delete delete) {
                Names.ofKey(WarehouseLedger.withoutPrefix(delete.key()))
                        .ifPresent(name -> namesFreed.put(WarehouseLedger.ownerOf(delete.key()), name));
            }
        }
    }

    /**
     * The names from {@link #in} for every warehouse. One that is not the first's comes after its warehouse's name and a slash, or
     * after the prefix of a warehouse that the restore has lost.
     */
    public List<String> inAll(Rows cluster, long restorePointMillis) {
        Map<WarehouseId, String> labels = new LinkedHashMap<>(Map.of(WarehouseId.FIRST, ""));
        WarehouseRows.all(cluster).forEach(warehouse -> labels.put(warehouse.id(), warehouse.name() + "/"));
        namesTaken.keySet().forEach(id -> labels.putIfAbsent(id, id.prefix() + "/"));
        return labels.entrySet().stream()
                .flatMap(label -> in(WarehouseLedger.of(cluster, label.getKey()), restorePointMillis).stream()
                        .map(name -> label.getValue() + name))
                .toList();
    }

    /** Those tables, and the ones that changed {@link #LATELY} before a time, by their restored names and any later ones. */
    public List<TableIdentifier> in(Rows rows, long restorePointMillis) {
        WarehouseId warehouse = WarehouseLedger.idOf(rows);
        Set<TableIdentifier> tables = new LinkedHashSet<>();
        Namespaces.forEach(
                rows,
                namespace -> Names.forEachTable(rows, namespace, (name, id) -> {
                    Head head = Head.read(rows, id);
                    if (changedLater.contains(id)
                            || namesFreed.containsEntry(warehouse, name)
                            || (head != null && head.updatedAtMillis() >= restorePointMillis - LATELY.toMillis())) {
                        tables.add(name);
                    }
                }));
        tables.addAll(namesTaken.get(warehouse));
        return List.copyOf(tables);
    }
}
