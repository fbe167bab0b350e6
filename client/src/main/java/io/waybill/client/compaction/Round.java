package io.waybill.client.compaction;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.waybill.client.Intercepted;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.actions.ActionsProvider;
import org.apache.iceberg.actions.RewriteDataFiles;
import org.apache.iceberg.actions.SizeBasedFileRewritePlanner;
import org.apache.iceberg.io.CloseableIterable;

/**
 * Runs Iceberg's action that rewrites data files, on the files that the job chose. The action takes no list of files,
 * so it is shown a table whose scan finds only those. The action reads, sorts by the table's order, writes, validates and cleans up as it always does.
 *
 * <p>Each commit is validated from the snapshot in which the files were planned. A later one would bring back the rows
 * that were deleted in between.
 *
 * <p>Rows keep their partition spec, so the action runs once for each. A sink that began before a change of spec still writes
 * its equality deletes in the old one, and they reach no other.
 *
 * <p>The first commit also removes dangling delete files. Iceberg's action for those fails if any commit lands while it
 * runs. A commit that removed only them would pass a rollback, after which they apply again. One that replaces a data
 * file fails then.
 */
final class Round {
    private static final int MAX_COMMITS = 16;
    private static final int MAX_DANGLING = 20_000;

    private final Table planned;
    private final long snapshotId;
    private final Table target;
    private final SparkGuard guard;
    private final List<RuntimeException> failures = new CopyOnWriteArrayList<>();
    private List<DeleteFile> dangling;
    private int danglingRemoved;

    /** Spark ships only a table that shows its operations. */
    interface ShippableTable extends Table, HasTableOperations {}

    /**
     * @param planned an object of the table that stays at the planned snapshot, so that no history is ever loaded
     * @param target another object of it, which commits
     * @param guard the one that has passed the files
     */
    Round(Table planned, long snapshotId, Table target, List<DeleteFile> dangling, SparkGuard guard) {
        this.guard = guard;
        this.planned = planned;
        this.snapshotId = snapshotId;
        this.target = target;
        this.dangling = dangling.subList(0, Math.min(dangling.size(), MAX_DANGLING));
    }

    Tally run(ActionsProvider actions, List<List<FileScanTask>> groups, int parallelism) {
        return groups.stream().collect(groupingBy(group -> group.get(0).file().specId())).entrySet().stream()
                .map(it -> run(actions, outputSpec(it.getKey()), it.getValue(), parallelism))
                .reduce(Tally.NONE, Tally::plus);
    }

    /** Nothing can be written in a spec whose column has been dropped. */
    private PartitionSpec outputSpec(int inputSpecId) {
        PartitionSpec spec = requireNonNull(planned.specs().get(inputSpecId));
        return spec.fields().stream().allMatch(field -> planned.schema().findField(field.sourceId()) != null)
                ? spec
                : planned.spec();
    }

    private Tally run(ActionsProvider actions, PartitionSpec spec, List<List<FileScanTask>> groups, int parallelism) {
        failures.clear();
        danglingRemoved = 0;
        RewriteDataFiles action = actions.rewriteDataFiles(
                showingOnly(spec, groups.stream().flatMap(List::stream).toList()));
        RewriteDataFiles.Result done = (planned.sortOrder().isSorted() ? action.sort() : action)
                .options(options(groups, parallelism))
                .option(RewriteDataFiles.OUTPUT_SPEC_ID, Integer.toString(spec.specId()))
                .execute();
        // With partial progress the action only logs what fails.
        for (RuntimeException failure : failures) {
            if (!Survey.isConflict(failure)) {
                throw failure;
            }
        }
        if (!done.rewriteFailures().isEmpty()) {
            throw new IllegalStateException(
                    "Spark failed to rewrite " + done.failedDataFilesCount() + " files, and its log says why");
        }
        return new Tally(
                done.rewrittenDataFilesCount(),
                done.addedDataFilesCount(),
                done.removedDeleteFilesCount() + danglingRemoved,
                done.rewrittenBytesCount(),
                0,
                failures.size());
    }

    /** With these the action takes every file that it is shown, and groups them about as the plan did. */
    private static Map<String, String> options(List<List<FileScanTask>> groups, int parallelism) {
        int files = groups.stream().mapToInt(List::size).max().orElseThrow();
        long bytes = groups.stream().mapToLong(Plan::bytesOf).max().orElseThrow();
        return Map.of(
                SizeBasedFileRewritePlanner.REWRITE_ALL, "true",
                SizeBasedFileRewritePlanner.MAX_FILE_GROUP_INPUT_FILES, Integer.toString(files),
                RewriteDataFiles.MAX_FILE_GROUP_SIZE_BYTES, Long.toString(bytes),
                RewriteDataFiles.MAX_CONCURRENT_FILE_GROUP_REWRITES, Integer.toString(parallelism),
                RewriteDataFiles.PARTIAL_PROGRESS_ENABLED, "true",
                RewriteDataFiles.PARTIAL_PROGRESS_MAX_COMMITS, Integer.toString(MAX_COMMITS));
    }

    /** The action groups and orders rows by partition only under the spec that it takes for the current one. */
    private Table showingOnly(PartitionSpec spec, List<FileScanTask> files) {
        return Intercepted.as(ShippableTable.class, planned, (method, arguments, proceed) -> switch (method) {
            case "newScan" -> scanOf(files);
            case "spec" -> spec;
            case "properties" -> {
                Map<String, String> properties = new HashMap<>(planned.properties());
                properties.putAll(NewBounds.writerProperties(planned.schema()));
                yield properties;
            }
            case "io" -> new ReadAhead(planned.io());
            case "newRewrite" -> newRewrite();
            default -> proceed.get();
        });
    }

    private TableScan scanOf(List<FileScanTask> files) {
        return Intercepted.of(TableScan.class, planned.newScan(), (method, arguments, proceed) -> {
            Object result = method.equals("planFiles") ? CloseableIterable.withNoopClose(files) : proceed.get();
            return result instanceof TableScan ? scanOf(files) : result;
        });
    }

    private RewriteFiles newRewrite() {
        RewriteFiles rewrite = target.newRewrite();
        List<DataFile> replaced = new ArrayList<>();
        List<DataFile> copies = new ArrayList<>();
        return Intercepted.of(RewriteFiles.class, rewrite, (method, arguments, proceed) -> {
            try {
                if (method.equals("validateFromSnapshot") && !arguments[0].equals(snapshotId)) {
                    throw new IllegalStateException("A rewrite must be validated from the snapshot of its plan");
                }
                if (method.equals("deleteFile") && arguments[0] instanceof DataFile file) {
                    replaced.add(file);
                }
                if (method.equals("addFile") && arguments[0] instanceof DataFile file) {
                    copies.add(file);
                    return rewrite.addFile(NewBounds.sound(planned, file));
                }
                if (method.equals("commit")) {
                    guard.checkCopies(replaced, copies);
                    commit(rewrite);
                    return null;
                }
                return proceed.get();
            } catch (RuntimeException e) {
                failures.add(e);
                throw e;
            }
        });
    }

    /** One at a time, since each would otherwise rewrite manifests that the one before it has just replaced. */
    private synchronized void commit(RewriteFiles rewrite) {
        List<DeleteFile> carried = dangling;
        dangling = List.of();
        carried.forEach(rewrite::deleteFile);
        rewrite.commit();
        danglingRemoved += carried.size();
    }
}
