package io.waybill.catalog.names;

import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Rows;
import io.waybill.tables.state.Head;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.catalog.TableIdentifier;

/** Works out, for one restore, which tables may have had commits that it lacks. */
public final class ChangedTables {

    /** No record is left of what was never archived, so a table that changed this shortly before counts as being written. */
    public static final Duration LATELY = Duration.ofMinutes(10);

    private final Set<Long> changedLater = new HashSet<>();

    /** Notes the tables to which a command that the restore leaves out would have given a new version. */
    public void add(Command dropped) {
        for (Edit edit : dropped.edits()) {
            if (edit instanceof Edit.Put put) {
                Head.tableOf(put.key()).ifPresent(changedLater::add);
            }
        }
    }

    /** Those tables, and the ones that changed {@link #LATELY} before a time, by their restored names. */
    public List<TableIdentifier> in(Rows rows, long restorePointMillis) {
        List<TableIdentifier> tables = new ArrayList<>();
        Namespaces.forEach(
                rows,
                namespace -> Names.forEachTable(rows, namespace, (name, id) -> {
                    Head head = Head.read(rows, id);
                    if (changedLater.contains(id)
                            || (head != null && head.updatedAtMillis() >= restorePointMillis - LATELY.toMillis())) {
                        tables.add(name);
                    }
                }));
        return tables;
    }
}
