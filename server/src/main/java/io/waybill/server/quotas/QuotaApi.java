package io.waybill.server.quotas;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.quotas.Quota;
import io.waybill.catalog.quotas.QuotaRows;
import io.waybill.catalog.quotas.TableQuotas;
import io.waybill.catalog.warehouses.WarehouseLedger;
import io.waybill.ledger.Command;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.http.Call;
import io.waybill.server.http.Route;
import io.waybill.server.security.AccessControl;
import io.waybill.server.security.WarehouseAccess;
import io.waybill.tables.files.Parallel;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** A warehouse's admins cap its principals and groups. Only the cluster's cap the warehouse itself. */
public final class QuotaApi {
    private static final String HOLDER = "holder";
    private static final String REQUESTS = "requests-per-second";
    private static final String TABLES = "tables";
    private static final long LARGEST_LIMIT = 1_000_000_000;
    private static final int MOST_IN_A_WAREHOUSE = 1000;
    private static final int MAX_TRIES = 20;

    private final Ledger ledger;
    private final AccessControl access;
    private final QuotaBook book;

    public QuotaApi(Ledger ledger, AccessControl access, QuotaBook book) {
        this.ledger = ledger;
        this.access = access;
        this.book = book;
    }

    public List<Route> routes() {
        return List.of(
                Route.admin("GET /v1/admin/quotas", this::list).openTo(Route.Access.WAREHOUSE_ADMIN),
                Route.admin("POST /v1/admin/quotas", this::set).openTo(Route.Access.WAREHOUSE_ADMIN));
    }

    private JsonNode list(Call call) {
        Parallel.await(ledger.sync());
        ObjectNode reply = JsonUtil.mapper().createObjectNode();
        return WarehouseLedger.of(ledger, call.warehouse()).read(rows -> {
            ArrayNode quotas = reply.putArray("quotas");
            QuotaRows.in(rows, call.warehouse()).forEach(quota -> quotas.add(describe(rows, quota)));
            return reply;
        });
    }

    private JsonNode set(Call call) {
        JsonNode body = call.json();
        checkArgument(
                body.isObject()
                        && (body.has(REQUESTS) || body.has(TABLES))
                        && body.propertyStream()
                                .map(Map.Entry::getKey)
                                .allMatch(Set.of(HOLDER, REQUESTS, TABLES)::contains),
                "The body is a JSON object with '%s', '%s' or both, and with '%s' unless the warehouse is meant",
                REQUESTS,
                TABLES,
                HOLDER);
        Quota quota = change(call, body);
        if (quota.tables() != null && body.has(TABLES)) {
            // The counter was not there while the names were read, so it may have missed tables that came or went.
            quota = change(call, body);
        }
        book.refresh();
        return describe(WarehouseLedger.of(ledger.rows(), call.warehouse()), quota);
    }

    private Quota change(Call call, JsonNode body) {
        Ledger warehouse = WarehouseLedger.of(ledger, call.warehouse());
        for (int tries = 0; tries < MAX_TRIES; tries++) {
            WarehouseAccess rules = access.toWarehouses();
            Parallel.await(ledger.sync());
            Change change = warehouse.read(rows -> build(new Transaction(rows), rules, call, body));
            if (Parallel.await(warehouse.propose(change.command())) instanceof Verdict.Applied) {
                return change.quota();
            }
        }
        throw new UnavailableException("The quotas keep changing");
    }

    private record Change(Quota quota, Command command) {}

    private static Change build(Transaction transaction, WarehouseAccess rules, Call call, JsonNode body) {
        Rows rows = transaction.uncheckedRows();
        WarehouseId warehouse = call.warehouse();
        checkArgument(FormatLevel.inForce(rows).hasQuotas(), "Quotas need release 0.6.0 on every node");
        String holder = rules.holderIn(warehouse, body.has(HOLDER) ? call.field(HOLDER) : Quota.EVERYONE, transaction);
        rules.requireAdmin(
                holder.equals(Quota.EVERYONE) ? WarehouseId.FIRST : warehouse, call.principal(), transaction);
        QuotaRows.begin(transaction);
        Quota before = QuotaRows.find(rows, warehouse, holder);
        Quota after = new Quota(
                warehouse,
                holder,
                limit(body, REQUESTS, 1, before.requestsPerSecond()),
                limit(body, TABLES, 0, before.tables()));
        if (before.isNone()) {
            checkArgument(!after.isNone(), "%s has no quota", Quota.describe(holder));
            checkArgument(
                    holder.equals(Quota.EVERYONE) || rules.knows(holder),
                    "There is no principal or group '%s'",
                    holder);
            checkArgument(
                    QuotaRows.in(rows, warehouse).size() < MOST_IN_A_WAREHOUSE,
                    "A warehouse has %s quotas at most",
                    MOST_IN_A_WAREHOUSE);
        }
        QuotaRows.put(transaction, after);
        if (body.has(TABLES)) {
            new TableQuotas(rows).recount(transaction, after, rules.idsOf(holder));
        }
        return new Change(after, transaction.command(null));
    }

    /** A limit that the body leaves out stays, and one that it gives as null is lifted. */
    private static @Nullable Long limit(JsonNode body, String field, long least, @Nullable Long before) {
        JsonNode value = body.path(field);
        if (value.isMissingNode() || value.isNull()) {
            return value.isNull() ? null : before;
        }
        checkArgument(
                value.isInt() && value.asLong() >= least && value.asLong() <= LARGEST_LIMIT,
                "'%s' is a whole number from %s to %s, or null",
                field,
                least,
                LARGEST_LIMIT);
        return value.asLong();
    }

    private static JsonNode describe(Rows rows, Quota quota) {
        return JsonUtil.mapper()
                .createObjectNode()
                .put(HOLDER, quota.holder())
                .put(REQUESTS, quota.requestsPerSecond())
                .put(TABLES, quota.tables())
                .put("tables-used", new TableQuotas(rows).used(quota));
    }
}
