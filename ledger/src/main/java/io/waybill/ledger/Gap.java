package io.waybill.ledger;

import java.util.UUID;

/**
 * How far the part of the warehouse's history reaches that this ledger lacks. A restore leaves such a gap up to its log's
 * first entry. It reaches further if another cluster runs after that, as the old one does beside a drill, or a successor
 * does until its takeover is undone. This row says how far, and is all zeros until then.
 *
 * @param endMillis by when the other clusters had stopped
 * @param filesMillis when this ledger last learnt that they may have deleted its files
 * @param keysMillis the time of minting before which they may have decided a key
 */
public record Gap(long endMillis, long filesMillis, long keysMillis) {
    private static final Gap NONE = new Gap(0, 0, 0);
    private static final byte[] KEY = prefix().pack();

    private static final Derivation<String, Gap> STORED = new Derivation<>("gap", (rows, _) -> read(rows));

    public static Gap in(Rows rows) {
        return rows.derive(STORED, "");
    }

    private static Gap read(Rows rows) {
        byte[] row = rows.get(KEY);
        if (row == null) {
            return NONE;
        }
        Unpacker in = new Unpacker(row);
        return new Gap(in.number(), in.number(), in.number());
    }

    /** Until when other clusters may have committed what a ledger lacks, or 0 if it lacks nothing. */
    public static long endOf(Ledger ledger) {
        return Math.max(ledger.restoredAtMillis(), in(ledger.rows()).endMillis);
    }

    /** The time before which no search for a table's files counts any more, or 0 if none is needed. */
    public static long doubtOf(Ledger ledger) {
        return Math.max(ledger.restoredAtMillis(), in(ledger.rows()).filesMillis);
    }

    /** The start of the keys of all rows about other clusters. */
    public static Packer prefix() {
        return KeyTag.GAP.key();
    }

    /** Each call gives new times, since they also tell one gap from the next. */
    public Gap endingAt(long millis) {
        return reaching(millis).doubtingFilesAt(millis);
    }

    public Gap reaching(long millis) {
        return new Gap(Math.max(endMillis + 1, millis), filesMillis, keysMillis);
    }

    public Gap doubtingFilesAt(long millis) {
        return new Gap(endMillis, Math.max(filesMillis + 1, millis), keysMillis);
    }

    public Gap losingKeysUntil(long millis) {
        return new Gap(endMillis, filesMillis, Math.max(keysMillis, millis));
    }

    public boolean covers(UUID key) {
        return key.getMostSignificantBits() >>> 16 < keysMillis;
    }

    public Edit.Put put() {
        return new Edit.Put(
                KEY,
                new Packer()
                        .number(endMillis)
                        .number(filesMillis)
                        .number(keysMillis)
                        .pack());
    }

    public Condition isUnchanged() {
        return equals(NONE) ? new Condition.Absent(KEY) : new Condition.StartsWith(KEY, put().value());
    }
}
