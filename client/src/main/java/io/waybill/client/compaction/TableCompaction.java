package io.waybill.client.compaction;

import static io.waybill.protocol.Finding.number;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.apache.iceberg.SnapshotSummary.TOTAL_DATA_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_DELETE_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_FILE_SIZE_PROP;

import io.waybill.protocol.Finding;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.io.CloseableIterable;
import org.jspecify.annotations.Nullable;

/**
 * The job's visit to one table. It goes in short {@link Round}s, each planned on the newest snapshot, since a rewrite is
 * lost if a row of its files is deleted by position before it lands. It ends though writers never stop.
 */
final class TableCompaction {
    private static final int MAX_LOST_ROUNDS = 5;

    /** Younger files wait for the next round. A change to one would cost the job a group, or its writer the commit. */
    private static final long SETTLING_MILLIS = 5000;

    private final Supplier<Table> loader;
    private final Spark spark;
    private final Budget budget;
    private Round.Result total = Round.Result.NONE;
    private int manifestsRewritten;
    private RoundSize size = RoundSize.FIRST;

    /** @param loader gives a new object of the table at each call */
    TableCompaction(Supplier<Table> loader, Spark spark, Budget budget) {
        this.loader = loader;
        this.spark = spark;
        this.budget = budget;
    }

    /** Returns what it did, in words. */
    String run() throws IOException, InterruptedException {
        String ending = rewriteFiles();
        rewriteManifests(loader.get());
        return "%s; %d data files into %d, %d bytes, %d delete files removed, %d manifests rewritten, %d conflicts"
                .formatted(
                        ending,
                        total.dataFilesRemoved(),
                        total.dataFilesAdded(),
                        total.bytes(),
                        total.deleteFilesRemoved(),
                        manifestsRewritten,
                        total.conflicts());
    }

    /** Returns why it stopped. */
    private String rewriteFiles() throws IOException, InterruptedException {
        long quota = 0;
        Snapshot previous = loader.get().currentSnapshot();
        for (int lostRounds = 0; lostRounds < MAX_LOST_ROUNDS; ) {
            long settled = awaitSettled(previous);
            long start = System.nanoTime();
            Table table = loader.get();
            Snapshot snapshot = table.currentSnapshot();
            if (snapshot == null) {
                return "done";
            }
            Plan plan = plan(table, snapshot, settled);
            previous = snapshot;
            long planningNanos = System.nanoTime() - start;
            // The files that it first found, and as many again for its own outputs. The rest came later, and can wait.
            quota = quota > 0
                    ? quota
                    : 2 * plan.groups().stream().mapToLong(List::size).sum();
            boolean allIsTooNew = plan.groups().isEmpty() && budget.bytes() >= targetBytes(table);
            if (!plan.isWorthwhile() || allIsTooNew || total.dataFilesRemoved() > quota) {
                recordWhatIsLeft(table, snapshot, plan);
                return "done";
            }
            List<List<FileScanTask>> groups = affordable(plan);
            if (groups.isEmpty()) {
                return "over budget";
            }
            Round.Result round = new Round(table, snapshot.snapshotId(), loader.get(), plan.dangling())
                    .run(spark.actions(), groups, spark.parallelism());
            total = total.plus(round);
            lostRounds = round.dataFilesRemoved() == 0 ? lostRounds + 1 : 0;
            int tried = groups.stream().mapToInt(List::size).sum();
            size = size.next(tried, round.dataFilesRemoved(), 4 * planningNanos > System.nanoTime() - start);
        }
        return "contested";
    }

    /** Waits until a snapshot's files are old enough, and returns the last of their sequence numbers. Format 1 has none. */
    private static long awaitSettled(@Nullable Snapshot snapshot) throws InterruptedException {
        if (snapshot == null || snapshot.sequenceNumber() == 0) {
            return 0;
        }
        long age = Math.max(0, System.currentTimeMillis() - snapshot.timestampMillis());
        TimeUnit.MILLISECONDS.sleep(SETTLING_MILLIS - age);
        return snapshot.sequenceNumber();
    }

    private Plan plan(Table table, Snapshot snapshot, long newestSequence) throws IOException {
        List<FileScanTask> files = new ArrayList<>();
        try (CloseableIterable<FileScanTask> tasks =
                table.newScan().useSnapshot(snapshot.snapshotId()).planFiles()) {
            tasks.forEach(files::add);
        }
        List<DeleteFile> deletes = new ArrayList<>();
        for (ManifestFile manifest : snapshot.deleteManifests(table.io())) {
            try (var live = ManifestFiles.readDeleteManifest(manifest, table.io(), table.specs())) {
                live.forEach(file -> deletes.add(file.copyWithoutStats()));
            }
        }
        return Plan.of(
                files, deletes, table.specs(), newestSequence, targetBytes(table), size.groupFiles(), budget.bytes());
    }

    /** They are drawn at random, so that neither a contested partition nor a second job holds up the rest. */
    private List<List<FileScanTask>> affordable(Plan plan) {
        List<List<FileScanTask>> groups = new ArrayList<>(plan.groups());
        Collections.shuffle(groups);
        long wanted = (long) size.groupsPerCore() * spark.parallelism();
        List<List<FileScanTask>> taken = new ArrayList<>();
        for (List<FileScanTask> group : groups) {
            if (taken.size() < wanted && budget.trySpend(Plan.bytesOf(group))) {
                taken.add(group);
            }
        }
        return taken;
    }

    /** A summary does not count partitions, so the catalog cannot tell by itself which files no compaction would merge. */
    private static void recordWhatIsLeft(Table table, Snapshot snapshot, Plan plan) {
        Map<String, String> summary = snapshot.summary();
        long surplus = Finding.surplusFiles(
                number(summary, TOTAL_DATA_FILES_PROP, 0),
                number(summary, TOTAL_FILE_SIZE_PROP, 0),
                targetBytes(table));
        Map<String, Long> left = new HashMap<>();
        left.put(Finding.SMALL_FILES_LEFT, surplus - plan.dataFilesSaved());
        left.put(Finding.DELETE_FILES_LEFT, number(summary, TOTAL_DELETE_FILES_PROP, 0) - plan.deleteFilesSaved());
        left.entrySet()
                .removeIf(it -> Math.abs(it.getValue() - number(table.properties(), it.getKey(), 0))
                        < Finding.FILES_THRESHOLD / 4);
        if (!left.isEmpty()) {
            UpdateProperties update = table.updateProperties();
            left.forEach((name, count) -> update.set(name, count.toString()));
            update.commit();
        }
    }

    private void rewriteManifests(Table table) {
        Snapshot snapshot = table.currentSnapshot();
        List<ManifestFile> all = snapshot == null ? List.of() : snapshot.allManifests(table.io());
        if (all.size() < Finding.MANIFESTS_THRESHOLD) {
            return;
        }
        long target = number(
                table.properties(),
                TableProperties.MANIFEST_TARGET_SIZE_BYTES,
                TableProperties.MANIFEST_TARGET_SIZE_BYTES_DEFAULT);
        all.stream()
                .filter(manifest -> manifest.length() < target / 4)
                .collect(groupingBy(ManifestFile::partitionSpecId, toSet()))
                .forEach((specId, small) -> {
                    if (small.size() >= Plan.MIN_FILES_TO_MERGE
                            && budget.trySpend(small.stream()
                                    .mapToLong(ManifestFile::length)
                                    .sum())) {
                        rewriteManifests(table, specId, small);
                    }
                });
    }

    private void rewriteManifests(Table table, int specId, Set<ManifestFile> manifests) {
        try {
            spark.actions()
                    .rewriteManifests(table)
                    .specId(specId)
                    .rewriteIf(manifests::contains)
                    .execute()
                    .rewrittenManifests()
                    .forEach(manifest -> manifestsRewritten++);
        } catch (RuntimeException e) {
            if (!Round.isConflict(e)) {
                throw e;
            }
            total = total.plus(new Round.Result(0, 0, 0, 0, 1));
        }
    }

    private static long targetBytes(Table table) {
        return number(
                table.properties(),
                TableProperties.WRITE_TARGET_FILE_SIZE_BYTES,
                TableProperties.WRITE_TARGET_FILE_SIZE_BYTES_DEFAULT);
    }
}
