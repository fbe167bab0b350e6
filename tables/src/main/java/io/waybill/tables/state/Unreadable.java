package io.waybill.tables.state;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;

/**
 * The row of the {@link Footprint} index which says that a table has a list or manifest that the catalog cannot read, and so may
 * name any file.
 *
 * @param isRefused whether storage has refused every such file, so that waiting may help
 * @param snapshotsRemoved how many the table had lost before the survey that met the file, or -1 if that is not known
 * @param expiredByMillis when a survey first found all of its remaining snapshots readable, or 0
 * @param file one such file, quoted for a message, or nothing if no survey has met one
 */
public record Unreadable(long tableId, boolean isRefused, long snapshotsRemoved, long expiredByMillis, String file) {
    public Unreadable(long tableId) {
        this(tableId, false, -1, 0, "");
    }

    /** Earlier releases write and read only the id. */
    public static Unreadable read(byte[] row) {
        Unpacker in = new Unpacker(row);
        long tableId = in.number();
        return in.hasMore()
                ? new Unreadable(tableId, in.flag(), in.fixed(), in.fixed(), in.text())
                : new Unreadable(tableId);
    }

    /** Whether neither time nor a change in storage will end it. */
    public boolean isLasting() {
        return !isRefused && expiredByMillis == 0;
    }

    public Unreadable expiredBy(long millis) {
        return new Unreadable(tableId, isRefused, snapshotsRemoved, millis, file);
    }

    public byte[] row() {
        return new Packer()
                .number(tableId)
                .flag(isRefused)
                .fixed(snapshotsRemoved)
                .fixed(expiredByMillis)
                .text(file)
                .pack();
    }
}
