package io.waybill.tables.state;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import io.waybill.tables.Invariant;
import io.waybill.tables.gzip.Segment;
import io.waybill.tables.memory.Reservation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable JSON array that is cheap to extend and already rendered: perhaps an {@link UnreadHistory}, then
 * compressed chunks, then a short open tail. Whatever needs the unread history may throw {@link Superseded}.
 */
public final class HistoryList {
    static final HistoryList EMPTY = new HistoryList(null, List.of(), 0, List.of(), 0);
    private static final long BYTES_PER_ORDINAL = 32;
    private static final long BYTES_PER_ENTRY = 64;
    private static final long TEXT_AT_ONCE = 1 << 20;

    /** So many ids take about as long to search as RocksDB takes to miss one. */
    private static final int MAX_SEARCHED = 4096;

    private final @Nullable UnreadHistory unread;
    private final List<Chunk> chunks;
    private final long chunkWeight;
    private final List<Entry> tail;
    private final long tailBytes;
    private final int size;

    /** The first reply that needs it makes it. Later versions inherit it, and compress only the entries that they add. */
    private volatile @Nullable Compressed compressedTail;

    /** The first so many entries of a tail. */
    private record Compressed(Segment text, int entries) {}

    private HistoryList(
            @Nullable UnreadHistory unread, List<Chunk> chunks, long chunkWeight, List<Entry> tail, int size) {
        this.unread = unread;
        this.chunks = chunks;
        this.chunkWeight = chunkWeight;
        this.tail = tail;
        this.tailBytes = Entry.length(tail);
        this.size = size;
    }

    /** For a new list whose tail begins with all of another's. */
    private HistoryList continuing(HistoryList earlier) {
        compressedTail = earlier.compressedTail;
        return this;
    }

    static HistoryList of(UnreadHistory unread) {
        return unread.size() == 0 ? EMPTY : new HistoryList(unread, List.of(), 0, List.of(), unread.size());
    }

    /** A list that is all tail, and so is compressed only quickly, and only if it is sent. */
    static HistoryList open(List<Entry> entries) {
        return entries.isEmpty() ? EMPTY : new HistoryList(null, List.of(), 0, entries, entries.size());
    }

    /** A list without a tail, which another can be put {@link #after}. */
    static HistoryList sealed(Stream<Entry> entries) {
        Chunk.Cutter cutter = new Chunk.Cutter();
        entries.forEach(cutter::add);
        return EMPTY.keep(cutter.finish(), _ -> true);
    }

    public int size() {
        return size;
    }

    /** Null unless it is in the open tail. */
    @Nullable
    Entry lastAtHand() {
        return tail.isEmpty() ? null : tail.getLast();
    }

    /** Oldest first, decompressing as it goes. */
    public Stream<Entry> stream() {
        return Stream.concat(allChunks().stream().flatMap(chunk -> chunk.entries().stream()), tail.stream());
    }

    /** A search that ends early decompresses only what it has passed. */
    Stream<Entry> newestFirst() {
        return Stream.<Supplier<Stream<Entry>>>of(
                        () -> tail.reversed().stream(),
                        () -> allChunks().reversed().stream().flatMap(chunk -> chunk.entries().reversed().stream()))
                .flatMap(Supplier::get);
    }

    /** The entries from an ordinal on. It keeps none in memory, and passes over any that have been removed since. */
    public Stream<Entry> streamFrom(long ordinal) {
        Stream<Chunk> all = unread == null
                ? chunks.stream()
                : Stream.concat(unread.pages(ordinal, Long.MAX_VALUE), chunks.stream());
        return Stream.concat(
                        all.filter(chunk -> chunk.last() >= ordinal).flatMap(chunk -> chunk.entries().stream()),
                        tail.stream())
                .filter(entry -> entry.ordinal() >= ordinal);
    }

    boolean isInMemory() {
        return unread == null || unread.isRead();
    }

    /** How many of its entries are in the rows alone. */
    int unreadSize() {
        return unread == null ? 0 : unread.unreadSize();
    }

    void read() {
        if (unread != null) {
            var _ = unread.chunks();
        }
    }

    /** The same list, read. */
    HistoryList inMemory() {
        if (unread == null) {
            return this;
        }
        List<Chunk> all = allChunks();
        return new HistoryList(null, all, Chunk.weigh(all), tail, size).continuing(this);
    }

    /** Throws {@link Superseded} if {@link #streamFrom} may have passed over an entry that a version has. */
    void requireIntact(long version) {
        if (unread != null) {
            unread.requireIntact(version);
        }
    }

    /** With a {@link #sealed} list in front of it. */
    HistoryList after(HistoryList front) {
        if (front.size == 0) {
            return this;
        }
        List<Chunk> all =
                Stream.concat(front.chunks.stream(), allChunks().stream()).toList();
        return new HistoryList(null, all, Chunk.weigh(all), tail, front.size + size);
    }

    /** True only if no entry is about a snapshot. It is false too where reading a row would tell sooner. */
    boolean surelyLacks(long snapshotId) {
        if (size > MAX_SEARCHED || !isInMemory()) {
            return false;
        }
        for (Entry entry : tail) {
            if (entry.snapshotId() == snapshotId) {
                return false;
            }
        }
        for (Chunk chunk : allChunks()) {
            if (Longs.contains(chunk.snapshotIds(), snapshotId)) {
                return false;
            }
        }
        return true;
    }

    LongStream snapshotIds() {
        return LongStream.concat(
                allChunks().stream().flatMapToLong(chunk -> Arrays.stream(chunk.snapshotIds())),
                tail.stream().mapToLong(Entry::snapshotId));
    }

    /** Where the newest so many entries start, or 0 if it is empty. */
    long ordinalOfNewest(int count) {
        return ordinals().skip(Math.max(size - count, 0)).findFirst().orElse(0);
    }

    long firstOrdinalOr(long fallback) {
        if (unread != null) {
            return unread.first();
        }
        if (!chunks.isEmpty()) {
            return chunks.getFirst().first();
        }
        return tail.isEmpty() ? fallback : tail.getFirst().ordinal();
    }

    /** Once it has been {@linkplain #bytes measured}, the heap that reading the rest of it would take. */
    long weightToRead() {
        return unread == null ? 0 : unread.weightToRead();
    }

    /** Its share of a metadata file, or else some number above the limit. */
    long bytes(boolean compressed) {
        long bytes = tailBytes + (unread == null ? 0 : unread.bytes(compressed));
        for (Chunk chunk : chunks) {
            bytes += compressed ? chunk.segment().size() : chunk.segment().length();
        }
        return bytes;
    }

    /** The tail counts a quarter more, for its compressed copy. */
    long weight() {
        return (unread == null ? 0 : unread.weight()) + chunkWeight + BYTES_PER_ENTRY * tail.size() + tailBytes * 5 / 4;
    }

    /** The newest entry stays in the tail, since it is the one most asked for. */
    HistoryList plus(List<Entry> entries) {
        if (entries.isEmpty()) {
            return this;
        }
        if (unread != null && unread.isRead()) {
            return inMemory().plus(entries);
        }
        List<Entry> open = new ArrayList<>(tail.size() + entries.size());
        open.addAll(tail);
        open.addAll(entries);
        if (!Chunk.Size.SMALL.isReachedBy(Entry.length(open) - open.getLast().json().length, open.size() - 1)) {
            return new HistoryList(unread, chunks, chunkWeight, open, size + entries.size()).continuing(this);
        }
        List<Chunk> sealed = Chunk.extend(chunks, open.subList(0, open.size() - 1));
        return new HistoryList(unread, sealed, Chunk.weigh(sealed), List.of(open.getLast()), size + entries.size());
    }

    /** The same for entries that may be too many to hold as text. */
    HistoryList plus(Stream<Entry> entries) {
        HistoryList[] list = {this};
        List<Entry> some = new ArrayList<>();
        long[] bytes = {0};
        entries.forEachOrdered(entry -> {
            some.add(entry);
            if ((bytes[0] += entry.json().length) > TEXT_AT_ONCE) {
                list[0] = list[0].plus(some);
                some.clear();
                bytes[0] = 0;
            }
        });
        return list[0].plus(some);
    }

    /** The ordinals before {@code end} of the entries that are about some snapshots, in order. */
    List<Long> find(long end, LongPredicate snapshotIds) {
        return find(0, end, snapshotIds);
    }

    /** The same, but it may pass over those before {@code start}. */
    List<Long> find(long start, long end, LongPredicate snapshotIds) {
        List<Long> found = new ArrayList<>();
        Stream.of(unread == null ? Stream.<Chunk>empty() : unread.pages(start, end), chunks.stream())
                .forEach(some -> some.dropWhile(chunk -> chunk.last() < start)
                        .takeWhile(chunk -> chunk.first() < end)
                        .forEach(chunk -> {
                            for (int i = 0; i < chunk.size() && chunk.ordinals()[i] < end; i++) {
                                if (snapshotIds.test(chunk.snapshotIds()[i])) {
                                    found.add(chunk.ordinals()[i]);
                                }
                            }
                        }));
        tail.stream()
                .filter(entry -> entry.ordinal() < end && snapshotIds.test(entry.snapshotId()))
                .forEach(entry -> found.add(entry.ordinal()));
        return found;
    }

    /** The same ordinals, by their snapshots. */
    ListMultimap<Long, Long> index(long start, long end, LongPredicate snapshotIds) {
        List<Long> ids = new ArrayList<>();
        List<Long> ordinals = find(start, end, id -> snapshotIds.test(id) && ids.add(id));
        ListMultimap<Long, Long> index = ArrayListMultimap.create();
        Streams.forEachPair(ids.stream(), ordinals.stream(), index::put);
        return index;
    }

    /** The ordinals of the oldest entries. */
    List<Long> oldest(int count) {
        // That is all that a full metadata log loses at a commit.
        if (count == 1 && size > 0 && isInMemory()) {
            return List.of(firstOrdinalOr(0));
        }
        return ordinals().limit(Math.max(count, 0)).boxed().toList();
    }

    HistoryList newest(int count, long version) {
        if (count >= size) {
            return this;
        }
        if (unread != null && !unread.isRead()) {
            return newestOfUnread(count, unread, version);
        }
        return from(ordinalOfNewest(count), version);
    }

    /**
     * Without the entries at these ordinals, which are in order. Unread history is read only as far as the last of
     * them.
     */
    HistoryList minus(List<Long> ordinals) {
        long[] gone = Longs.toArray(ordinals);
        long last = ordinals.getLast();
        LongPredicate stays = ordinal -> ordinal > last || Arrays.binarySearch(gone, ordinal) < 0;
        if (unread == null || unread.isRead()) {
            return keep(allChunks(), stays);
        }
        UnreadHistory older = unread.keep(stays, last);
        HistoryList newer = keep(chunks, stays);
        return older.size() == 0
                ? newer
                : new HistoryList(older, newer.chunks, newer.chunkWeight, newer.tail, older.size() + newer.size);
    }

    /** The entries from an ordinal on, of the version that has this list. */
    Stream<Entry> entriesFrom(long first, long version) {
        return unread == null || first >= unread.end() ? streamFrom(first) : from(first, version).stream();
    }

    /** The same as a list. */
    HistoryList from(long first, long version) {
        if (first <= firstOrdinalOr(first)) {
            return this;
        }
        List<Chunk> older = unread == null ? List.of() : unread.chunksFrom(first, version);
        return keep(
                Iterables.filter(Iterables.concat(older, chunks), chunk -> chunk.last() >= first),
                ordinal -> ordinal >= first);
    }

    /** Only the entries before an ordinal. */
    HistoryList before(long end) {
        return keep(allChunks(), ordinal -> ordinal < end);
    }

    /** The entries of the snapshots that refs point to, looking from the newest, where they usually are. */
    HistoryList named(Set<Long> snapshotIds) {
        if (!tail.isEmpty() && snapshotIds.equals(Set.of(tail.getLast().snapshotId()))) {
            return EMPTY.plus(List.of(tail.getLast()));
        }

        NavigableMap<Long, Supplier<Entry>> found = new TreeMap<>();
        Set<Long> missing = new HashSet<>(snapshotIds);
        Consumer<Entry> take = entry -> {
            if (missing.remove(entry.snapshotId())) {
                found.put(entry.ordinal(), entry.putAside());
            }
        };
        tail.forEach(take);
        if (unread != null) {
            unread.named().forEach(take);
        }
        newestWith(snapshotIds, chunks, missing::isEmpty).forEach(take);
        if (unread != null && unread.isRead()) {
            newestWith(snapshotIds, unread.chunks(), missing::isEmpty).forEach(take);
        } else if (unread != null) {
            List.copyOf(missing).stream().map(unread::name).forEach(take);
        }
        return EMPTY.plus(found.values().stream().map(Supplier::get));
    }

    /** The entries of those among some snapshots that are in this list, which a version has. */
    List<Entry> lookUp(Set<Long> snapshotIds, long version) {
        Set<Long> missing = new HashSet<>(snapshotIds);
        List<Entry> found = new ArrayList<>();
        Consumer<Entry> take = entry -> {
            if (missing.remove(entry.snapshotId())) {
                found.add(entry.reserved());
            }
        };
        tail.forEach(take);
        boolean isInMemory = isInMemory();
        for (List<Chunk> some : List.of(chunks, unread == null ? List.<Chunk>of() : unread.chunksInMemory())) {
            newestWith(snapshotIds, some, missing::isEmpty).forEach(take);
        }
        if (unread != null && !isInMemory) {
            found.addAll(unread.lookUpStored(missing, version));
        }
        return found;
    }

    /** The entries of the chunks that have any of some snapshots, from the newest chunk on. */
    private static Stream<Entry> newestWith(Set<Long> snapshotIds, List<Chunk> chunks, BooleanSupplier isDone) {
        return chunks.reversed().stream()
                .takeWhile(_ -> !isDone.getAsBoolean())
                .filter(chunk -> Arrays.stream(chunk.snapshotIds()).anyMatch(snapshotIds::contains))
                .flatMap(chunk -> chunk.entries().stream());
    }

    /** Adds the array's elements, without its brackets. */
    void renderTo(List<Segment> out) {
        Chunk previous = null;
        for (Chunk chunk : allChunks()) {
            Invariant.check(chunk.mayFollow(previous), "A chunk follows the text that it was compressed against");
            renderTo(out, previous, chunk.segment());
            previous = chunk;
        }
        if (!tail.isEmpty()) {
            renderTo(out, previous, tailAfter(previous));
        }
    }

    private Segment tailAfter(@Nullable Chunk previous) {
        Compressed known = compressedTail;
        Segment text;
        if (known == null || !Chunk.mayFollow(known.text, previous)) {
            text = Chunk.ofTail(previous, tail);
        } else if (known.entries < tail.size()) {
            text = Chunk.ofTail(known.text, known.entries, tail);
        } else {
            return known.text;
        }
        compressedTail = new Compressed(text, tail.size());
        return text;
    }

    private static void renderTo(List<Segment> out, @Nullable Chunk previous, Segment next) {
        if (previous != null && next.standsAlone()) {
            out.add(Segment.COMMA);
        }
        out.add(next);
    }

    /** Rows cannot be read backwards, so this starts ever further back until it has enough. */
    private HistoryList newestOfUnread(int count, UnreadHistory unread, long version) {
        long last = Entry.versionOf(unread.end());
        Reservation.take(BYTES_PER_ORDINAL * count);
        for (long versions = count; ; versions *= 4) {
            Queue<Long> found = EvictingQueue.create(count);
            streamFrom(Entry.firstOrdinalOf(Math.max(0, last - versions))).forEach(entry -> found.add(entry.ordinal()));
            if (found.size() == count) {
                return from(found.element(), version);
            }
            if (versions >= last) {
                throw new Superseded();
            }
        }
    }

    private List<Chunk> allChunks() {
        return unread == null
                ? chunks
                : Stream.concat(unread.chunks().stream(), chunks.stream()).toList();
    }

    private LongStream ordinals() {
        return LongStream.concat(
                allChunks().stream().flatMapToLong(chunk -> Arrays.stream(chunk.ordinals())),
                tail.stream().mapToLong(Entry::ordinal));
    }

    /** The entries of these chunks and of the tail that pass a test. */
    private HistoryList keep(Iterable<Chunk> candidates, LongPredicate test) {
        Chunk.Cutter cutter = new Chunk.Cutter();
        for (Chunk chunk : candidates) {
            int count = 0;
            for (long ordinal : chunk.ordinals()) {
                count += test.test(ordinal) ? 1 : 0;
            }
            if (count == chunk.size()) {
                cutter.add(chunk);
            } else if (count > 0) {
                cutter.addRemains(chunk, retain(chunk.entries(), test));
            }
        }
        List<Chunk> kept = cutter.finish();
        List<Entry> open = retain(tail, test);
        HistoryList list = new HistoryList(null, kept, Chunk.weigh(kept), open, Chunk.count(kept) + open.size());
        return open.size() == tail.size() ? list.continuing(this) : list;
    }

    private static List<Entry> retain(List<Entry> entries, LongPredicate test) {
        List<Entry> kept = new ArrayList<>(entries);
        kept.removeIf(entry -> !test.test(entry.ordinal()));
        return kept;
    }
}
