package io.waybill.server.warehouses;

import io.waybill.catalog.warehouses.WarehouseRow;
import io.waybill.catalog.warehouses.WarehouseRows;
import io.waybill.ledger.Ledger;
import io.waybill.protocol.Problem;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.api.Front;
import io.waybill.server.api.WarehouseNames;
import io.waybill.server.http.Call;
import io.waybill.server.http.Rejection;
import io.waybill.server.security.AccessControl;
import io.waybill.tables.files.Parallel;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the warehouse that a client means, by its name and then by its prefix. */
public record Fronts(Ledger ledger, OpenWarehouses warehouses, WarehouseNames namesOfFirst, AccessControl access)
        implements Front.Finder {
    @Override
    public CompletableFuture<@Nullable Front> of(WarehouseId id) {
        return warehouses.find(id).thenApply(warehouse -> warehouse == null ? null : warehouse.front());
    }

    @Override
    public Front askedBy(Call call) {
        String name = call.query().getOrDefault("warehouse", "");
        WarehouseId id = namesOfFirst.include(name) ? WarehouseId.FIRST : idOf(name, call);
        if (!Parallel.await(access.shows(id, call.principal()))) {
            throw new Rejection(
                    Problem.FORBIDDEN,
                    "Principal '%s' has no grant in the warehouse '%s'. Set the client's 'warehouse' to one in which it has"
                            .formatted(call.principal().name(), name.isEmpty() ? WarehouseRow.FIRST : name));
        }
        return warehouses.require(id).front();
    }

    /** An unknown name is refused, or a job that means another catalog would write to this one. */
    private WarehouseId idOf(String name, Call call) {
        Parallel.await(ledger.sync());
        WarehouseRow row = WarehouseRows.named(ledger.rows(), name);
        if (row != null) {
            return row.id();
        }
        throw Parallel.await(access.shows(WarehouseId.FIRST, call.principal()))
                ? namesOfFirst.unknown(name)
                : unknown(name);
    }

    static Rejection unknown(String name) {
        return new Rejection(Problem.NO_SUCH_WAREHOUSE, "There is no warehouse '%s'".formatted(name));
    }
}
