package io.waybill.server.warehouses;

import io.waybill.catalog.Catalog;
import io.waybill.catalog.health.HealthScan;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.api.Front;
import org.apache.iceberg.io.FileIO;

/** All that serves one warehouse on this node. It has no thread, and holds only what can be had again from the ledger. */
public record OpenWarehouse(WarehouseId id, Catalog catalog, HealthScan health, Front front, FileIO storage)
        implements AutoCloseable {
    @Override
    public void close() {
        storage.close();
        if (front.delegation() != null) {
            front.delegation().close();
        }
    }
}
