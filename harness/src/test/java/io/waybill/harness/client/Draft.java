package io.waybill.harness.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.util.JsonUtil;

/** A commit that Iceberg's library has prepared, files and all, and that a test sends when and how it likes. */
final class Draft extends Operations {
    private final TableMetadata base;

    Draft(TableMetadata base, FileIO io) {
        super(base, io);
        this.base = base;
    }

    /** Prepares a change on the version that the table holds. */
    static Draft of(Table table, Consumer<Table> change) {
        return new Draft(((HasTableOperations) table).operations().current(), table.io()).then(change);
    }

    static Draft append(Table table, DataFile... files) {
        return append(table, Map.of(), List.of(files));
    }

    static Draft append(Table table, Map<String, String> summary, List<DataFile> files) {
        return of(table, draft -> {
            AppendFiles append = draft.newFastAppend();
            summary.forEach(append::set);
            files.forEach(append::appendFile);
            append.commit();
        });
    }

    Draft then(Consumer<Table> change) {
        change.accept(new BaseTable(this, "draft"));
        return this;
    }

    @Override
    public TableMetadata refresh() {
        return current;
    }

    @Override
    public void commit(TableMetadata from, TableMetadata to) {
        current = to;
    }

    Snapshot snapshot() {
        return current.snapshots().getLast();
    }

    /** The body of the request, for sending as it is or after an edit. */
    ObjectNode request() {
        return request(base, current);
    }

    static ObjectNode request(TableMetadata base, TableMetadata changed) {
        var request =
                new UpdateTableRequest(UpdateRequirements.forUpdateTable(base, changed.changes()), changed.changes());
        return JsonUtil.parse(UpdateTableRequestParser.toJson(request), ObjectNode.class::cast);
    }

    /** The same commit, as DuckDB sends it to the endpoint for transactions. */
    ObjectNode asTransaction(TableIdentifier name) {
        ObjectNode change = request();
        change.putObject("identifier")
                .put("name", name.name())
                .putPOJO("namespace", name.namespace().levels());
        ObjectNode transaction = change.objectNode();
        transaction.putArray("table-changes").add(change);
        return transaction;
    }
}
