package io.waybill.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;
import org.apache.iceberg.util.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * One update's view. An update that validates from a snapshot is shown a large table only from there on, so its
 * cost does not grow with history. Iceberg fails a validation whose history has a hole.
 */
final class UpdateView implements View {
    private final RemoteTable table;
    private final BooleanSupplier hasLanded;
    private final TableMetadata begun;
    private final PagedMetadata paged;
    private final ColumnTypes columns = new ColumnTypes();
    private @Nullable Long fromSnapshotId;
    private String branch = SnapshotRef.MAIN_BRANCH;
    private boolean needsAll;
    private boolean addsFiles;
    private boolean mindsAppends;
    private Version version;
    private boolean isPartial;
    private @Nullable LongConsumer onHead;
    private @Nullable OwnersValidation byOwner;

    /** The head on which a try was built without a look at history. */
    private @Nullable Long skippedTo;

    UpdateView(RemoteTable table, BooleanSupplier hasLanded) {
        this.hasLanded = hasLanded;
        this.table = table;
        this.paged = new PagedMetadata(Version::parseRecent, hasLanded);
        this.version = table.current(Detail.HEAD);
        this.begun = version.definition();
        // Until it refreshes, which it does before it validates, an update looks at no history.
        this.isPartial = version.isLarge();
    }

    /** Learns from a call to the update what it is going to look at. */
    synchronized void note(String method, Object[] arguments) {
        switch (method) {
            case "validateFromSnapshot" -> fromSnapshotId = (Long) arguments[0];
            case "validateNoConflictingData", "validateNoConflictingDataFiles" -> mindsAppends = true;
            case "validateWith" -> needsAll = true;
            case "appendFile", "appendManifest", "addFile", "addRows", "addDeletes", "rewriteFiles" -> {
                addsFiles = true;
                if (arguments[0] instanceof DataFile file) {
                    columns.add(file);
                } else if (!(arguments[0] instanceof DeleteFile)) {
                    columns.addUnseen();
                }
            }
            case "toBranch" -> branch = (String) arguments[0];
            default -> {}
        }
    }

    /** The snapshot from which the update is validated, if it has named one. */
    synchronized @Nullable Long fromSnapshotId() {
        return fromSnapshotId;
    }

    /** Tells of the snapshot that the update is about to build on, at each refresh. */
    synchronized void onHead(LongConsumer listener) {
        onHead = listener;
    }

    /** The update is being committed, and its first try may need no history. */
    synchronized void leaveHistoryTo(OwnersValidation validation) {
        byOwner = validation;
    }

    @Override
    public synchronized TableMetadata current() {
        return isPartial && !version.isPaged() ? version.recentMetadata() : paged.of(version);
    }

    @Override
    public long newSnapshotId() {
        return paged.newSnapshotId();
    }

    @Override
    public synchronized TableMetadata refresh() {
        if (skipsHistory()) {
            return current();
        }
        // After it has landed, an update looks only for its own snapshot.
        Long oldest = skippedTo != null && hasLanded.getAsBoolean() ? skippedTo : fromSnapshotId;
        Long from = needsAll || !version.isLarge() || version.isPaged() ? null : oldest;
        version = from == null ? table.load(Detail.HISTORY) : table.loadRecent(version, from);
        isPartial = from != null || version.isPaged();
        TableMetadata metadata = current();
        requireFilesStillFit(metadata);
        Snapshot head = onHead == null ? null : SnapshotUtil.latestSnapshot(metadata, branch);
        if (onHead != null && head != null) {
            onHead.accept(head.snapshotId());
        }
        if (fromSnapshotId != null && !hasLanded.getAsBoolean()) {
            fetchLists(metadata, fromSnapshotId);
        }
        return metadata;
    }

    /** Loads the head alone, and has the update build on it unchecked, if the table's owner can run its checks. */
    private boolean skipsHistory() {
        if (byOwner == null || fromSnapshotId == null || !byOwner.maySkip(version.definition())) {
            return false;
        }
        version = table.load(Detail.HEAD);
        isPartial = version.isLarge();
        requireFilesStillFit(current());
        SnapshotRef head = version.refs().get(branch);
        if (head == null || !byOwner.maySkip(version.definition())) {
            return false;
        }
        skippedTo = head.snapshotId();
        byOwner.skip(fromSnapshotId, head.snapshotId());
        return true;
    }

    private void requireFilesStillFit(TableMetadata now) {
        Specs.requireNoneReplaced(begun, now);
        if (addsFiles && !hasLanded.getAsBoolean()) {
            columns.requireStillRead(begun, now);
        }
    }

    /** As in Iceberg, a table shows at least what its update saw, so a rebuild after a conflict does not meet it again. */
    synchronized void done() {
        if (isPartial) {
            table.changed();
        }
    }

    /** A schema that gains no column may equal an earlier one, and must then be named, not added. */
    @Override
    public synchronized List<MetadataUpdate> updates(TableMetadata base, TableMetadata changed) {
        boolean mayRecur = isPartial
                && changed.currentSchemaId() != base.currentSchemaId()
                && changed.lastColumnId() == base.lastColumnId();
        Optional<Schema> earlier = mayRecur
                ? version.allSchemas().values().stream()
                        .filter(changed.schema()::sameSchema)
                        .findFirst()
                : Optional.empty();
        return earlier.isEmpty()
                ? changed.changes()
                : changed.changes().stream()
                        .filter(update -> !(update instanceof MetadataUpdate.AddSchema))
                        .map(update -> update instanceof MetadataUpdate.SetCurrentSchema
                                ? new MetadataUpdate.SetCurrentSchema(
                                        earlier.get().schemaId())
                                : update)
                        .toList();
    }

    /** Iceberg would read the manifest lists that it validates one by one, and perhaps during the writer's turn. */
    private void fetchLists(TableMetadata metadata, long from) {
        SnapshotRef head = metadata.ref(branch);
        if (head == null || head.snapshotId() == from || metadata.snapshot(from) == null) {
            return;
        }
        List<Snapshot> validated = new ArrayList<>();
        for (Snapshot each : SnapshotUtil.ancestorsBetween(head.snapshotId(), from, metadata::snapshot)) {
            if (mindsAppends || !DataOperations.APPEND.equals(each.operation())) {
                validated.add(each);
            }
        }
        // A read that fails is tried again by the validation, which reports it.
        Tasks.foreach(validated)
                .suppressFailureWhenFinished()
                .executeWith(JoiningExecutor.INSTANCE)
                .run(each -> each.allManifests(table.io));
    }
}
