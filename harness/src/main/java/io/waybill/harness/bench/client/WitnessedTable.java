package io.waybill.harness.bench.client;

import java.util.function.LongSupplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;

/**
 * A stock client's table that shows each load and acknowledgment to a witness, and keeps one snapshot id.
 *
 * @param lastSequence the last sequence number in the latest reply
 */
record WitnessedTable(TableOperations table, Witness witness, LongSupplier lastSequence) implements TableOperations {
    @Override
    public TableMetadata refresh() {
        witness.load(table::refresh, TableMetadata::lastSequenceNumber);
        inspect();
        return current();
    }

    void inspect() {
        witness.lookFor(current().snapshot(witness.snapshotId()), current().schema());
    }

    @Override
    public void commit(TableMetadata base, TableMetadata next) {
        table.commit(base, next);
        witness.acknowledge(lastSequence.getAsLong());
    }

    @Override
    public long newSnapshotId() {
        return witness.snapshotId();
    }

    @Override
    public TableMetadata current() {
        return table.current();
    }

    @Override
    public FileIO io() {
        return table.io();
    }

    @Override
    public String metadataFileLocation(String fileName) {
        return table.metadataFileLocation(fileName);
    }

    @Override
    public LocationProvider locationProvider() {
        return table.locationProvider();
    }
}
