package io.waybill.catalog.turns;

import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * When each client last loaded each table. Every load writes here, so it takes no lock and leaves the collector nothing to
 * copy. It keeps hashes, of which a few share a bucket, and forgets the oldest. A wrong time only changes a turn's length.
 */
final class LoadTimes {
    /** Four entries, which is a cache line. */
    private static final int BUCKET_WORDS = 8;

    private static final int MOST_WORDS = BUCKET_WORDS << 14;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    /** An entry is a time, and then its hash XOR that time, so that half of a write matches nothing. Zeros are free. */
    private volatile AtomicLongArray words = new AtomicLongArray(4 * BUCKET_WORDS);

    void put(TableIdentifier table, String client, long nanos) {
        long hash = hashOf(table, client);
        while (!put(words, hash, nanos)) {
            grow();
        }
    }

    /** Returns false if the bucket is full and the array may still grow. */
    private static boolean put(AtomicLongArray all, long hash, long nanos) {
        int chosen = bucketOf(all, hash);
        long oldest = Long.MIN_VALUE;
        for (int at = chosen, end = chosen + BUCKET_WORDS; at < end; at += 2) {
            long time = all.getOpaque(at);
            long found = all.getOpaque(at + 1) ^ time;
            long age = found == hash ? Long.MAX_VALUE : found == 0 ? Long.MAX_VALUE - 1 : nanos - time;
            if (age > oldest) {
                oldest = age;
                chosen = at;
            }
        }
        if (oldest < Long.MAX_VALUE - 1 && all.length() < MOST_WORDS) {
            return false;
        }
        all.setOpaque(chosen, nanos);
        all.setOpaque(chosen + 1, hash ^ nanos);
        return true;
    }

    /** Each bucket becomes two, so all its entries fit. */
    private void grow() {
        AtomicLongArray old = words;
        AtomicLongArray larger = new AtomicLongArray(Math.min(2 * old.length(), MOST_WORDS));
        for (int at = 0; at < old.length(); at += 2) {
            long time = old.getOpaque(at);
            long hash = old.getOpaque(at + 1) ^ time;
            if (hash != 0) {
                put(larger, hash, time);
            }
        }
        words = larger;
    }

    @Nullable
    Long get(TableIdentifier table, String client) {
        long hash = hashOf(table, client);
        AtomicLongArray all = words;
        for (int at = bucketOf(all, hash), end = at + BUCKET_WORDS; at < end; at += 2) {
            long time = all.getOpaque(at);
            if ((all.getOpaque(at + 1) ^ time) == hash) {
                return time;
            }
        }
        return null;
    }

    void remove(TableIdentifier table, String client) {
        long hash = hashOf(table, client);
        AtomicLongArray all = words;
        for (int at = bucketOf(all, hash), end = at + BUCKET_WORDS; at < end; at += 2) {
            if ((all.getOpaque(at + 1) ^ all.getOpaque(at)) == hash) {
                all.setOpaque(at, 0);
                all.setOpaque(at + 1, 0);
            }
        }
    }

    private static long hashOf(TableIdentifier table, String client) {
        long hash = table.namespace().hashCode();
        hash = hash * GOLDEN_RATIO + table.name().hashCode();
        hash = hash * GOLDEN_RATIO + client.hashCode();
        return hash * GOLDEN_RATIO | 1;
    }

    private static int bucketOf(AtomicLongArray all, long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, all.length() / BUCKET_WORDS) * BUCKET_WORDS;
    }
}
