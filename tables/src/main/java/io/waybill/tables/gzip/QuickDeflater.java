package io.waybill.tables.gzip;

import static com.google.common.base.Preconditions.checkArgument;

import io.waybill.tables.memory.Spares;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Deflates a short text that the next commit will change, several times as fast as zlib does. It takes the first long
 * match that it finds, and uses the fixed codes of RFC 1951, so there are no code tables to build or to send.
 */
public final class QuickDeflater {
    /** Deflate looks back this far, so in a text of this length any match may be used. */
    public static final int MAX_BYTES = 32 << 10;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Shorter strings, such as the starts of Iceberg's field names, too often lead to the wrong field. */
    private static final int HASHED_BYTES = 12;

    private static final int LEAST_MATCH = 3;
    private static final int MOST_MATCH = 257;
    private static final int FIXED_BLOCK = 0b010;
    private static final int END_OF_BLOCK = 256;
    private static final int LAST_FIXED_BLOCK = 0b011;
    private static final int MOST_HASH_BITS = 11;

    /** By symbol: its code, and in the lowest byte that code's length. */
    private static final int[] CODES =
            IntStream.range(0, 288).map(QuickDeflater::codeOf).toArray();

    /** Its arrays come to several times a usual text, so they are used again. */
    private static final Spares<QuickDeflater> IDLE = new Spares<>(QuickDeflater::new);

    private final byte[] in = new byte[MAX_BYTES];
    private final short[] lastSeen = new short[1 << MOST_HASH_BITS];

    /** No byte takes more than nine bits, as a literal or in a match. */
    private final byte[] out = new byte[MAX_BYTES * 9 / 8 + 32];

    private int end;
    private int hashBits;
    private int size;
    private long bits;
    private int bitCount;

    private QuickDeflater() {}

    /** As {@link Deflaters#deflate}, for a text in pieces. */
    static byte[] deflate(byte[] before, List<byte[]> text) {
        QuickDeflater deflater = IDLE.take();
        deflater.add(before, before.length);
        for (byte[] piece : text) {
            deflater.add(piece, piece.length);
        }
        deflater.encodeFrom(before.length);
        return deflater.finish();
    }

    /** A stream that is complete in itself, of the first bytes of an array. */
    public static byte[] deflateWhole(byte[] text, int length) {
        QuickDeflater deflater = IDLE.take();
        deflater.add(text, length);
        deflater.encodeFrom(0);
        deflater.put(LAST_FIXED_BLOCK, Short.SIZE);
        return deflater.finish();
    }

    private void add(byte[] text, int length) {
        checkArgument(length <= MAX_BYTES - end);
        System.arraycopy(text, 0, in, end, length);
        end += length;
    }

    /** Forgets the text, so that no result depends on an earlier one. */
    private byte[] finish() {
        byte[] blocks = Arrays.copyOf(out, size);
        Arrays.fill(lastSeen, 0, 1 << hashBits, (short) 0);
        end = 0;
        size = 0;
        var _ = IDLE.giveBack(this);
        return blocks;
    }

    private void encodeFrom(int start) {
        hashBits = Math.clamp(highestBit(end) - 1, 8, MOST_HASH_BITS);
        int lastHashed = end - HASHED_BYTES;
        for (int at = 0; at < start && at <= lastHashed; at++) {
            lastSeen[hash(at)] = (short) at;
        }
        put(FIXED_BLOCK, 3);
        int written = start;
        for (int at = start; at <= lastHashed; ) {
            int slot = hash(at);
            int earlier = lastSeen[slot];
            lastSeen[slot] = (short) at;
            // Random digits often agree in one byte, and the processor would guess that branch wrongly.
            if ((int) (long) LONGS.get(in, earlier) == (int) (long) LONGS.get(in, at) && earlier < at) {
                int length = commonLength(earlier, at);
                putLiterals(written, at);
                putMatch(length, at - earlier);
                at += length;
                written = at;
            } else {
                at++;
            }
        }
        putLiterals(written, end);
        putSymbol(END_OF_BLOCK);
        // An empty stored block, which ends on a byte.
        put(0, 3);
        put(0, -bitCount & 7);
        put(0xFFFF0000L, 32);
    }

    private int hash(int at) {
        long mixed = (long) LONGS.get(in, at) * 31 + (long) LONGS.get(in, at + HASHED_BYTES - Long.BYTES);
        return (int) ((mixed * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - hashBits));
    }

    private int commonLength(int earlier, int at) {
        int most = Math.min(MOST_MATCH, end - at);
        int differsAt = Arrays.mismatch(in, earlier, earlier + most, in, at, at + most);
        return differsAt < 0 ? most : differsAt;
    }

    /** Four codes go out in one write. */
    private void putLiterals(int from, int to) {
        for (int at = from; at < to; ) {
            long codes = 0;
            int length = 0;
            for (int last = Math.min(to, at + 4); at < last; at++) {
                int code = CODES[in[at] & 0xFF];
                codes |= (long) (code >> Byte.SIZE) << length;
                length += code & 0xFF;
            }
            put(codes, length);
        }
    }

    /** Both numbers are written as a symbol for their highest bits, and then their other bits. */
    private void putMatch(int length, int distance) {
        int above = length - LEAST_MATCH;
        int extra = Math.max(0, highestBit(above) - 2);
        putSymbol(END_OF_BLOCK + 1 + 4 * extra + (above >> extra));
        put(above & ((1 << extra) - 1), extra);

        above = distance - 1;
        extra = Math.max(0, highestBit(above) - 1);
        put(reversed(2 * extra + (above >> extra), 5), 5);
        put(above & ((1 << extra) - 1), extra);
    }

    private static int highestBit(int value) {
        return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(value);
    }

    private void putSymbol(int symbol) {
        put(CODES[symbol] >> Byte.SIZE, CODES[symbol] & 0xFF);
    }

    /** The table in section 3.2.6. */
    private static int codeOf(int symbol) {
        if (symbol < 144) {
            return reversed(0x30 + symbol, 8) << Byte.SIZE | 8;
        } else if (symbol < 256) {
            return reversed(0x190 + symbol - 144, 9) << Byte.SIZE | 9;
        } else if (symbol < 280) {
            return reversed(symbol - 256, 7) << Byte.SIZE | 7;
        }
        return reversed(0xC0 + symbol - 280, 8) << Byte.SIZE | 8;
    }

    /** Codes start with their highest bit, and all other numbers with their lowest. */
    private static int reversed(int code, int length) {
        return Integer.reverse(code) >>> (Integer.SIZE - length);
    }

    private void put(long value, int length) {
        bits |= value << bitCount;
        bitCount += length;
        LONGS.set(out, size, bits);
        size += bitCount >> 3;
        bits >>>= bitCount & ~7;
        bitCount &= 7;
    }
}
