package io.waybill.harness.bench.client;

import java.util.function.LongSupplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;

/** A stock client's table that shows each load and acknowledgment to a witness, and keeps one snapshot id. */
final class WitnessedTable implements TableOperations {
    private final TableOperations table;
    private final Witness witness;
    private final LongSupplier lastSequence;
    private boolean refreshed;

    /**
     * @param lastSequence the last sequence number in the latest reply
     * @param refreshed whether the load with which the library begins a commit has been made already
     */
    WitnessedTable(TableOperations table, Witness witness, LongSupplier lastSequence, boolean refreshed) {
        this.table = table;
        this.witness = witness;
        this.lastSequence = lastSequence;
        this.refreshed = refreshed;
        inspect();
    }

    @Override
    public TableMetadata refresh() {
        if (!refreshed) {
            witness.load(table::refresh, TableMetadata::lastSequenceNumber);
            inspect();
        }
        refreshed = false;
        return current();
    }

    private void inspect() {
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
