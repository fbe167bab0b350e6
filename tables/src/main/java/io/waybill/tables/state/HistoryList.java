package io.waybill.tables.state;

import com.google.common.collect.Iterables;
import io.waybill.tables.Receipt;
import io.waybill.tables.gzip.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** An immutable JSON array that is cheap to extend and already rendered: compressed chunks, and a short open tail. */
public final class HistoryList {
    static final HistoryList EMPTY = new HistoryList(List.of(), 0, List.of(), 0);

    private static final Segment COMMA = Segment.plain(",");

    private final List<Chunk> chunks;
    private final long chunkWeight;
    private final List<Entry> tail;
    private final int size;

    /** Picks entries without decompressing them. */
    interface Filter {
        boolean test(long ordinal, long snapshotId);
    }

    private HistoryList(List<Chunk> chunks, long chunkWeight, List<Entry> tail, int size) {
        this.chunks = chunks;
        this.chunkWeight = chunkWeight;
        this.tail = tail;
        this.size = size;
    }

    public int size() {
        return size;
    }

    /** Oldest first, decompressing as it goes. */
    public Stream<Entry> stream() {
        return Stream.concat(chunks.stream().flatMap(chunk -> chunk.entries().stream()), tail.stream());
    }

    long firstOrdinalOr(long fallback) {
        if (!chunks.isEmpty()) {
            return chunks.getFirst().ordinals()[0];
        }
        return tail.isEmpty() ? fallback : tail.getFirst().ordinal();
    }

    long lastSnapshotId() {
        if (!tail.isEmpty()) {
            return tail.getLast().snapshotId();
        }
        return chunks.isEmpty()
                ? Receipt.NO_SNAPSHOT
                : chunks.getLast().snapshotIds()[chunks.getLast().size() - 1];
    }

    long weight() {
        return chunkWeight
                + tail.stream().mapToLong(entry -> 56L + entry.json().length).sum();
    }

    HistoryList plus(List<Entry> entries) {
        if (entries.isEmpty()) {
            return this;
        }
        List<Chunk> sealed = new ArrayList<>();
        List<Entry> open = new ArrayList<>();
        int openBytes = 0;
        for (Entry entry : Iterables.concat(tail, entries)) {
            open.add(entry);
            openBytes += entry.json().length;
            if (openBytes >= Chunk.FULL_BYTES) {
                sealed.add(Chunk.of(open));
                open.clear();
                openBytes = 0;
            }
        }
        long weight = chunkWeight + weigh(sealed);
        if (!sealed.isEmpty()) {
            sealed.addAll(0, chunks);
        }
        return new HistoryList(sealed.isEmpty() ? chunks : sealed, weight, open, size + entries.size());
    }

    /** The ordinals of the entries that match, in order. */
    List<Long> find(Filter filter) {
        List<Long> found = new ArrayList<>();
        for (Chunk chunk : chunks) {
            for (int i = 0; i < chunk.size(); i++) {
                if (filter.test(chunk.ordinals()[i], chunk.snapshotIds()[i])) {
                    found.add(chunk.ordinals()[i]);
                }
            }
        }
        tail.stream()
                .filter(entry -> filter.test(entry.ordinal(), entry.snapshotId()))
                .forEach(entry -> found.add(entry.ordinal()));
        return found;
    }

    /** The ordinals of the oldest entries. */
    List<Long> oldest(int count) {
        return ordinals().limit(Math.max(count, 0)).boxed().toList();
    }

    HistoryList newest(int count) {
        return from(ordinals().skip(Math.max(size - count, 0)).findFirst().orElse(Long.MAX_VALUE));
    }

    /** Without the entries at these ordinals, which are in order. */
    HistoryList minus(List<Long> ordinals) {
        if (ordinals.isEmpty()) {
            return this;
        }
        Set<Long> gone = new HashSet<>(ordinals);
        return filter(ordinals.getLast(), ordinal -> !gone.contains(ordinal));
    }

    /** Only the entries from an ordinal on. */
    HistoryList from(long first) {
        return filter(first, ordinal -> ordinal >= first);
    }

    /** The entries about these snapshots, looking from the newest, where refs usually are. */
    HistoryList about(Set<Long> snapshotIds) {
        List<Entry> found = new ArrayList<>(tail);
        found.removeIf(entry -> !snapshotIds.contains(entry.snapshotId()));
        for (int i = chunks.size() - 1; i >= 0 && found.size() < snapshotIds.size(); i--) {
            if (Arrays.stream(chunks.get(i).snapshotIds()).anyMatch(snapshotIds::contains)) {
                List<Entry> entries = chunks.get(i).entries();
                entries.removeIf(entry -> !snapshotIds.contains(entry.snapshotId()));
                found.addAll(0, entries);
            }
        }
        return EMPTY.plus(found);
    }

    /** Adds the array's elements, without its brackets. */
    void renderTo(List<Segment> out) {
        for (Chunk chunk : chunks) {
            out.add(chunk.segment());
            out.add(COMMA);
        }
        if (!tail.isEmpty()) {
            out.add(Chunk.of(tail).segment());
        } else if (!chunks.isEmpty()) {
            out.removeLast();
        }
    }

    private LongStream ordinals() {
        return LongStream.concat(
                chunks.stream().flatMapToLong(chunk -> Arrays.stream(chunk.ordinals())),
                tail.stream().mapToLong(Entry::ordinal));
    }

    /** Applies a test that every entry after {@code last} passes. */
    private HistoryList filter(long last, LongPredicate keep) {
        List<Chunk> kept = new ArrayList<>();
        for (Chunk chunk : chunks) {
            long count = chunk.ordinals()[0] > last
                    ? chunk.size()
                    : Arrays.stream(chunk.ordinals()).filter(keep).count();
            if (count == chunk.size()) {
                kept.add(chunk);
            } else if (count > 0) {
                kept.add(Chunk.of(retain(chunk.entries(), keep)));
            }
        }
        List<Entry> open = retain(tail, keep);
        return new HistoryList(
                kept, weigh(kept), open, kept.stream().mapToInt(Chunk::size).sum() + open.size());
    }

    private static List<Entry> retain(List<Entry> entries, LongPredicate keep) {
        return entries.stream().filter(entry -> keep.test(entry.ordinal())).toList();
    }

    private static long weigh(List<Chunk> chunks) {
        return chunks.stream().mapToLong(Chunk::weight).sum();
    }
}
