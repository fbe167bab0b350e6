package io.waybill.client;

import io.waybill.client.transport.Call;
import io.waybill.protocol.ClientSettings;
import io.waybill.protocol.Ownership;
import java.util.List;
import java.util.function.Supplier;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.requests.CommitTransactionRequest;
import org.apache.iceberg.rest.requests.CommitTransactionRequestParser;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.jspecify.annotations.Nullable;

/**
 * Commits by the standard protocol.
 *
 * @param layout the metadata that says where new files go
 */
record Operations(
        RemoteTable table, Committer committer, View view, Supplier<TableMetadata> layout, Supplier<FileIO> storage)
        implements TableOperations {

    interface Committer {
        /** Returns whether this very change was applied. Otherwise it was taken for a repeat of another. */
        boolean commit(TableMetadata base, TableMetadata metadata);
    }

    /** Says in a request whether, and after which checks, the catalog may move it to a newer head. */
    interface RebaseTerms {
        RebaseTerms STRICT = (call, base) -> call.rebasing(false);

        Call addTo(Call call, TableMetadata base);
    }

    /** For an update that is run under its commit already. */
    static Operations of(RemoteTable table, Commit commit, RebaseTerms terms, View view) {
        return of(table, view, (base, next) -> send(table, commit, change(table, view, base, next), base, terms));
    }

    static Operations strict(RemoteTable table, Commit commit, View view) {
        return of(table, commit, RebaseTerms.STRICT, view);
    }

    /**
     * For an application's own calls.
     *
     * @param given null if each change is a commit of its own
     */
    static Operations direct(RemoteTable table, @Nullable Commit given, View view) {
        return of(table, view, (base, next) -> {
            UpdateTableRequest change = change(table, view, base, next);
            boolean sent = table.requests.run(
                    given, List.of(change), commit -> send(table, commit, change, base, RebaseTerms.STRICT));
            table.changed();
            return sent;
        });
    }

    private static Operations of(RemoteTable table, View view, Committer committer) {
        return new Operations(table, committer, view, table::definition, table::ioWithFile);
    }

    /** Every snapshot in it names the commit's writer, whoever built that snapshot. */
    static Call transaction(ResourcePaths paths, Commit commit, List<UpdateTableRequest> changes) {
        return transaction(paths.commitTransaction(), commit, changes);
    }

    private static Call transaction(String path, Commit commit, List<UpdateTableRequest> changes) {
        List<UpdateTableRequest> named =
                changes.stream().map(change -> WriterRun.named(change, commit)).toList();
        return Call.post(
                path,
                CommitTransactionRequestParser.toJson(new CommitTransactionRequest(named)),
                changes.size() > 1 ? Ownership.TRANSACTIONS : changes.get(0).identifier());
    }

    /** Empty if the change asserts none. */
    static String uuidOf(UpdateTableRequest change) {
        return change.requirements().stream()
                .filter(UpdateRequirement.AssertTableUUID.class::isInstance)
                .map(requirement -> ((UpdateRequirement.AssertTableUUID) requirement).uuid())
                .findFirst()
                .orElse("");
    }

    static List<Long> snapshotsAddedBy(List<UpdateTableRequest> changes) {
        return changes.stream()
                .flatMap(change -> change.updates().stream())
                .filter(MetadataUpdate.AddSnapshot.class::isInstance)
                .map(update -> ((MetadataUpdate.AddSnapshot) update).snapshot().snapshotId())
                .toList();
    }

    @Override
    public TableMetadata current() {
        return view.current();
    }

    @Override
    public TableMetadata refresh() {
        return view.refresh();
    }

    @Override
    public void commit(TableMetadata base, TableMetadata metadata) {
        committer.commit(base, metadata);
    }

    private static UpdateTableRequest change(RemoteTable table, View view, TableMetadata base, TableMetadata next) {
        List<MetadataUpdate> updates = view.updates(base, next);
        List<UpdateRequirement> requirements = UpdateRequirements.forUpdateTable(base, updates);
        return RemovedRefs.asserted(UpdateTableRequest.create(table.name, requirements, updates), base.refs());
    }

    /** The catalog lets only a client that sees past a window expire snapshots. Iceberg's releases differ in these classes. */
    private static String queryFor(UpdateTableRequest change, TableMetadata base) {
        boolean expires = change.updates().stream()
                .anyMatch(update ->
                        update.getClass().getSimpleName().matches("Remove(Snapshots?|Schemas|PartitionSpecs)"));
        return expires && !Version.isWindow(base) ? "?sees-all-history=true" : "";
    }

    private static boolean send(
            RemoteTable table, Commit commit, UpdateTableRequest change, TableMetadata base, RebaseTerms terms) {
        List<Long> added = snapshotsAddedBy(List.of(change));
        commit.requireRoomForWriter(added);
        // A transaction's answer has no body, so the catalog neither writes a metadata file nor sends the history back.
        // Other changes are rare, and each gets its file in the table's metadata log.
        Call call = added.isEmpty()
                ? Call.post(
                        table.paths.table(table.name) + queryFor(change, base),
                        UpdateTableRequestParser.toJson(change),
                        table.name)
                : transaction(table.paths.commitTransaction() + queryFor(change, base), commit, List.of(change));
        boolean answered =
                commit.send(table.sender, terms.addTo(call, base), answer -> Outcome.ofHeaders(answer, added));
        table.changed();
        return answered && (added.isEmpty() || added.contains(commit.receipt().snapshotId()));
    }

    @Override
    public long newSnapshotId() {
        return view.newSnapshotId();
    }

    @Override
    public FileIO io() {
        return storage.get();
    }

    @Override
    public String metadataFileLocation(String fileName) {
        return MetadataFiles.pathIn(layout.get(), fileName);
    }

    @Override
    public LocationProvider locationProvider() {
        TableMetadata metadata = layout.get();
        return LocationProviders.locationsFor(metadata.location(), ClientSettings.removedFrom(metadata.properties()));
    }

    /** A transaction asks this only where its files go. */
    @Override
    public TableOperations temp(TableMetadata uncommitted) {
        return temp(uncommitted, table.io);
    }

    TableOperations temp(TableMetadata uncommitted, FileIO through) {
        return new Operations(table, committer, view, () -> uncommitted, () -> through);
    }
}
