package io.waybill.harness.bench.client;

import io.waybill.harness.bench.workload.Layout;
import java.util.Map;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.jspecify.annotations.Nullable;

/** One operation's view of a table, for the {@link StandIn}. It parses a reply only when someone looks at the table. */
final class StandInTable implements TableOperations {
    private final StandIn client;
    private final int table;
    private final Layout layout;
    private final FileIO io;
    private final long since;
    private TableReply latest;
    private @Nullable TableMetadata parsed;

    /** @param since the oldest sequence number whose snapshot is wanted */
    StandInTable(StandIn client, int table, Layout layout, FileIO io, long since, TableReply loaded) {
        this.client = client;
        this.table = table;
        this.layout = layout;
        this.io = io;
        this.since = since;
        this.latest = loaded;
    }

    synchronized long lastSequence() {
        return latest.lastSequence();
    }

    @Override
    public synchronized TableMetadata current() {
        if (parsed == null || !parsed.metadataFileLocation().equals(latest.metadataLocation())) {
            parsed = latest.metadata(since);
        }
        return parsed;
    }

    @Override
    public TableMetadata refresh() {
        adopt(client.refresh(table));
        return current();
    }

    private synchronized void adopt(TableReply reply) {
        latest = reply;
    }

    @Override
    public void commit(TableMetadata base, TableMetadata next) {
        var request = new UpdateTableRequest(UpdateRequirements.forUpdateTable(base, next.changes()), next.changes());
        adopt(client.commit(table, UpdateTableRequestParser.toJson(request)));
    }

    @Override
    public FileIO io() {
        return io;
    }

    @Override
    public String metadataFileLocation(String fileName) {
        return layout.metadataPath(table, fileName);
    }

    @Override
    public LocationProvider locationProvider() {
        return LocationProviders.locationsFor(layout.location(table), Map.of());
    }
}
