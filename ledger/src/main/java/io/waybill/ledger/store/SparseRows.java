package io.waybill.ledger.store;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * An index on the heap of all the keys under some tags, which are rows' first bytes. It is for tags that have few rows and
 * are often searched in vain, each time for another key: commits look for deletion locks, and loads for former names.
 *
 * <p>Readers count their fruitless reads, and the thread that writes loads a tag that has had many, so no write can come
 * between the load and the updates. A tag that outgrows its share is dropped. The index takes each write as a whole, so
 * it always shows a state that the database has had.
 */
final class SparseRows {
    private static final int TAGS = 256;

    /** A tag that proves too large must miss four times as often before it is tried again, up to the second number. */
    private static final int FIRST_MISSES = 64;

    private static final int MAX_MISSES = 1 << 22;

    /** What a tree's entry and an array's header add to each key. */
    private static final int OVERHEAD_BYTES = 64;

    /** A load holds up the writer, so it gives up on a tag whose values are larger than this together. */
    private static final long MAX_LOADED_VALUE_BYTES = 8 << 20;

    private final long budgetBytes;
    private final Tag[] tags = new Tag[TAGS];
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private long totalBytes;

    SparseRows(long budgetBytes) {
        this.budgetBytes = budgetBytes;
        Arrays.setAll(tags, Tag::new);
    }

    /** True only if there is no such row. */
    boolean isAbsent(byte[] key) {
        return key.length > 0 && tagOf(key).isKnownEmpty(key, null);
    }

    /** True only if there is no row in {@code [from, to)}. */
    boolean isEmpty(byte[] from, byte @Nullable [] to) {
        return isUnderOneTag(from, to) && tagOf(from).isKnownEmpty(from, to);
    }

    /** Counts a read of RocksDB that found nothing at or just after this key. */
    void countMiss(byte[] key) {
        if (key.length > 0) {
            tagOf(key).misses.incrementAndGet();
        }
    }

    /** Follows changes that have just been stored, and then loads the tags that are due. */
    void update(List<Change> changes, View stored) {
        List<Change> relevant = changes.stream().filter(this::isRelevant).toList();
        if (!relevant.isEmpty()) {
            lock.writeLock().lock();
            try {
                relevant.forEach(this::apply);
            } finally {
                lock.writeLock().unlock();
            }
        }
        for (Tag tag : tags) {
            if (tag.keys == null && tag.misses.get() >= tag.missesToLoad) {
                tag.load(stored);
            }
        }
    }

    private boolean isRelevant(Change change) {
        return change.space == Space.ROWS
                && (change.end != null || (change.key.length > 0 && tagOf(change.key).keys != null));
    }

    private void apply(Change change) {
        if (change.end == null) {
            tagOf(change.key).set(change.key, change.value != null);
        } else {
            for (Tag tag : tags) {
                tag.deleteRange(change.key, change.end);
            }
        }
    }

    private static boolean isUnderOneTag(byte[] from, byte @Nullable [] to) {
        return from.length > 0 && to != null && to.length > 0 && from[0] == to[0];
    }

    private Tag tagOf(byte[] key) {
        return tags[Byte.toUnsignedInt(key[0])];
    }

    private final class Tag {
        private final int value;
        final AtomicInteger misses = new AtomicInteger();
        int missesToLoad = FIRST_MISSES;
        private long bytes;

        /** This is null unless it has every key of the tag. The lock guards its content. */
        volatile @Nullable NavigableSet<byte[]> keys;

        Tag(int value) {
            this.value = value;
        }

        /** A null {@code to} asks about the one key {@code from}. */
        boolean isKnownEmpty(byte[] from, byte @Nullable [] to) {
            if (keys == null) {
                return false;
            }
            lock.readLock().lock();
            try {
                NavigableSet<byte[]> all = keys;
                if (all == null) {
                    return false;
                }
                byte[] next = all.ceiling(from);
                return next == null || !(to == null ? Arrays.equals(next, from) : Keys.within(next, from, to));
            } finally {
                lock.readLock().unlock();
            }
        }

        void load(View stored) {
            NavigableSet<byte[]> loaded = new TreeSet<>(Arrays::compareUnsigned);
            long[] valueBytes = {0};
            byte[] end = value == TAGS - 1 ? null : new byte[] {(byte) (value + 1)};
            stored.scan(Space.ROWS, new byte[] {(byte) value}, end, (key, row) -> {
                loaded.add(key);
                charge(OVERHEAD_BYTES + key.length);
                valueBytes[0] += row.length;
                return fits() && valueBytes[0] <= MAX_LOADED_VALUE_BYTES;
            });
            if (fits() && valueBytes[0] <= MAX_LOADED_VALUE_BYTES) {
                keys = loaded;
            } else {
                drop();
            }
        }

        void set(byte[] key, boolean present) {
            NavigableSet<byte[]> all = keys;
            if (all != null && (present ? all.add(key) : all.remove(key))) {
                charge((present ? 1L : -1L) * (OVERHEAD_BYTES + key.length));
                if (!fits()) {
                    drop();
                }
            }
        }

        void deleteRange(byte[] from, byte[] to) {
            NavigableSet<byte[]> all = keys;
            if (all != null) {
                List.copyOf(all.subSet(from, to)).forEach(key -> set(key, false));
            }
        }

        /** No tag may take over half of the budget, so that a large one cannot keep the small ones out. */
        private boolean fits() {
            return bytes <= budgetBytes / 2 && totalBytes <= budgetBytes;
        }

        private void charge(long more) {
            bytes += more;
            totalBytes += more;
        }

        private void drop() {
            keys = null;
            charge(-bytes);
            misses.set(0);
            missesToLoad = Math.min(MAX_MISSES, 4 * missesToLoad);
        }
    }
}
