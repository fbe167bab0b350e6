package io.waybill.tables.state;

import com.google.common.primitives.Longs;
import io.waybill.ledger.Gap;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The row that says whether a table's files have been searched since it came back. It holds the {@link Gap#doubtOf doubt} after
 * which they were, so a restore or a takeover leaves every table unchecked without writing a row. An undrop or a register
 * writes a negative number. In a cluster that has had the warehouse to itself, a table without the row is checked.
 *
 * <p>Earlier releases wrote the bare time without having looked for data files, so only a time with a flag after it counts.
 */
public final class CheckRow {
    /** No other value begins with this. Conditions compare prefixes, so a stale read of one that did would hold. */
    private static final long ABOUT_HISTORY = Long.MIN_VALUE;

    private CheckRow() {}

    public static byte[] key(long tableId) {
        return prefix().number(tableId).pack();
    }

    public static boolean isChecked(Ledger ledger, long tableId) {
        return isChecked(ledger, ledger.rows().get(key(tableId)));
    }

    public static boolean isChecked(Ledger ledger, byte @Nullable [] row) {
        long doubt = Gap.doubtOf(ledger);
        return row == null ? doubt == 0 : Arrays.equals(row, checked(doubt));
    }

    /** @param doubt the last before the search began */
    public static byte[] checked(long doubt) {
        return new Packer().fixed(doubt).flag(true).pack();
    }

    /** Whether an earlier release has served the table since this doubt, having found its lists and manifests. */
    public static boolean wasServedUnsearched(byte @Nullable [] row, long doubt) {
        return Arrays.equals(row, Longs.toByteArray(doubt));
    }

    /** @param sinceMillis tells this return from an earlier one, whose search must not count */
    public static byte[] unchecked(long sinceMillis) {
        return Longs.toByteArray(-1 - sinceMillis);
    }

    /** An unchecked table whose refs are whole, and whose search has stopped at an older snapshot that lacks a file. */
    public static byte[] awaitingConsent(long doubt) {
        return new Packer().fixed(ABOUT_HISTORY).fixed(doubt).tag('?').pack();
    }

    /** An unchecked table whose search may expire such snapshots. */
    public static byte[] consented(long doubt) {
        return new Packer().fixed(ABOUT_HISTORY).fixed(doubt).tag('!').pack();
    }

    /** Whether a row is one of those two, after any doubt. */
    public static boolean isAboutHistory(byte @Nullable [] row) {
        return row != null && Longs.fromByteArray(row) == ABOUT_HISTORY;
    }

    private static Packer prefix() {
        return KeyTag.CHECKED.key();
    }
}
