package io.waybill.catalog.names;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import io.waybill.catalog.keys.Outcome;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.owner.Changed;
import io.waybill.ledger.Ledger;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.cleanup.MissingFiles;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.TableState;
import java.util.function.Consumer;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.catalog.TableIdentifierParser;
import org.apache.iceberg.util.JsonUtil;

/** The operations that change only what a table is called. */
public final class TableNames {
    private static final int MAX_DROPS_TRIED = 100;

    private TableNames() {}

    public static Outcome rename(Transaction transaction, JsonNode body, long nowMillis) {
        TableIdentifier from = Refusal.ifInvalid(() -> TableIdentifierParser.fromJson(JsonUtil.get("source", body)));
        TableIdentifier to = Refusal.ifInvalid(() -> TableIdentifierParser.fromJson(JsonUtil.get("destination", body)));
        Names.requireNamespace(transaction, to.namespace());
        long tableId = require(transaction, from);
        Names.move(transaction, from, to, Names.tableRow(tableId));
        new FormerName(from, nowMillis, tableId).record(transaction);
        new Changed(tableId, to).record(transaction);
        return Outcome.done();
    }

    public static Outcome drop(Transaction transaction, TableIdentifier name, boolean purge, long nowMillis) {
        new Dropped(name, require(transaction, name), nowMillis, purge).record(transaction);
        return Outcome.done();
    }

    /**
     * An engine may have deleted the files itself, as Spark does to purge. That table stays dropped, and the one that
     * had the name before it is tried.
     *
     * @param mend takes out the older snapshots that have lost files
     */
    public static Outcome undrop(
            Transaction transaction,
            TableIdentifier name,
            Ledger ledger,
            Warehouse warehouse,
            Consumer<TableState> mend) {
        Parallel.await(ledger.sync()); // No condition covers the time.
        Refusal refusal = null;
        for (Dropped dropped : Iterables.limit(Dropped.newestFirst(transaction, name), MAX_DROPS_TRIED)) {
            TableState table = TableState.read(ledger, dropped.tableId(), null);
            if (table == null || !transaction.exists(dropped.key()) || !dropped.canBeUndone(transaction, ledger)) {
                break;
            }
            String missing = MissingFiles.first(table, warehouse);
            if (missing == null) {
                Names.take(transaction, name, Names.tableRow(dropped.tableId()));
                mend.accept(table);
                dropped.undo(transaction);
                new Changed(dropped.tableId(), name).record(transaction);
                return Outcome.done();
            }
            refusal = new Refusal(
                    Problem.UNPROCESSABLE, "Cannot bring back " + name + ": its file " + missing + " is gone");
            if (dropped.purge()) {
                break; // Whoever wants this one must hear of its missing file before the rest go.
            }
        }
        throw refusal != null
                ? refusal
                : new Refusal(Problem.NO_SUCH_TABLE, "No table was dropped as " + name + " in the last 24 hours");
    }

    private static long require(Transaction transaction, TableIdentifier name) {
        Long tableId = Names.tableId(transaction.get(Names.key(name)));
        if (tableId == null) {
            throw Names.noSuchTable(name);
        }
        return tableId;
    }
}
