package io.waybill.tables.state;

import static io.waybill.tables.Invariant.check;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.SnapshotRef;

/**
 * What every version of a table keeps true, whichever request or chore built it. {@link Draft#finish} checks it before
 * the version can be queued or proposed. It reads no rows, since another node may be changing those under a draft that
 * is about to lose, and its cost follows the change and not the table.
 */
final class VersionInvariants {
    private VersionInvariants() {}

    /** A number that fell would be given out twice, and deletes and row lineage go by those numbers. */
    static void checkCounters(Head before, Head after) {
        check(after.version() > before.version(), "Version %d must follow %d", after.version(), before.version());
        checkKept("sequence number", before.lastSequenceNumber(), after.lastSequenceNumber());
        checkKept("next row id", before.nextRowId(), after.nextRowId());
        checkKept("count of snapshots", before.snapshotsAdded(), after.snapshotsAdded());
        checkKept("snapshot log's time", before.loggedAtMillis(), after.loggedAtMillis());
    }

    /** A ref whose snapshot has expired makes the table unreadable, and lets its files be deleted. */
    static void checkRefs(Map<String, SnapshotRef> refs, Set<Long> expired) {
        SnapshotRef main = refs.get(SnapshotRef.MAIN_BRANCH);
        check(main == null || main.isBranch(), "The ref main must be a branch");
        Collection<SnapshotRef> atRisk = expired.isEmpty() ? Set.of() : refs.values();
        for (SnapshotRef ref : atRisk) {
            check(!expired.contains(ref.snapshotId()), "Snapshot %d must not expire under a ref", ref.snapshotId());
        }
    }

    private static void checkKept(String counter, long before, long after) {
        check(after >= before, "The %s must not fall from %d to %d", counter, before, after);
    }
}
