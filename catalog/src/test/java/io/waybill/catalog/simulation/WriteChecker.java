package io.waybill.catalog.simulation;

import static io.waybill.catalog.simulation.Promise.AT_MOST_ONCE;
import static io.waybill.catalog.simulation.Promise.LINEAR_HISTORY;
import static io.waybill.catalog.simulation.Promise.NO_MISSING_FILE;
import static io.waybill.catalog.simulation.Promise.RIGHT_ROWS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.catalog.simulation.Intent.Assertion;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;

/** Checks a snapshot as it lands: it has the right parent, and that parent's files and rows with its plan's changes. */
record WriteChecker(World world) {
    /** Checks what a write asserted of its branch, and returns the snapshot that must be its parent, or null. */
    Snapshot parentFor(Intent.Write write, Version table, Snapshot snapshot) {
        String branch = write.plan().branch;
        Long headId = table.headId(branch);
        Long baseId = write.base().headId(branch);
        // A branch that is gone starts again from main, so main may stand in for its head.
        boolean atBase =
                Objects.equals(baseId, headId) || (baseId != null && baseId.equals(Version.idOf(table.head(branch))));
        if (!atBase && write.assertion() != Assertion.NOTHING) {
            world.coverage.add("rebased " + snapshot.operation());
            LINEAR_HISTORY.check(
                    write.assertion() == Assertion.BASE_IS_ANCESTOR
                            && world.history.descends(table.head(branch), baseId),
                    "%s asserted %s of %s, and landed on %s",
                    snapshot,
                    write.assertion(),
                    baseId,
                    headId);
        }
        if (write.plan().restarts) {
            // Or a rerun would discard every commit since its first run.
            AT_MOST_ONCE.check(
                    write.plan().step == null
                            || world.history
                                    .snapshotsOf(
                                            table.head(branch),
                                            write.plan().step.run())
                                    .isEmpty(),
                    "%s moved its branch back past itself, and landed again",
                    write.plan().step);
            world.coverage.add(write.plan().start == null ? "replaced" : "rolled back and wrote");
            return write.plan().start;
        }
        // Without a branch to be on, it may stay on the snapshot that its client built it on.
        Snapshot builtOn = write.base().head(branch);
        boolean stays = headId == null
                && baseId == null
                && !"main".equals(branch)
                && Objects.equals(snapshot.parentId(), Version.idOf(builtOn));
        return stays ? builtOn : table.head(branch);
    }

    /** @param table as the snapshot's commit left it */
    void check(Plan plan, Snapshot parent, Snapshot snapshot, Version table) {
        LINEAR_HISTORY.check(
                Objects.equals(snapshot.parentId(), Version.idOf(parent)),
                "%s is not on %s",
                snapshot,
                Version.idOf(parent));
        AT_MOST_ONCE.check(
                plan.step == null || !world.history.has(parent, plan.step),
                "%s landed as %s on a branch that had it",
                plan.step,
                snapshot.snapshotId());
        checkDataFiles(plan, parent, snapshot);
        checkRows(plan, parent, snapshot);
        Optional<String> missing = world.lake.missingFrom(table, List.of(snapshot));
        NO_MISSING_FILE.check(missing.isEmpty(), "%s landed without %s", snapshot.snapshotId(), missing);
        world.history.add(snapshot, parent, plan);
        if (plan.source != null) {
            world.coverage.add(plan.step == null ? "picked" : "picked a run");
        }
        if (plan.branch == null) {
            world.coverage.add("staged");
        }
        plan.added.forEach(file -> world.coverage.add("added " + file.content()));
    }

    /** Delete files are judged by the rows alone, since one that no longer applies may stay or go. */
    private void checkDataFiles(Plan plan, Snapshot parent, Snapshot snapshot) {
        Multiset<String> expected = dataFiles(world.lake.liveFiles(parent));
        plan.removed.forEach(file -> LINEAR_HISTORY.check(expected.remove(file), "%s was removed twice", file));
        expected.addAll(dataFiles(plan.added));
        Multiset<String> actual = dataFiles(world.lake.liveFiles(snapshot));
        LINEAR_HISTORY.check(expected.equals(actual), "%s holds %s, not %s", snapshot, actual, expected);
    }

    private void checkRows(Plan plan, Snapshot parent, Snapshot snapshot) {
        Multiset<Row> expected = HashMultiset.create(world.contents.scan(parent));
        expected.removeIf(plan.deletes);
        expected.addAll(plan.inserts);
        Multiset<Row> actual = HashMultiset.create(world.contents.scan(snapshot));
        AT_MOST_ONCE.check(
                actual.elementSet().size() == actual.size(), "%s holds a row twice: %s", snapshot.snapshotId(), actual);
        RIGHT_ROWS.check(
                expected.equals(actual), "%s has the rows %s, not %s", snapshot.snapshotId(), actual, expected);
    }

    private static Multiset<String> dataFiles(List<ContentFile<?>> files) {
        return HashMultiset.create(files.stream()
                .filter(DataFile.class::isInstance)
                .map(ContentFile::location)
                .toList());
    }
}
