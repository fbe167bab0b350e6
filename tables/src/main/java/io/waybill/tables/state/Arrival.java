package io.waybill.tables.state;

import static java.util.Objects.requireNonNullElse;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Receipt;
import java.util.List;
import java.util.OptionalLong;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;

/**
 * When a table was registered. Its folder may then have had later files than the one that it came with. Those were given up
 * if the table is the real one, and are the original's if it is a stale copy.
 */
public final class Arrival {
    private Arrival() {}

    /** @param wasHandedOver whether a cut-over has shown that the file was its source's current one */
    public static void note(Draft draft, TableMetadata file, boolean wasHandedOver) {
        Packer row = new Packer()
                .fixed(Math.max(draft.timeMillis(), file.lastUpdatedMillis()))
                .fixed(requireNonNullElse(draft.headOf(SnapshotRef.MAIN_BRANCH), Receipt.NO_SNAPSHOT))
                .flag(wasHandedOver);
        draft.lineage().rows().put(key(draft.tableId()), row.pack());
    }

    /** The time up to which a table has taken the place of other versions. One that has only been read or compacted has taken none. */
    public static OptionalLong supersedesUntil(Rows rows, long tableId) {
        byte[] row = rows.get(key(tableId));
        if (row == null) {
            return OptionalLong.empty();
        }
        Unpacker in = new Unpacker(row);
        long atMillis = in.fixed();
        boolean hasNewRows = hasOtherRowsThan(in.fixed(), new Lineage(tableId, new Overlay(rows, List.of())));
        return hasNewRows || in.flag() ? OptionalLong.of(atMillis) : OptionalLong.empty();
    }

    private static boolean hasOtherRowsThan(long firstId, Lineage table) {
        Long id = table.headOf(SnapshotRef.MAIN_BRANCH);
        while (id != null && id != firstId) {
            SnapshotInfo snapshot = table.brief(id);
            if (snapshot == null || !snapshot.is(DataOperations.REPLACE)) {
                return true;
            }
            id = snapshot.parentId();
        }
        return false;
    }

    private static byte[] key(long tableId) {
        return RowKind.ARRIVAL.of(tableId).pack();
    }
}
