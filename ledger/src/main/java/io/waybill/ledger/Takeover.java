package io.waybill.ledger;

import java.util.Arrays;
import java.util.List;

/**
 * An operator's word that a restored cluster has replaced the one it was saved from. Until then that one may still run,
 * with tables that name files which this one has no more use for.
 */
public final class Takeover {
    private static final byte[] KEY = KeyTag.TAKEOVER.key().pack();

    private Takeover() {}

    public static Command of(Ledger ledger) {
        return new Command(null, List.of(), List.of(new Edit.Put(KEY, restoreOf(ledger.restoredAtMillis()))));
    }

    public static boolean isRecorded(Ledger ledger) {
        return isRecorded(ledger.rows(), ledger.restoredAtMillis());
    }

    public static boolean isRecorded(Rows rows, long restoredAtMillis) {
        return Arrays.equals(rows.get(KEY), restoreOf(restoredAtMillis));
    }

    /** The word is for one restore. A backup carries it along, and it must not count for that backup's restore. */
    private static byte[] restoreOf(long restoredAtMillis) {
        return new Packer().number(restoredAtMillis).pack();
    }
}
