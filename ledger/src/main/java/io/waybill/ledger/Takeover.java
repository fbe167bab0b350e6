package io.waybill.ledger;

import java.util.Arrays;
import java.util.List;

/**
 * An operator's word that a restored cluster is there to stay, and so may delete files. Until then the operator may yet go
 * back to the old cluster, whose tables name files that this one has no more use for.
 */
public final class Takeover {
    private static final byte[] KEY = KeyTag.TAKEOVER.key().pack();

    private Takeover() {}

    public static Command of(Ledger ledger) {
        return new Command(null, List.of(), List.of(new Edit.Put(KEY, restoreOf(ledger.restoredAtMillis()))));
    }

    /** Whether the ledger was restored, and the operator has yet to give the word for that restore. */
    public static boolean isAwaited(Ledger ledger) {
        return ledger.restoredAtMillis() != 0 && !isRecorded(ledger);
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
