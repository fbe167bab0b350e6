package io.waybill.ledger.store;

import io.waybill.ledger.KeyTag;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Compares and hashes the keys of any space. Nothing that it returns is stored, so the hashes may change. */
final class Keys {
    /** Multiplying by this odd number, 2^64 divided by the golden ratio, spreads a value's bits upwards. */
    static final long GOLDEN = 0x9E3779B97F4A7C15L;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private Keys() {}

    /** Whether a key is in {@code [from, to)}, where a null {@code to} is the end of the space. */
    static boolean within(byte[] key, byte[] from, byte @Nullable [] to) {
        return Arrays.compareUnsigned(from, key) <= 0 && (to == null || Arrays.compareUnsigned(key, to) < 0);
    }

    static boolean isOfATable(byte[] key) {
        return key.length > 0 && key[0] == KeyTag.TABLE.value();
    }

    /** Whether a range of rows lies under one tag, which is not the tables'. Keys there have long prefixes in common. */
    static boolean isOutsideTables(Space space, byte[] from, byte @Nullable [] to) {
        return space == Space.ROWS
                && to != null
                && from.length > 0
                && to.length > 0
                && from[0] == to[0]
                && !isOfATable(from);
    }

    /** The first eight bytes as a number. A key that sorts before another never has the greater one. */
    static long abbreviate(byte[] key) {
        long first = 0;
        for (int i = 0; i < Long.BYTES; i++) {
            first = first << Byte.SIZE | (i < key.length ? Byte.toUnsignedLong(key[i]) : 0);
        }
        return first ^ Long.MIN_VALUE;
    }

    /** No key before {@code to}, or in the whole space if that is null, has a greater abbreviation. */
    static long greatestAbbreviationBefore(byte @Nullable [] to) {
        if (to == null) {
            return Long.MAX_VALUE;
        }
        boolean firstWithItsAbbreviation = to.length > 0 && to.length <= Long.BYTES && to[to.length - 1] != 0;
        return abbreviate(to) - (firstWithItsAbbreviation ? 1 : 0);
    }

    static long hash(byte[] key) {
        long hash = key.length;
        int at = 0;
        for (; at + Long.BYTES <= key.length; at += Long.BYTES) {
            hash = mix(hash ^ (long) LONGS.get(key, at));
        }
        long rest = 0;
        for (; at < key.length; at++) {
            rest = rest << Byte.SIZE | Byte.toUnsignedLong(key[at]);
        }
        return mix(mix(hash) ^ rest);
    }

    /**
     * A hash of an abbreviation's first four bytes, which the rows of one table share. It has no collisions, so if a
     * range's ends have the same one, so has every key between them.
     */
    static long prefixHash(long abbreviation) {
        return mix(abbreviation >>> Integer.SIZE);
    }

    /** Each step can be undone, so different values give different results. */
    private static long mix(long value) {
        long spread = (value ^ (value >>> 32)) * GOLDEN;
        return (spread ^ (spread >>> 29)) * GOLDEN;
    }
}
