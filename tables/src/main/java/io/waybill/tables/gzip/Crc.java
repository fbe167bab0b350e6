package io.waybill.tables.gzip;

/** CRC-32 as polynomial arithmetic: {@code crc(a + b) = crc(a) * shiftFor(b.length) ^ crc(b)}. Bit 31 is x^0. */
final class Crc {
    private static final int POLYNOMIAL = 0xEDB88320;
    private static final int ONE = 1 << 31;
    private static final int ONE_BYTE = ONE >>> 8;

    private static final long EVERY_FOURTH_BIT = 0x1111111111111111L;

    /** What each value of a low byte leaves when it is shifted out. */
    private static final int[] REMAINDERS = new int[256];

    /** The shift for each value of each byte of a length. */
    private static final int[][] SHIFTS = new int[Integer.BYTES][256];

    static {
        for (int value = 0; value < REMAINDERS.length; value++) {
            int rest = value;
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                rest = (rest >>> 1) ^ (POLYNOMIAL & -(rest & 1));
            }
            REMAINDERS[value] = rest;
        }
        int unit = ONE_BYTE;
        for (int[] shifts : SHIFTS) {
            shifts[0] = ONE;
            for (int i = 1; i < shifts.length; i++) {
                shifts[i] = multiply(shifts[i - 1], unit);
            }
            unit = multiply(shifts[255], unit);
        }
    }

    private Crc() {}

    static int shiftFor(int length) {
        int shift = SHIFTS[0][length & 0xFF];
        for (int place = 1, rest = length >>> 8; rest != 0; place++, rest >>>= 8) {
            shift = multiply(shift, SHIFTS[place][rest & 0xFF]);
        }
        return shift;
    }

    /** Multiplies without carries, and then reduces the half that overflows. */
    static int multiply(int left, int right) {
        long product = 0;
        // With three zeros between the bits that count, an ordinary product's carries fall where they are masked off.
        for (int i = 0; i < 4; i++) {
            long some = left & (EVERY_FOURTH_BIT << i) & 0xFFFFFFFFL;
            for (int j = 0; j < 4; j++) {
                long others = right & (EVERY_FOURTH_BIT << j) & 0xFFFFFFFFL;
                product ^= (some * others) & (EVERY_FOURTH_BIT << ((i + j) % 4));
            }
        }
        int overflow = (int) (product << 1);
        for (int i = 0; i < Integer.BYTES; i++) {
            overflow = (overflow >>> 8) ^ REMAINDERS[overflow & 0xFF];
        }
        return overflow ^ (int) (product >>> 31);
    }
}
