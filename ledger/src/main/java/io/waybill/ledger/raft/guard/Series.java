package io.waybill.ledger.raft.guard;

import io.waybill.ledger.raft.MarkStore;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Files in a folder that are numbered from 1 without gaps, of which only the highest matters. A number is written only
 * once the one before is known to be stored.
 *
 * <p>The highest is found by reading, one bit of its number at a time. So nothing depends on a listing, which can miss a
 * file, and which in a bucket with versioning has to pass every deleted one. Only the files that this search reads are
 * kept: the powers of two, and the highest number with its last bits cleared. Any other is never read again, so it does no
 * harm if a late write brings it back, or if it cannot be deleted.
 */
record Series(MarkStore location, String folder) {
    private static final int MAX_BITS = 48;

    String name(long number) {
        return folder + number;
    }

    /** Returns 0 if there is none. */
    static long highest(LongPredicate exists) {
        if (!exists.test(1)) {
            return 0;
        }
        int top = 0;
        for (int absent = MAX_BITS; absent - top > 1; ) {
            int middle = (top + absent) / 2;
            if (exists.test(1L << middle)) {
                top = middle;
            } else {
                absent = middle;
            }
        }
        long found = 1L << top;
        for (long bit = found / 2; bit > 0; bit /= 2) {
            found += exists.test(found + bit) ? bit : 0;
        }
        return found;
    }

    /** The files that the search needed until this one was stored. That is one on average. */
    static LongStream supersededBy(long number) {
        return LongStream.iterate(1, bit -> bit < Long.lowestOneBit(number), bit -> bit * 2)
                .map(bit -> number - bit)
                .filter(earlier -> Long.bitCount(earlier) > 1);
    }

    /** The files that this one makes needless, once storage has confirmed it. */
    List<String> namesSupersededBy(long number) {
        return supersededBy(number).mapToObj(this::name).toList();
    }
}
