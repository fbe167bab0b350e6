package io.waybill.upkeep;

import io.waybill.client.Intercepted;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.FileIO;

/**
 * A table whose scans skip the data manifests that were written before some sequence number, and so cost nothing for a large
 * table's old files. They find every file that was added from then on, and some others. It serves only for scans, since
 * Iceberg's take no filter on manifests.
 */
final class NewerFiles extends BaseTable {
    private static final long serialVersionUID = 1;

    private final transient Table table;
    private final long firstSequence;

    NewerFiles(Table table, long firstSequence) {
        super(null, table.name());
        this.table = table;
        this.firstSequence = firstSequence;
    }

    @Override
    public Snapshot snapshot(long id) {
        Snapshot whole = table.snapshot(id);
        return Intercepted.of(
                Snapshot.class,
                whole,
                (method, _, proceed) -> method.equals("dataManifests")
                        ? whole.dataManifests(io()).stream()
                                .filter(manifest -> manifest.sequenceNumber() >= firstSequence)
                                .toList()
                        : proceed.get());
    }

    @Override
    public Schema schema() {
        return table.schema();
    }

    @Override
    public Map<Integer, Schema> schemas() {
        return table.schemas();
    }

    @Override
    public Map<Integer, PartitionSpec> specs() {
        return table.specs();
    }

    @Override
    public Snapshot currentSnapshot() {
        return table.currentSnapshot();
    }

    @Override
    public FileIO io() {
        return table.io();
    }
}
