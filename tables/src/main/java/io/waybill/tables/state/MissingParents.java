package io.waybill.tables.state;

import static java.util.Objects.requireNonNullElse;

import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The ids that a table's snapshots may name as their parents, after {@link Lineage} has forgotten them. A new snapshot
 * with such an id would become its own ancestor.
 */
final class MissingParents {
    /** The row goes when the one child expires. */
    private static final byte[] ONE_CHILD = {1};

    private static final byte[] FOR_GOOD = {0};

    private MissingParents() {}

    static void requireNone(Lineage table, long snapshotId) {
        if (table.rows().get(key(table, snapshotId)) != null) {
            throw Refusal.cannotTell(
                    "The table has had a snapshot " + snapshotId + ", which others may still name as their parent");
        }
    }

    /** Bars a parent's id for good, since it may have several children and one child's expiry cannot free it. */
    static void keep(Lineage table, long parentId) {
        table.rows().put(key(table, parentId), FOR_GOOD);
    }

    /** @param gone oldest first, while the list of snapshots still has them */
    static void expire(Lineage table, List<Lineage.Landed> gone) {
        Set<Long> parents = new HashSet<>();
        for (int i = 0; i < gone.size(); i++) {
            Lineage.Landed at = gone.get(i);
            if (at.serial() == at.runStart()) {
                parents.add(at.runParentId());
            } else if (i > 0 && gone.get(i - 1).serial() == at.serial() - 1) {
                parents.add(gone.get(i - 1).receipt().snapshotId());
            } else {
                SnapshotInfo snapshot = table.snapshot(at.receipt().snapshotId());
                if (snapshot == null) {
                    throw new Superseded(); // Another node has expired it since this commit found it.
                }
                parents.add(requireNonNullElse(snapshot.parentId(), Receipt.NO_SNAPSHOT));
            }
        }
        for (Lineage.Landed at : gone) {
            long id = at.receipt().snapshotId();
            if (!parents.remove(id) && table.rows().get(key(table, id)) == null) {
                table.rows().put(key(table, id), ONE_CHILD);
            }
        }
        parents.stream()
                .map(id -> key(table, id))
                .filter(key -> Arrays.equals(table.rows().get(key), ONE_CHILD))
                .forEach(table.rows()::delete);
    }

    private static byte[] key(Lineage table, long snapshotId) {
        return RowKind.MISSING_PARENT.of(table.tableId()).fixed(snapshotId).pack();
    }
}
