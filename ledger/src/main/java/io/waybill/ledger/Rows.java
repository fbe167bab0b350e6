package io.waybill.ledger;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Read access to rows, which are ordered by their keys as unsigned bytes, and to notes. */
public interface Rows {
    /** The {@link #stamp} of a family that may be changing, or of rows that keep no stamps. */
    long NO_STAMP = Long.MAX_VALUE;

    /**
     * While this returns the same number, other than {@link #NO_STAMP}, no row of a {@link Family} has changed, and it has got no
     * note. Ask before reading. Rows at one log position have no stamps.
     */
    default long stamp(int family) {
        return NO_STAMP;
    }

    /** Runs a derivation, or returns an earlier result if nothing that it read has changed since. */
    default <K, V> V derive(Derivation<K, V> derivation, K key) {
        return derivation.reader().apply(this, key);
    }

    byte @Nullable [] get(byte[] key);

    /** Visits the rows in {@code [from, to)} in order, for as long as the visitor returns true. */
    void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor);

    /** The newest {@link Edit.Note} under a key, or null if there is none from the last 24 hours. */
    byte @Nullable [] note(byte[] key);

    /** The same, for a caller that has no use for a note above some age. It need not search the whole day. */
    default byte @Nullable [] recentNote(byte[] key, long maxAgeMillis) {
        return note(key);
    }
}
