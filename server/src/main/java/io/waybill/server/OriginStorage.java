package io.waybill.server;

import io.waybill.ledger.raft.MarkStore;
import io.waybill.storage.Storage;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * The first warehouse in the region of which this node's storage is a replica.
 *
 * @param storage null if the settings do not say how to reach it
 */
record OriginStorage(@Nullable FileIO storage, List<String> warehouses) implements AutoCloseable {
    /** Followed by the name of a FileIO property. None is taken from {@code storage.*}, which describes the replica. */
    static final String SETTINGS = "standby.origin.";

    static OriginStorage of(NodeConfig config) {
        // Beside mapped locations, any other was added in this region.
        List<String> all = config.catalog().warehouses();
        List<String> mapped = all.stream().filter(config.buckets()::moves).toList();
        List<String> warehouses = mapped.isEmpty() ? all : mapped;
        Map<String, String> properties = config.withPrefix(SETTINGS);
        try {
            return new OriginStorage(properties.isEmpty() ? null : Storage.open(warehouses, properties), warehouses);
        } catch (IllegalArgumentException e) {
            throw new ConfigException("In the settings " + SETTINGS + "*: " + e.getMessage());
        }
    }

    @Nullable
    MarkStore marks() {
        return storage == null ? null : new BlobMarks(storage, warehouses);
    }

    @Nullable
    MarkStore archiveIn(String location) {
        return storage == null ? null : ArchiveLocation.in(storage, location);
    }

    @Override
    public void close() {
        if (storage != null) {
            storage.close();
        }
    }
}
