package io.waybill.ledger.store;

/**
 * A Bloom filter that keeps each key's bits side by side, so that a test or an addition costs one miss of the processor's
 * cache. When full, it is wrong about one absent key in 170. One thread adds. Another may rely on an addition only after a
 * volatile read or a lock has ordered it after that addition.
 */
final class BlockedBloomFilter {
    static final int BITS_PER_KEY = 12;

    private static final int WORDS_PER_BLOCK = 4;

    private final long[] words;

    BlockedBloomFilter(long keys) {
        long blocks = Math.ceilDiv(keys * BITS_PER_KEY, WORDS_PER_BLOCK * Long.SIZE);
        words = new long[Math.toIntExact(blocks * WORDS_PER_BLOCK)];
    }

    void add(long hash) {
        for (int i = 0, block = block(hash); i < WORDS_PER_BLOCK; i++) {
            words[block + i] |= bits(hash, i);
        }
    }

    boolean mayHave(long hash) {
        long missing = 0;
        for (int i = 0, block = block(hash); i < WORDS_PER_BLOCK; i++) {
            missing |= ~words[block + i] & bits(hash, i);
        }
        return missing == 0;
    }

    private int block(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, words.length / WORDS_PER_BLOCK) * WORDS_PER_BLOCK;
    }

    /** Picks two bits of a word. The hash is multiplied first, so that they are independent of the choice of block. */
    private static long bits(long hash, int word) {
        long choice = (hash * Keys.GOLDEN) >>> (16 + 12 * word);
        return 1L << choice | 1L << (choice >>> 6);
    }
}
