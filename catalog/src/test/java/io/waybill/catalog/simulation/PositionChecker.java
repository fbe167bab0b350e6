package io.waybill.catalog.simulation;

import static io.waybill.catalog.simulation.Promise.AT_MOST_ONCE;
import static io.waybill.catalog.simulation.Promise.LINEAR_HISTORY;
import static io.waybill.catalog.simulation.Promise.SAVED;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.waybill.catalog.simulation.Version.Essence;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * Checks, for the {@link LogChecker}, the only snapshots that the catalog may add unasked. In a table that has come back,
 * an empty append may copy a sink's position to a branch's head, if the way back to the sinks' last commits lacks files.
 */
record PositionChecker(World world, Truth truth, WriteChecker writes) {
    private static final String JOB = "flink.job-id";

    /** Returns what the table must be after these snapshots, which are oldest first. */
    Essence check(Version old, List<Snapshot> added, Version table) {
        SAVED.check(!truth.isChecked(table), "nobody asked for %s, and its table has not just come back", added);
        long sequence = old.metadata().lastSequenceNumber();
        for (Snapshot snapshot : added) {
            LINEAR_HISTORY.check(snapshot.sequenceNumber() > sequence, "%s reuses a number", snapshot);
            sequence = snapshot.sequenceNumber();
        }
        Essence expected = old.essence();
        List<Snapshot> left = new ArrayList<>(added);
        for (String branch : old.essence().refs().keySet()) {
            List<Snapshot> copies =
                    added.stream().filter(ancestry(table, branch)::contains).toList();
            if (old.hasBranch(branch) && !copies.isEmpty()) {
                copies.forEach(copy -> SAVED.check(left.remove(copy), "%s is on two branches", copy));
                checkBranch(old, branch, copies, table);
                SnapshotRef ref = old.metadata().ref(branch);
                long headId = copies.getLast().snapshotId();
                expected = expected.withRef(
                        branch, SnapshotRef.builderFrom(ref, headId).build());
            }
        }
        SAVED.check(left.isEmpty(), "nobody asked for %s", left);
        return expected;
    }

    private void checkBranch(Version old, String branch, List<Snapshot> copies, Version table) {
        List<Snapshot> chain = ancestry(old, branch);
        int previous = originalOf(copies.getFirst(), chain) + 1;
        SAVED.check(world.lake.missingFrom(old, chain.subList(0, previous)).isPresent(), "no sink needed %s", copies);
        Snapshot parent = chain.getFirst();
        for (Snapshot copy : copies) {
            int original = originalOf(copy, chain);
            AT_MOST_ONCE.check(original < previous, "%s is out of its sinks' order", copy);
            SAVED.check(
                    DataOperations.APPEND.equals(copy.operation())
                            && !copy.summary().containsKey(Attempt.NUMBER),
                    "%s is no append of the catalog's",
                    copy);
            writes.check(new Plan(copy.snapshotId(), DataOperations.APPEND, branch), parent, copy, table);
            world.coverage.add("sink's position copied");
            parent = copy;
            previous = original;
        }
    }

    /** Checks that a copy has the position of its sink's last commit in a chain, and returns that commit's index. */
    private static int originalOf(Snapshot copy, List<Snapshot> chain) {
        String job = copy.summary().get(JOB);
        int index = Lists.transform(chain, it -> it.summary().get(JOB)).indexOf(job);
        SAVED.check(job != null && index >= 0, "nobody asked for %s, which names no sink of its branch", copy);
        Snapshot original = chain.get(index);
        AT_MOST_ONCE.check(position(copy).equals(position(original)), "%s lacks the position of %s", copy, original);
        return index;
    }

    private static Map<String, String> position(Snapshot snapshot) {
        return Maps.filterKeys(snapshot.summary(), key -> key.startsWith("flink."));
    }

    /** Newest first, as far back as a sink can walk. */
    private static List<Snapshot> ancestry(Version table, String branch) {
        return table.hasBranch(branch)
                ? Lists.newArrayList(SnapshotUtil.ancestorsOf(table.headId(branch), table.metadata()::snapshot))
                : List.of();
    }
}
