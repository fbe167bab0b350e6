package io.waybill.tables.state;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import org.apache.iceberg.SnapshotSummary;

/** A cherry-pick brings in the changes of a snapshot that is not in its {@link Ancestry}. This remembers which, after both have expired. */
public final class CherryPicks {
    private CherryPicks() {}

    /** For the snapshot that a draft has just added. A source that the table does not know counts as older than any. */
    public static void note(Draft draft, SnapshotInfo snapshot) {
        Long sourceId = snapshot.count(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP);
        if (sourceId != null) {
            long source = draft.lineage().ancestry().placeOf(sourceId).serial();
            draft.lineage()
                    .rows()
                    .put(
                            key(draft.tableId(), draft.lastSerial()),
                            new Packer().number(source).pack());
        }
    }

    /** Whether a snapshot after the one with this serial was picked from one up to it. */
    public static boolean anySpans(Rows rows, long tableId, long serial) {
        boolean[] found = {false};
        rows.scan(key(tableId, serial + 1), RowKind.CHERRY_PICK.of(tableId).packEnd(), (_, row) -> {
            found[0] = new Unpacker(row).number() <= serial;
            return !found[0];
        });
        return found[0];
    }

    private static byte[] key(long tableId, long serial) {
        return RowKind.CHERRY_PICK.of(tableId).fixed(serial).pack();
    }
}
