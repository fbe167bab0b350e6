package io.waybill.harness.bench.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.waybill.harness.bench.client.Client;
import io.waybill.harness.bench.client.LiveFiles;
import io.waybill.harness.bench.client.Witness;
import io.waybill.harness.bench.log.Event.Effect;
import io.waybill.harness.bench.workload.Group.Output;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Operation;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ExpireSnapshots.CleanupLevel;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/**
 * What an operation wants done to one table, in the calls that an engine would make to Iceberg.
 *
 * @param base the snapshot from which it chose its files
 * @param files those it removes, or the one that its delete file points at
 * @param vectors that file's deletion vector, which its own replaces
 */
record Change(
        Layout layout,
        long id,
        Operation operation,
        int table,
        int partition,
        @Nullable Snapshot base,
        List<DataFile> files,
        List<DeleteFile> vectors) {
    private static final int MOST_FILES_COMPACTED = 50;
    private static final int PARALLEL_WRITES = 32;

    record Written(List<DataFile> data, List<DeleteFile> deletes) {
        static final Written NOTHING = new Written(List.of(), List.of());
    }

    Change(Layout layout, long id, Operation operation, int table, int partition) {
        this(layout, id, operation, table, partition, null, List.of(), List.of());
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
        List<DeleteFile> replaced = operation == Operation.DELETE && layout.isFormatThree(table)
                ? new LiveFiles(loaded, head)
                        .deletes(LiveFiles.partition(partition)).stream()
                                .filter(file -> chosen.getFirst().location().equals(file.referencedDataFile()))
                                .toList()
                : List.of();
        return new Change(layout, id, operation, table, partition, head, chosen, replaced);
    }

    void commitTo(Table target, Written written, Consumer<SnapshotUpdate<?>> tune) {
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
                SnapshotUpdate<?> update = snapshotUpdate(target, written);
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
                Stream.concat(files.stream(), vectors.stream())
                        .map(file -> Layout.fileOf(file.location()))
                        .toList(),
                strictBases);
    }

    /** Writes the files that it adds. */
    Written write(FileIO io, Output output) {
        List<Long> numbers = IntStream.range(0, output.filesOf(operation))
                .mapToObj(index -> Layout.file(id, index))
                .toList();
        if (numbers.size() == 1) {
            layout.write(io, table, id);
        } else {
            numbers.stream()
                    .gather(Gatherers.mapConcurrent(PARALLEL_WRITES, file -> {
                        layout.write(io, table, file);
                        return file;
                    }))
                    .forEach(_ -> {});
        }
        long rows = operation == Operation.COMPACTION
                ? files.stream().mapToLong(DataFile::recordCount).sum()
                : Layout.ROWS_PER_FILE;
        return new Written(
                numbers.stream()
                        .map(file -> layout.dataFile(table, file, partition, rows, output.statistics()))
                        .toList(),
                writeDeletes(io, Layout.file(id, numbers.size()), output.statistics()));
    }

    private List<DeleteFile> writeDeletes(FileIO io, long file, boolean statistics) {
        if (operation != Operation.DELETE && operation != Operation.UPSERT) {
            return List.of();
        }
        if (operation == Operation.DELETE && layout.isFormatThree(table)) {
            DataFile target = files.getFirst();
            long deleted = vectors.stream().mapToLong(DeleteFile::recordCount).sum();
            return List.of(layout.writeVector(io, table, file, target, Math.min(deleted + 1, target.recordCount())));
        }
        layout.write(io, table, file);
        return List.of(
                operation == Operation.DELETE
                        ? layout.positionDeletes(table, file, files.getFirst())
                        : layout.equalityDeletes(table, file, partition, statistics));
    }

    private SnapshotUpdate<?> snapshotUpdate(Table target, Written written) {
        return switch (operation) {
            case OVERWRITE -> {
                OverwriteFiles overwrite = target.newOverwrite()
                        .validateFromSnapshot(requireNonNull(base).snapshotId())
                        .conflictDetectionFilter(LiveFiles.partition(partition))
                        .validateNoConflictingData()
                        .validateNoConflictingDeletes();
                written.data().forEach(overwrite::addFile);
                files.forEach(overwrite::deleteFile);
                yield overwrite;
            }
            case DELETE -> {
                RowDelta delta = target.newRowDelta()
                        .validateFromSnapshot(requireNonNull(base).snapshotId())
                        .validateDataFilesExist(List.of(files.getFirst().location()))
                        .validateDeletedFiles();
                written.deletes().forEach(delta::addDeletes);
                vectors.forEach(delta::removeDeletes);
                yield delta;
            }
            case UPSERT -> {
                RowDelta delta = target.newRowDelta();
                written.data().forEach(delta::addRows);
                written.deletes().forEach(delta::addDeletes);
                yield delta;
            }
            case COMPACTION -> {
                RewriteFiles rewrite = target.newRewrite()
                        .validateFromSnapshot(requireNonNull(base).snapshotId())
                        .dataSequenceNumber(base.sequenceNumber());
                written.data().forEach(rewrite::addFile);
                files.forEach(rewrite::deleteFile);
                yield rewrite;
            }
            default -> Client.appending(target, written.data());
        };
    }

    private int snapshotsKept() {
        return Math.max(1, layout.startingSnapshots(table));
    }

    private static long expiryMillis() {
        return System.currentTimeMillis() - Operation.NEVER_EXPIRED.toMillis();
    }
}
