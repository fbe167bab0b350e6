package io.waybill.catalog;

import static java.util.Comparator.comparing;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.MoreExecutors;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * Commits random transactions with Iceberg's library. Its choices follow only from its seed and the table's rows, and it
 * numbers its files, so two writers with one seed do the same to two tables.
 */
final class RandomWriter {
    private static final String MAIN = "main";
    private static final String SIDE = "side";
    private static final String TAG = "tag";

    /** The library polls its pools, which would take most of the time. */
    private static final ExecutorService SAME_THREAD = MoreExecutors.newDirectExecutorService();

    private final Random random;
    private final List<String> log = new ArrayList<>();
    private int files;

    RandomWriter(long seed) {
        this.random = new Random(seed);
    }

    /** What it has done so far. */
    List<String> log() {
        return log;
    }

    /**
     * Commits up to five steps in one transaction. Two in three transactions then end with an expiry.
     *
     * @param append adds a file before the transaction begins, as another writer would
     */
    void transact(Table table, Consumer<DataFile> append) {
        log.add("|");
        while (random.nextInt(4) == 0) {
            append.accept(newFile(table, 0));
            log.add("append");
        }
        table.refresh();
        Transaction transaction = table.newTransaction();
        Table draft = new BaseTable(((HasTableOperations) transaction.table()).operations(), "draft");
        for (int steps = 1 + random.nextInt(5); steps > 0; steps--) {
            if (draft.currentSnapshot() == null) {
                transaction.newFastAppend().appendFile(newFile(draft, 0)).commit();
            } else if (random.nextInt(4) == 0) {
                changeRefsOrHistory(transaction, draft);
            } else {
                String branch = draft.snapshot(SIDE) != null && random.nextInt(3) == 0 ? SIDE : MAIN;
                SnapshotUpdate<?> update = write(transaction, draft, branch);
                update.toBranch(branch);
                update.scanManifestsWith(SAME_THREAD);
                update.commit();
            }
        }
        if (random.nextInt(3) > 0) {
            expire(transaction);
        }
        transaction.commitTransaction();
    }

    private DataFile newFile(Table table, int partition) {
        return DataFiles.builder(table.spec())
                .withPath(write(table))
                .withPartitionPath("part=" + partition)
                .withFileSizeInBytes(1)
                .withRecordCount(10)
                .build();
    }

    /**
     * By ref and number of steps back from it, the data files with the delete files that apply to each.
     *
     * @throws RuntimeException if a list, a manifest or a file is missing
     */
    static Map<String, List<String>> rows(Table table) {
        Map<String, List<String>> rows = new TreeMap<>();
        for (String ref : List.of(MAIN, SIDE, TAG)) {
            List<Snapshot> history = ancestors(table, ref);
            for (int back = 0; back < history.size(); back++) {
                rows.put(
                        ref + "~" + back,
                        tasks(table, history.get(back)).stream()
                                .map(task -> nameIfPresent(table, task.file())
                                        + task.deletes().stream()
                                                .map(deletes -> nameIfPresent(table, deletes))
                                                .sorted()
                                                .toList())
                                .toList());
            }
        }
        return rows;
    }

    private SnapshotUpdate<?> write(Transaction transaction, Table draft, String branch) {
        Snapshot head = draft.snapshot(branch);
        List<FileScanTask> live = tasks(draft, head);
        Collections.shuffle(live, random);
        int kind = live.isEmpty() ? 0 : random.nextInt(TableUtil.formatVersion(draft) == 1 ? 8 : 10);
        log.add(branch + ":" + kind);
        int partition = random.nextInt(2);
        return switch (kind) {
            case 0 -> transaction.newFastAppend().appendFile(newFile(draft, partition));
            case 1, 2 -> transaction.newAppend().appendFile(newFile(draft, 0)).appendFile(newFile(draft, partition));
            case 3 -> transaction.newDelete().deleteFile(live.getFirst().file());
            case 4 ->
                transaction
                        .newOverwrite()
                        .overwriteByRowFilter(Expressions.equal("part", partition))
                        .addFile(newFile(draft, partition));
            case 5 -> transaction.newReplacePartitions().addFile(newFile(draft, partition));
            case 6, 7 -> compact(transaction.newRewrite(), draft, head, live);
            case 8 ->
                transaction
                        .newRowDelta()
                        .addRows(newFile(draft, partitionOf(live.getFirst())))
                        .addDeletes(deletes(draft, live.getFirst())
                                .ofEqualityDeletes(1)
                                .build());
            default -> deleteByPosition(transaction.newRowDelta(), draft, head, live.getFirst());
        };
    }

    private RewriteFiles compact(RewriteFiles rewrite, Table draft, Snapshot head, List<FileScanTask> live) {
        int partition = partitionOf(live.getFirst());
        live.stream()
                .filter(task -> partitionOf(task) == partition)
                .limit(1 + random.nextInt(4))
                .forEach(task -> rewrite.deleteFile(task.file()));
        if (random.nextBoolean()) {
            rewrite.dataSequenceNumber(head.sequenceNumber());
        }
        return rewrite.validateFromSnapshot(head.snapshotId()).addFile(newFile(draft, partition));
    }

    private RowDelta deleteByPosition(RowDelta delta, Table draft, Snapshot head, FileScanTask target) {
        FileMetadata.Builder deletes = deletes(draft, target)
                .ofPositionDeletes()
                .withReferencedDataFile(target.file().location());
        if (TableUtil.formatVersion(draft) >= 3) {
            deletes.withFormat(FileFormat.PUFFIN).withContentOffset(4).withContentSizeInBytes(1);
            target.deletes().stream()
                    .filter(it -> it.referencedDataFile() != null)
                    .map(DeleteFile::copy)
                    .forEach(delta::removeDeletes);
        }
        return delta.validateFromSnapshot(head.snapshotId()).addDeletes(deletes.build());
    }

    private void changeRefsOrHistory(Transaction transaction, Table draft) {
        List<Snapshot> history = ancestors(draft, MAIN);
        long earlier =
                history.get(Math.min(random.nextInt(3), history.size() - 1)).snapshotId();
        boolean hasSide = draft.snapshot(SIDE) != null;
        int kind = random.nextInt(10);
        log.add("refs:" + kind);
        switch (kind) {
            case 0, 1 -> expire(transaction);
            case 2, 3 ->
                transaction
                        .rewriteManifests()
                        .clusterBy(_ -> 0)
                        .scanManifestsWith(SAME_THREAD)
                        .commit();
            case 4 -> transaction.manageSnapshots().rollbackTo(earlier).commit();
            case 5 ->
                (hasSide
                                ? transaction.manageSnapshots().replaceBranch(SIDE, earlier)
                                : transaction.manageSnapshots().createBranch(SIDE, earlier))
                        .commit();
            case 6 ->
                (hasSide
                                ? transaction.manageSnapshots().replaceBranch(MAIN, SIDE)
                                : transaction.manageSnapshots().createBranch(SIDE))
                        .commit();
            case 7 ->
                (draft.snapshot(TAG) != null
                                ? transaction.manageSnapshots().removeTag(TAG)
                                : transaction.manageSnapshots().createTag(TAG, earlier))
                        .commit();
            case 8 ->
                (hasSide
                                ? transaction.manageSnapshots().removeBranch(SIDE)
                                : transaction.manageSnapshots().createBranch(SIDE))
                        .commit();
            default ->
                transaction
                        .updateProperties()
                        .set("format-version", "" + Math.min(3, TableUtil.formatVersion(draft) + 1))
                        .commit();
        }
    }

    private void expire(Transaction transaction) {
        int kept = Math.max(1, random.nextInt(4));
        log.add("expire:" + kept);
        transaction
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(kept)
                .planWith(SAME_THREAD)
                .executeDeleteWith(SAME_THREAD)
                .commit();
    }

    private FileMetadata.Builder deletes(Table table, FileScanTask target) {
        return FileMetadata.deleteFileBuilder(table.spec())
                .withPath(write(table))
                .withPartition(target.file().partition())
                .withFileSizeInBytes(1)
                .withRecordCount(1);
    }

    private String write(Table table) {
        String location = "%s/data/%04d.parquet".formatted(table.location(), files++);
        try (OutputStream out = table.io().newOutputFile(location).create()) {
            out.write(0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return location;
    }

    private static List<Snapshot> ancestors(Table table, String ref) {
        Snapshot head = table.snapshot(ref);
        return head == null
                ? List.of()
                : Lists.newArrayList(SnapshotUtil.ancestorsOf(head.snapshotId(), table::snapshot));
    }

    private static List<FileScanTask> tasks(Table table, Snapshot snapshot) {
        try (CloseableIterable<FileScanTask> tasks = table.newScan()
                .useSnapshot(snapshot.snapshotId())
                .planWith(SAME_THREAD)
                .planFiles()) {
            List<FileScanTask> sorted = Lists.newArrayList(tasks);
            sorted.sort(comparing(task -> task.file().location()));
            return sorted;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int partitionOf(FileScanTask task) {
        return task.file().partition().get(0, Integer.class);
    }

    private static String nameIfPresent(Table table, ContentFile<?> file) {
        var _ = table.io().newInputFile(file.location()).getLength();
        return file.location().substring(file.location().lastIndexOf('/') + 1);
    }
}
