package io.waybill.tables.state;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import java.util.OptionalLong;
import org.apache.iceberg.TableMetadata;

/**
 * When a table was registered. Its folder may then have had later files than the one that it came with. Those were given up
 * if the table is the real one, and are the original's if it is a stale copy.
 */
public final class Arrival {
    private Arrival() {}

    /** @param wasHandedOver whether a cut-over has shown that the file was its source's current one */
    public static void note(Draft draft, Head first, TableMetadata file, boolean wasHandedOver) {
        Packer row = new Packer()
                .fixed(Math.max(draft.timeMillis(), file.lastUpdatedMillis()))
                .fixed(first.loggedAtMillis())
                .flag(wasHandedOver);
        draft.lineage().rows().put(key(draft.tableId()), row.pack());
    }

    /** The time up to which a table has taken the place of other versions. One that has only been read has taken none. */
    public static OptionalLong supersedesUntil(Rows rows, long tableId, Head head) {
        byte[] row = rows.get(key(tableId));
        if (row == null) {
            return OptionalLong.empty();
        }
        Unpacker in = new Unpacker(row);
        long atMillis = in.fixed();
        boolean mainHasMoved = head.loggedAtMillis() > in.fixed();
        return mainHasMoved || in.flag() ? OptionalLong.of(atMillis) : OptionalLong.empty();
    }

    private static byte[] key(long tableId) {
        return RowKind.ARRIVAL.of(tableId).pack();
    }
}
