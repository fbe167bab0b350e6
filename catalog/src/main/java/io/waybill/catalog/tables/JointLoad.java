package io.waybill.catalog.tables;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.events.Cursor;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.owner.Pipeline;
import io.waybill.catalog.upkeep.TableChecks;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.protocol.WarehouseId;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.gzip.Segment;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.catalog.TableIdentifierParser;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Loads several tables at one position of the log, on the request's thread of any node. Their names, their versions and
 * the cursor all come from one frozen view of the rows, so it shows all of a transaction or none, and holds up no commit.
 */
public record JointLoad(Ledger ledger, Pipeline pipeline, TableChecks checks, TableReads reads) {
    private static final int MAX_TABLES = 100;

    public Reply load(Request request, JsonNode body) {
        List<TableIdentifier> names =
                Refusal.ifInvalid(() -> JsonUtil.getObjectList("identifiers", body, TableIdentifierParser::fromJson));
        if (names.isEmpty() || names.size() > MAX_TABLES) {
            throw Refusal.badRequest("One call loads 1 to " + MAX_TABLES + " tables");
        }
        List<BiFunction<Rows, TableState, Reply>> describers =
                names.stream().map(name -> reads.describer(request, name)).toList();
        Parallel.await(ledger.sync());
        return pipeline.untilDecided(() -> {
            List<TableState> cached = names.stream().map(this::cached).toList();
            Moment moment = ledger.<@Nullable Moment>read(rows -> at(rows, names, cached));
            return moment == null ? null : show(moment, request.warehouse(), describers);
        });
    }

    private record Moment(List<TableState> tables, Cursor cursor) {}

    /** A version from just before the view, which leaves the view only the latest commits to read. */
    private TableState cached(TableIdentifier name) {
        long tableId = resolve(ledger.rows(), name);
        checks.beforeLoad(name, tableId);
        TableState table = pipeline.committed(tableId);
        if (table == null) {
            throw Names.noSuchTable(name);
        }
        return table;
    }

    /** Null if a name has gone to another table, whose files may be unchecked. */
    private @Nullable Moment at(Rows rows, List<TableIdentifier> names, List<TableState> cached) {
        List<TableState> tables = new ArrayList<>();
        for (int i = 0; i < names.size(); i++) {
            if (resolve(rows, names.get(i)) != cached.get(i).id()) {
                return null;
            }
            tables.add(cached.get(i).asIn(rows, ledger));
        }
        return new Moment(tables, Cursor.atEndOf(rows, ledger.cluster()));
    }

    private Reply show(Moment moment, WarehouseId warehouse, List<BiFunction<Rows, TableState, Reply>> describers) {
        List<Segment> json = new ArrayList<>(
                List.of(Segment.plain("{\"cursor\":\"" + moment.cursor.in(warehouse) + "\",\"tables\":[")));
        for (int i = 0; i < describers.size(); i++) {
            Reply one = describers.get(i).apply(ledger.rows(), moment.tables.get(i));
            Reservation.take(2 * one.content().length());
            json.add(requireNonNull(Segment.ofGzip(one.body())));
            json.add(Segment.COMMA);
        }
        json.set(json.size() - 1, Segment.plain("]}"));
        return new Reply(200, Map.of(), Segment.gzip(json), true);
    }

    private static long resolve(Rows rows, TableIdentifier name) {
        return Names.requireTable(rows.get(Names.key(name)), name);
    }
}
