package io.waybill.ledger;

/** One change that a command makes. Later edits of a command win over earlier ones. */
public sealed interface Edit {
    record Put(byte[] key, byte[] value) implements Edit {}

    record Delete(byte[] key) implements Edit {}

    /** Deletes the rows in {@code [from, to)}. */
    record DeleteRange(byte[] from, byte[] to) implements Edit {}

    /** A value that the ledger forgets by itself after 24 hours. Notes have a key space of their own. */
    record Note(byte[] key, byte[] value) implements Edit {}

    /** Adds a value to the end of the {@link Feed}. */
    record Append(byte[] value) implements Edit {}
}
