package io.waybill.tables.state;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import org.jspecify.annotations.Nullable;

/**
 * Iceberg counts a snapshot's age from its commit, so an old one that main kept would expire as soon as main let go of it. If a
 * writer does that to a protected table, the snapshot stays long enough for an admin to notice.
 */
public final class Reprieves {
    private Reprieves() {}

    public static void grant(Draft draft, long snapshotId) {
        draft.lineage()
                .rows()
                .put(
                        key(draft.tableId(), snapshotId),
                        new Packer().fixed(draft.timeMillis()).pack());
    }

    /** When a snapshot last got one, or null. */
    public static @Nullable Long grantedAt(Lineage table, long snapshotId) {
        byte[] row = table.rows().get(key(table.tableId(), snapshotId));
        return row == null ? null : new Unpacker(row).fixed();
    }

    static byte[] key(long tableId, long snapshotId) {
        return RowKind.REPRIEVE.of(tableId).fixed(snapshotId).pack();
    }
}
