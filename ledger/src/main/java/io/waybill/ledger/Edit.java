package io.waybill.ledger;

import com.google.common.primitives.Longs;
import org.jspecify.annotations.Nullable;

/** One change that a command makes. Later edits of a command win over earlier ones. */
public sealed interface Edit {
    record Put(byte[] key, byte[] value) implements Edit {}

    record Delete(byte[] key) implements Edit {}

    /** Deletes the rows in {@code [from, to)}. */
    record DeleteRange(byte[] from, byte[] to) implements Edit {}

    /** Adds to the number in a row. Commands that count need not read the count, and so do not make each other stale. */
    record Add(byte[] key, long amount) implements Edit {
        /** A row holds it in eight bytes, and any other counts as 0. */
        public static long numberIn(byte @Nullable [] row) {
            return row == null || row.length != Long.BYTES ? 0 : Longs.fromByteArray(row);
        }

        public byte[] appliedTo(byte @Nullable [] row) {
            return Longs.toByteArray(numberIn(row) + amount);
        }
    }

    /** A value that the ledger forgets by itself after 24 hours. Notes have a key space of their own. */
    record Note(byte[] key, byte[] value) implements Edit {}

    /** Adds a value to the end of the {@link Feed}. */
    record Append(byte[] value) implements Edit {}
}
