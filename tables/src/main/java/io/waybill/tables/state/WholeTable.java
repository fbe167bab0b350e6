package io.waybill.tables.state;

import io.waybill.ledger.ForwardingRows;
import io.waybill.ledger.Rows;
import io.waybill.tables.memory.Reservation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All rows of a small table, in front of the rest of the ledger. They are neighbours in the store, so one scan reads them at one
 * log position, for little more than any one of them would cost.
 */
public final class WholeTable extends ForwardingRows {
    private static final int MAX_BYTES = 48 << 10;

    private final long id;
    private final byte[] start;
    private final List<byte[]> keys = new ArrayList<>(32);
    private final List<byte[]> values = new ArrayList<>(32);
    private long bytes;
    private boolean isWanted = true;

    private WholeTable(Rows ledger, long id) {
        super(ledger);
        this.id = id;
        this.start = RowKind.table(id).pack();
    }

    /** Null if the table is not small, is not there, or has a head that is not wanted. The head comes before the history. */
    public static @Nullable WholeTable read(Rows ledger, long id, Predicate<Head> wanted) {
        WholeTable table = new WholeTable(ledger, id);
        byte[] head = Head.key(id);
        ledger.scan(table.start, RowKind.table(id).packEnd(), (key, value) -> {
            table.keys.add(key);
            table.values.add(value);
            table.bytes += key.length + value.length;
            table.isWanted =
                    table.bytes <= MAX_BYTES && (!Arrays.equals(key, head) || wanted.test(Head.parse(value, id)));
            return table.isWanted;
        });
        Reservation.take(2 * table.bytes);
        return table.isWanted && table.indexOf(head) >= 0 ? table : null;
    }

    /** Its version, for one reply. Nothing is parsed before it is needed, or compressed to last. */
    public TableState toShow() {
        return TableState.toShow(this, id);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        if (!isOwn(key)) {
            return real.get(key);
        }
        int index = indexOf(key);
        return index < 0 ? null : values.get(index);
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        if (!isOwn(from) || !isOwn(to)) {
            real.scan(from, to, visitor);
            return;
        }
        int found = indexOf(from);
        int next = found < 0 ? -found - 1 : found;
        while (next < keys.size()
                && Arrays.compareUnsigned(keys.get(next), to) < 0
                && visitor.test(keys.get(next), values.get(next))) {
            next++;
        }
    }

    /** These rows do not follow the ledger's, so nothing that is read from them may be remembered under its stamps. */
    @Override
    public long stamp(int family) {
        return NO_STAMP;
    }

    private boolean isOwn(byte[] key) {
        return key.length >= start.length && Arrays.equals(key, 0, start.length, start, 0, start.length);
    }

    private int indexOf(byte[] key) {
        return Collections.binarySearch(keys, key, Arrays::compareUnsigned);
    }
}
