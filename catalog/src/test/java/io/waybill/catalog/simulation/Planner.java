package io.waybill.catalog.simulation;

import static org.apache.iceberg.DataOperations.APPEND;
import static org.apache.iceberg.DataOperations.DELETE;
import static org.apache.iceberg.DataOperations.OVERWRITE;
import static org.apache.iceberg.DataOperations.REPLACE;

import io.waybill.ledger.Ledger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.util.SnapshotUtil;

/** Plans each kind of write as an engine does, and writes its data files. With nothing to work on, it plans an append. */
final class Planner {
    static final String SPARE = "spare";
    static final List<String> BRANCHES = List.of("main", "side");

    private final World world;
    private final Scheduler scheduler;
    private final Lake lake;
    private final Contents contents;
    private final Set<Row> adopted = new HashSet<>();

    /** Files whose rows were in no file before them, and are no run's. */
    private final Set<String> originals = new HashSet<>();

    /** When a job first set out to copy each file's rows into another file. */
    private final Map<String, Long> copiedAtMillis = new HashMap<>();

    Planner(World world) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.lake = world.lake;
        this.contents = world.contents;
    }

    String pickBranch(Version table) {
        return table.headId("side") == null ? "main" : scheduler.pick(BRANCHES);
    }

    /** One new row, whose upload now and then fails without its writer noticing. */
    Plan append(Version base, String branch) {
        Plan plan = appendOf(branch, contents.write(base, List.of(contents.newRow())));
        originals.addAll(plan.addedPaths());
        if (world.losesAnUpload()) {
            plan.addedPaths().forEach(lake::lose);
        }
        return plan;
    }

    Plan appendOf(String branch, ContentFile<?> file) {
        Plan plan = plan(APPEND, branch);
        plan.added = List.of(file);
        plan.inserts = contents.rowsIn(file.location());
        return plan;
    }

    /** An append of a file that others may add too, so that its job never deletes it. */
    Plan appendShared(String branch, ContentFile<?> file) {
        Plan plan = appendOf(branch, file);
        plan.ownsFiles = false;
        return plan;
    }

    /** The same change with the very same files. */
    Plan repeat(Plan original, String branch) {
        Plan plan = plan(original.operation, branch);
        plan.added = original.added;
        plan.inserts = original.inserts;
        plan.deletes = original.deletes;
        plan.ownsFiles = false;
        return plan;
    }

    /**
     * A file that the branch has. A job that finds it gone when it tries again gives up, as its rows may have moved. It takes no
     * rewritten file, since after a rollback no catalog could know that the branch has those rows. Nor does it take one whose
     * rewrite the file guard has forgotten, since the branch may move to that rewrite before the append arrives.
     */
    Plan appendAgain(Version base, String branch) {
        long forgottenUpTo = scheduler.millis() - Ledger.KEY_LIFETIME.toMillis();
        List<String> files = lake.livePaths(base.head(branch)).stream()
                .filter(originals::contains)
                .filter(file -> copiedAtMillis.getOrDefault(file, Long.MAX_VALUE) > forgottenUpTo)
                .toList();
        if (files.isEmpty()) {
            return append(base, branch);
        }
        String file = scheduler.pick(files);
        Plan plan = appendShared(branch, contents.describe(file));
        plan.isValidOn = table -> lake.livePaths(table.head(branch)).contains(file);
        return plan;
    }

    /** Has a plan's request first roll its branch back, or replace the table. */
    Plan restart(Plan plan, Version base) {
        if (base.hasBranch(plan.branch)) {
            boolean replaces = plan.branch.equals("main") && scheduler.chance(0.3);
            plan.restarts = true;
            plan.start = replaces ? null : scheduler.pick(base.metadata().snapshots());
            plan.isValidOn = table -> table.hasBranch(plan.branch)
                    && (replaces || table.metadata().snapshot(plan.start.snapshotId()) != null);
        }
        return plan;
    }

    /** Takes in a file of another table, as Spark's {@code add_files} does. No row is taken in twice. */
    Plan adopt(Version base, String branch, Version owner) {
        List<ContentFile<?>> files = someDataFiles(owner, "main", 1);
        if (files.isEmpty() || owner.uuid().equals(base.uuid())) {
            return append(base, branch);
        }
        List<Row> rows = contents.rowsIn(files.getFirst().location());
        if (!Collections.disjoint(adopted, rows)) {
            return append(base, branch);
        }
        adopted.addAll(rows);
        return appendShared(branch, contents.describe(files.getFirst().location()));
    }

    /** Like Spark's, it mostly dates its output at its base, so that equality deletes which land meanwhile apply to it. */
    Plan compact(Version base, String branch) {
        return rewrite(base, branch, REPLACE, scheduler.pick(List.of(3, 100)), scheduler.chance(0.7));
    }

    /** A copy-on-write update that leaves the rows as they are. */
    Plan overwrite(Version base, String branch) {
        return rewrite(base, branch, OVERWRITE, 1, false);
    }

    Plan deleteFile(Version base, String branch) {
        List<ContentFile<?>> files = someDataFiles(base, branch, 1);
        if (files.isEmpty()) {
            return append(base, branch);
        }
        Plan plan = plan(DELETE, branch);
        plan.removed = List.of(files.getFirst().location());
        List<Row> rows = rowsOf(base, branch, plan.removed, Long.MAX_VALUE);
        plan.deletes = rows::contains;
        plan.isValidOn = stillHas(branch, plan.removed, Long.MAX_VALUE, rows);
        return plan;
    }

    /** A merge-on-read delete of one row by its position. */
    Plan deleteRow(Version base, String branch) {
        List<String> file = someDataFiles(base, branch, 1).stream()
                .map(ContentFile::location)
                .toList();
        List<Row> rows = rowsOf(base, branch, file, Long.MAX_VALUE);
        if (rows.isEmpty()) {
            return append(base, branch);
        }
        Row row = scheduler.pick(rows);
        Plan plan = plan(DELETE, branch);
        plan.added = List.of(contents.writePositionDelete(base, file.getFirst(), row, scheduler.chance(0.5)));
        plan.deletes = row::equals;
        plan.isValidOn = stillHas(branch, file, Long.MAX_VALUE, rows);
        return plan;
    }

    /** An equality delete, alone or with a new row, as Flink writes it. It reads nothing, so it is valid on any base. */
    Plan upsert(Version base, String branch) {
        List<Row> rows = contents.scan(base.head(branch));
        if (rows.isEmpty()) {
            return append(base, branch);
        }
        int key = scheduler.pick(rows).key();
        boolean replaces = scheduler.chance(0.5);
        Plan plan = plan(replaces ? OVERWRITE : DELETE, branch);
        plan.deletes = row -> row.key() == key;
        plan.added = List.of(contents.writeEqualityDelete(base, key));
        if (replaces) {
            plan.inserts = List.of(new Row(key, contents.newRow().serial()));
            plan.added = List.of(contents.write(base, plan.inserts), plan.added.getFirst());
        }
        return plan;
    }

    /**
     * Cherry-picks an append, mostly a run's. The catalog must stop a run that the branch has, and a file that it has.
     * Only the job can stop other rows that the branch has in another file.
     */
    Plan pickAny(Version base, String branch) {
        List<Snapshot> appends = base.metadata().snapshots().stream()
                .filter(snapshot -> world.history.planOf(snapshot).isAppend())
                .toList();
        if (appends.isEmpty()) {
            return append(base, branch);
        }
        List<Snapshot> elsewhere = mostly(appends, it -> !world.history.descends(base.head(branch), it.snapshotId()));
        return pick(scheduler.pick(mostly(elsewhere, it -> world.history.planOf(it).step != null)), branch);
    }

    Plan pick(Snapshot source, String branch) {
        Plan original = world.history.planOf(source);
        Plan plan = repeat(original, branch);
        plan.source = source;
        plan.step = original.step;
        plan.summary.put(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP, "" + source.snapshotId());
        plan.isValidOn = table -> plan.step != null
                || lake.livePaths(table.head(branch)).containsAll(plan.addedPaths())
                || Collections.disjoint(contents.scan(table.head(branch)), plan.inserts);
        return plan;
    }

    private <T> List<T> mostly(List<T> all, Predicate<T> preferred) {
        List<T> some = all.stream().filter(preferred).toList();
        return some.isEmpty() || scheduler.chance(0.25) ? all : some;
    }

    Plan rewrite(Version base, String branch, String operation, int most, boolean datedAtBase) {
        List<String> removed = someDataFiles(base, branch, most).stream()
                .map(ContentFile::location)
                .toList();
        if (removed.isEmpty()) {
            return append(base, branch);
        }
        removed.forEach(file -> copiedAtMillis.putIfAbsent(file, scheduler.millis()));
        Snapshot start = base.head(branch);
        long lastDelete = datedAtBase ? start.sequenceNumber() : Long.MAX_VALUE;
        List<Row> rows = rowsOf(base, branch, removed, lastDelete);
        Plan plan = plan(operation, branch);
        plan.removed = removed;
        plan.added = rows.isEmpty() ? List.of() : List.<ContentFile<?>>of(contents.write(base, rows));
        plan.dataSequence = datedAtBase ? lastDelete : null;
        plan.isValidOn = stillHas(branch, removed, lastDelete, rows)
                .and(table -> SnapshotUtil.isAncestorOf(
                        table.head(branch).snapshotId(), start.snapshotId(), table.metadata()::snapshot));
        return plan;
    }

    private Predicate<Version> stillHas(String branch, List<String> files, long lastDelete, List<Row> rows) {
        return table -> lake.livePaths(table.head(branch)).containsAll(files)
                && Set.copyOf(rowsOf(table, branch, files, lastDelete)).equals(Set.copyOf(rows));
    }

    /** The live rows of some data files, leaving out of account the equality deletes after a sequence number. */
    private List<Row> rowsOf(Version table, String branch, List<String> dataFiles, long lastDelete) {
        return contents.scan(lake.liveFiles(table.head(branch)).stream()
                .filter(file -> switch (file.content()) {
                    case DATA -> dataFiles.contains(file.location());
                    case EQUALITY_DELETES -> file.dataSequenceNumber() <= lastDelete;
                    default -> true;
                })
                .toList());
    }

    private List<ContentFile<?>> someDataFiles(Version table, String branch, int most) {
        List<ContentFile<?>> files = new ArrayList<>(lake.liveFiles(table.head(branch)));
        files.removeIf(file -> file.content() != FileContent.DATA);
        Collections.shuffle(files, scheduler.random);
        return files.stream().limit(most).toList();
    }

    private Plan plan(String operation, String branch) {
        return new Plan(scheduler.random.nextLong(1, Long.MAX_VALUE), operation, branch);
    }
}
