package io.waybill.harness.bench.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.waybill.harness.bench.client.LiveFiles;
import io.waybill.harness.bench.client.Witness;
import io.waybill.harness.bench.log.Event.Effect;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Operation;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots.CleanupLevel;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/**
 * What an operation wants done to one table, in the calls that an engine would make to Iceberg.
 *
 * @param base the snapshot from which it chose its files
 * @param files those it removes, or the one that its delete file points at
 */
record Change(
        Layout layout,
        long id,
        Operation operation,
        int table,
        int partition,
        @Nullable Snapshot base,
        List<DataFile> files) {
    private static final int MOST_FILES_COMPACTED = 50;

    Change(Layout layout, long id, Operation operation, int table, int partition) {
        this(layout, id, operation, table, partition, null, List.of());
    }

    boolean needsPlan() {
        return switch (operation) {
            case OVERWRITE, DELETE, COMPACTION, EXPIRE -> true;
            default -> false;
        };
    }

    /** Chooses what to remove. With nothing to remove, the change becomes an append. */
    Change plan(Table loaded, RandomGenerator random) {
        Change append = new Change(layout, id, Operation.APPEND, table, partition);
        if (operation == Operation.EXPIRE) {
            long expiry = expiryMillis();
            boolean anyOld = Iterables.any(loaded.snapshots(), snapshot -> snapshot.timestampMillis() < expiry);
            // A window forbids stock clients to expire.
            boolean allowed = PropertyUtil.propertyAsBoolean(loaded.properties(), TableProperties.GC_ENABLED, true);
            return allowed && anyOld && Iterables.size(loaded.snapshots()) > snapshotsKept() ? this : append;
        }
        Snapshot head = loaded.currentSnapshot();
        List<DataFile> live = new LiveFiles(loaded, head).data(LiveFiles.partition(partition));
        if (live.isEmpty()) {
            return append;
        }
        List<DataFile> chosen = switch (operation) {
            case DELETE -> List.of(live.get(random.nextInt(live.size())));
            case COMPACTION -> List.copyOf(live.subList(0, Math.min(live.size(), MOST_FILES_COMPACTED)));
            default -> live;
        };
        return new Change(layout, id, operation, table, partition, head, chosen);
    }

    void commitTo(Table target, Consumer<SnapshotUpdate<?>> tune) {
        switch (operation) {
            case SCHEMA_CHANGE ->
                target.updateSchema()
                        .addColumn(Layout.columnOf(id), Types.LongType.get())
                        .commit();
            case EXPIRE ->
                target.expireSnapshots()
                        .retainLast(snapshotsKept())
                        .expireOlderThan(expiryMillis())
                        .cleanupLevel(CleanupLevel.NONE)
                        .commit();
            default -> {
                SnapshotUpdate<?> update = snapshotUpdate(target);
                tune.accept(update);
                update.commit();
            }
        }
    }

    Effect effect(Witness witness, List<Long> strictBases) {
        return new Effect(
                table,
                partition,
                base == null ? 0 : base.sequenceNumber(),
                witness.snapshotId(),
                witness.sequence(),
                witness.reached(),
                files.stream().map(file -> Layout.fileOf(file.location())).toList(),
                strictBases);
    }

    DataFile newFile() {
        long rows = operation == Operation.COMPACTION
                ? files.stream().mapToLong(DataFile::recordCount).sum()
                : Layout.ROWS_PER_FILE;
        return layout.dataFile(table, id, partition, rows);
    }

    private SnapshotUpdate<?> snapshotUpdate(Table target) {
        return switch (operation) {
            case OVERWRITE -> {
                OverwriteFiles overwrite = target.newOverwrite()
                        .addFile(newFile())
                        .validateFromSnapshot(requireNonNull(base).snapshotId())
                        .conflictDetectionFilter(LiveFiles.partition(partition))
                        .validateNoConflictingData()
                        .validateNoConflictingDeletes();
                files.forEach(overwrite::deleteFile);
                yield overwrite;
            }
            case DELETE ->
                target.newRowDelta()
                        .addDeletes(layout.deleteFile(table, id, files.getFirst()))
                        .validateFromSnapshot(requireNonNull(base).snapshotId())
                        .validateDataFilesExist(List.of(files.getFirst().location()))
                        .validateDeletedFiles();
            case COMPACTION -> {
                RewriteFiles rewrite = target.newRewrite()
                        .addFile(newFile())
                        .validateFromSnapshot(requireNonNull(base).snapshotId())
                        .dataSequenceNumber(base.sequenceNumber());
                files.forEach(rewrite::deleteFile);
                yield rewrite;
            }
            default -> target.newAppend().appendFile(newFile());
        };
    }

    private int snapshotsKept() {
        return Math.max(1, layout.startingSnapshots(table));
    }

    private static long expiryMillis() {
        return System.currentTimeMillis() - Operation.NEVER_EXPIRED.toMillis();
    }
}
