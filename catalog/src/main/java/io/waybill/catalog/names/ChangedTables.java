package io.waybill.catalog.names;

import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Rows;
import io.waybill.tables.state.Head;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.catalog.TableIdentifier;

/** Works out, for one restore, which tables may have had commits that it lacks. */
public final class ChangedTables {

    /** No record is left of what was never archived, so a table that changed this shortly before counts as being written. */
    public static final Duration LATELY = Duration.ofMinutes(10);

    private final Set<Long> changedLater = new HashSet<>();
    private final Set<TableIdentifier> namesTaken = new LinkedHashSet<>();
    private final Set<TableIdentifier> namesFreed = new HashSet<>();

    /** Notes the tables that a command which the restore leaves out would have changed, created, renamed or dropped. */
    public void add(Command dropped) {
        for (Edit edit : dropped.edits()) {
            if (edit instanceof Edit.Put put) {
                Head.tableOf(put.key()).ifPresent(changedLater::add);
                Names.ofKey(put.key())
                        .filter(_ -> Names.tableId(put.value()) != null)
                        .ifPresent(namesTaken::add);
            } else if (edit instanceof Edit.Delete delete) {
                Names.ofKey(delete.key()).ifPresent(namesFreed::add);
            }
        }
    }

    /** Those tables, and the ones that changed {@link #LATELY} before a time, by their restored names and any later ones. */
    public List<TableIdentifier> in(Rows rows, long restorePointMillis) {
        Set<TableIdentifier> tables = new LinkedHashSet<>();
        Namespaces.forEach(
                rows,
                namespace -> Names.forEachTable(rows, namespace, (name, id) -> {
                    Head head = Head.read(rows, id);
                    if (changedLater.contains(id)
                            || namesFreed.contains(name)
                            || (head != null && head.updatedAtMillis() >= restorePointMillis - LATELY.toMillis())) {
                        tables.add(name);
                    }
                }));
        tables.addAll(namesTaken);
        return List.copyOf(tables);
    }
}
