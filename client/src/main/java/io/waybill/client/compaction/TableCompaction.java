package io.waybill.client.compaction;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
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
    private final boolean sortsAll;
    private final Consumer<String> report;

    /** The files that the {@link Guard} has refused. */
    private final Set<String> leftAlone = new HashSet<>();

    private Tally total = Tally.NONE;
    private RoundSize size = RoundSize.FIRST;

    /**
     * @param loader gives a new object of the table at each call
     * @param sortsAll whether it also takes the files whose only fault is that they are not in the table's order
     * @param report takes a line for each file that is left alone
     */
    TableCompaction(Supplier<Table> loader, Spark spark, Budget budget, boolean sortsAll, Consumer<String> report) {
        this.report = report;
        this.sortsAll = sortsAll;
        this.loader = loader;
        this.spark = spark;
        this.budget = budget;
    }

    /** Returns what it did, in words. */
    String run() throws IOException, InterruptedException {
        String ending = rewriteFiles();
        rewriteManifests(loader.get());
        return ending + (leftAlone.isEmpty() ? "" : "; " + leftAlone.size() + " files left alone") + "; " + total;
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
            long target = Survey.targetBytes(table);
            // Writers change mostly the newest files, and one such change spoils its whole group.
            Plan.Rules rules = new Plan.Rules(
                    target,
                    size.groupFiles(),
                    budget.bytes(),
                    task -> Plan.sequenceOf(task.file()) <= settled
                            && !leftAlone.contains(task.file().location()),
                    task -> sortsAll && !isInOrder(table, task));
            Survey survey = Survey.of(table, snapshot, rules, Integer.MAX_VALUE);
            Plan plan = survey.plan();
            previous = snapshot;
            long planningNanos = System.nanoTime() - start;
            // The files that it first found, and as many again for its own outputs. The rest came later, and can wait.
            quota = quota > 0
                    ? quota
                    : 2 * plan.groups().stream().mapToLong(List::size).sum();
            boolean allIsTooNew = plan.groups().isEmpty() && budget.bytes() >= target;
            if (!survey.isWorthwhile() || allIsTooNew || total.dataFilesRemoved() > quota) {
                survey.recordWhatIsLeft();
                return "done";
            }
            List<List<FileScanTask>> groups = affordable(plan);
            if (groups.isEmpty()) {
                return "over budget";
            }
            SparkGuard guard = new SparkGuard(table);
            groups = passing(guard, groups);
            if (groups.isEmpty()) {
                continue;
            }
            Tally round = new Round(table, snapshot.snapshotId(), loader.get(), plan.dangling(), guard)
                    .run(spark.actions(), groups, spark.parallelism());
            total = total.plus(round);
            lostRounds = round.dataFilesRemoved() == 0 ? lostRounds + 1 : 0;
            int tried = groups.stream().mapToInt(List::size).sum();
            size = size.next(tried, round.dataFilesRemoved(), 4 * planningNanos > System.nanoTime() - start);
        }
        return "contested";
    }

    /** What is left of the groups without the files that may not be rewritten. */
    private List<List<FileScanTask>> passing(SparkGuard guard, List<List<FileScanTask>> groups) {
        List<FileScanTask> tasks = groups.stream().flatMap(List::stream).toList();
        Map<String, String> faults = guard.faultsOf(tasks);
        // Their table keeps its rank, so they would otherwise take the budget of every run.
        budget.refund(Plan.bytesOf(tasks.stream()
                .filter(task -> faults.containsKey(task.file().location()))
                .toList()));
        faults.forEach((file, why) -> report.accept("leaves " + file + ": " + why));
        leftAlone.addAll(faults.keySet());
        return groups.stream()
                .map(group -> group.stream()
                        .filter(task -> !faults.containsKey(task.file().location()))
                        .toList())
                .filter(group -> !group.isEmpty())
                .toList();
    }

    private static boolean isInOrder(Table table, FileScanTask task) {
        return Integer.valueOf(table.sortOrder().orderId()).equals(task.file().sortOrderId());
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

    private void rewriteManifests(Table table) {
        Survey.smallManifests(table).forEach((specId, small) -> {
            if (budget.trySpend(small.stream().mapToLong(ManifestFile::length).sum())) {
                total = total.plus(rewriteManifests(table, specId, small));
            }
        });
    }

    private Tally rewriteManifests(Table table, int specId, Set<ManifestFile> manifests) {
        try {
            var done = spark.actions()
                    .rewriteManifests(table)
                    .specId(specId)
                    .rewriteIf(manifests::contains)
                    .execute();
            return Tally.ofManifests(
                    (int) StreamSupport.stream(done.rewrittenManifests().spliterator(), false)
                            .count());
        } catch (RuntimeException e) {
            if (!Survey.isConflict(e)) {
                throw e;
            }
            return Tally.ofConflicts(1);
        }
    }
}
