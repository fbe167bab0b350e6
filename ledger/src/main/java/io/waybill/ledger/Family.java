package io.waybill.ledger;

import java.util.Arrays;

/**
 * Groups the keys of rows and notes that share a {@linkplain Rows#stamp stamp}. A family is all that is under one {@link KeyTag},
 * in all warehouses, or one kind of row of the tables in one stripe. Every commit changes a few kinds, and leaves the stamps of the others alone.
 */
public final class Family {
    /** For a range that no one family holds. */
    public static final int SEVERAL = -1;

    private static final int TAGS = 256;
    private static final int STRIPES = 1024;

    /** Kinds are letters, which differ in their last six bits. */
    private static final int KINDS = 64;

    public static final int COUNT = TAGS + STRIPES * KINDS;

    private Family() {}

    public static int of(byte[] key) {
        return of(key, 0);
    }

    /** For a key that begins at an offset. */
    public static int of(byte[] bytes, int start) {
        if (bytes.length > start + KeyTag.WAREHOUSE_PREFIX_BYTES && bytes[start] == KeyTag.IN_WAREHOUSE.value()) {
            return bytes[start + KeyTag.WAREHOUSE_PREFIX_BYTES] & 0xFF;
        }
        int end = endOfPrefix(bytes, start);
        if (end <= start + 1 || end > bytes.length) {
            return start < bytes.length ? bytes[start] & 0xFF : 0;
        }
        int id = 0;
        for (int i = start + 1; i < end - 1; i++) {
            id = 131 * id + bytes[i];
        }
        return TAGS + Math.floorMod(id, STRIPES) * KINDS + (bytes[end - 1] & (KINDS - 1));
    }

    /** That of every key in {@code [from, to)}, or {@link #SEVERAL}. */
    public static int of(byte[] from, byte[] to) {
        int end = endOfPrefix(from, 0);
        if (end > from.length || end > to.length || !Arrays.equals(from, 0, end - 1, to, 0, end - 1)) {
            return SEVERAL;
        }
        int step = (to[end - 1] & 0xFF) - (from[end - 1] & 0xFF);
        return step == 0 || (step == 1 && to.length == end) ? of(from) : SEVERAL;
    }

    /** The byte that tells a table's rows of one kind from its others, or -1 if the key is not a table's. */
    public static int kindOf(byte[] key) {
        int end = endOfPrefix(key, 0);
        return end > 1 && end <= key.length && key[0] == KeyTag.TABLE.value() ? key[end - 1] & 0xFF : -1;
    }

    /** Where the bytes end that decide a key's family. That is past the key's end if it is too short to have them all. */
    private static int endOfPrefix(byte[] bytes, int start) {
        if (start == bytes.length || bytes[start] != KeyTag.TABLE.value()) {
            boolean isPrefixed = start < bytes.length && bytes[start] == KeyTag.IN_WAREHOUSE.value();
            return start + (isPrefixed ? KeyTag.WAREHOUSE_PREFIX_BYTES : 0) + 1;
        }
        int lastOfId = start + 1;
        while (lastOfId < bytes.length && bytes[lastOfId] < 0) {
            lastOfId++;
        }
        return lastOfId + 2;
    }
}
