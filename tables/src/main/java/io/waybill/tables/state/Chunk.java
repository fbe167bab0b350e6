package io.waybill.tables.state;

import io.waybill.tables.gzip.Segment;
import io.waybill.tables.memory.Content;
import io.waybill.tables.memory.Reservation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Neighbouring entries, joined by commas. A chunk is compressed once, and later versions share it.
 *
 * <p>Entries resemble their neighbours, so a chunk is compressed against the ending of the one before it. It then starts
 * with the comma between them, and is valid only after that ending. A chunk that was compressed alone has no such comma.
 *
 * @param ends where each entry ends in the text
 * @param ending the last bytes of the text
 */
record Chunk(long[] ordinals, long[] snapshotIds, int[] ends, Segment segment, byte[] ending) {
    /** A longer dictionary than the last two entries gained nothing. */
    private static final int ENDING_ENTRIES = 2;

    private static final int MAX_ENDING_BYTES = 2 << 10;
    private static final byte[] COMMA = {','};

    /** A chunk is full when it reaches either number. */
    enum Size {
        /** For a list's two ends, which commits change. */
        SMALL(6 << 10, 16),
        /** For the rest: it has fewer code tables, and finds the last entry of each kind of writer. */
        LARGE(64 << 10, 256);

        private final int bytes;
        private final int entries;

        Size(int bytes, int entries) {
            this.bytes = bytes;
            this.entries = entries;
        }

        boolean isReachedBy(long textBytes, int count) {
            return textBytes >= bytes || count >= entries;
        }
    }

    /**
     * What some chunks come to.
     *
     * @param size their bytes in a compressed file
     * @param length those in a plain one
     */
    record Extent(long entries, long size, long length, long weight) {
        static final Extent NONE = new Extent(0, 0, 0, 0);

        static Extent of(List<Chunk> chunks) {
            long size = 0;
            long length = 0;
            for (Chunk chunk : chunks) {
                size += chunk.segment.size();
                length += chunk.segment.length();
            }
            return new Extent(count(chunks), size, length, weigh(chunks));
        }

        Extent plus(Extent other) {
            return new Extent(entries + other.entries, size + other.size, length + other.length, weight + other.weight);
        }

        long bytes(boolean compressed) {
            return compressed ? size : length;
        }
    }

    /** Builds a run of chunks in which each is valid where it stands. Only compressed history stays in memory. */
    static final class Cutter {
        private final List<Chunk> chunks;
        private final List<Entry> open = new ArrayList<>();
        private long openBytes;
        private Extent sealed = Extent.NONE;

        Cutter() {
            this(List.of());
        }

        private Cutter(List<Chunk> start) {
            this.chunks = new ArrayList<>(start);
        }

        void add(Entry entry) {
            add(entry, Size.LARGE);
        }

        /** Adds a whole chunk, which is compressed again only if it has lost the ending that it relies on. */
        void add(Chunk chunk) {
            seal();
            if (chunk.mayFollow(lastOf(chunks))) {
                chunks.add(chunk);
            } else {
                addRemains(chunk, chunk.entries());
            }
        }

        /** Adds what is left of a chunk. A front that was cut will be cut again, so it is made cheap to cut. */
        void addRemains(Chunk chunk, List<Entry> entries) {
            if (chunks.isEmpty() && !chunk.isLarge() && entries.size() < chunk.size()) {
                chunks.add(passing(entries));
                return;
            }
            Size size = chunks.isEmpty() ? Size.SMALL : Size.LARGE;
            entries.forEach(entry -> add(entry, size));
            seal();
        }

        /** Of all the chunks that it has made of single entries. */
        Extent sealed() {
            return sealed;
        }

        /** For one that only measures. It drops all its chunks but the last, which the next is compressed against. */
        void forget() {
            List<Chunk> earlier = chunks.subList(0, Math.max(0, chunks.size() - 1));
            Reservation.giveBack(weigh(earlier));
            earlier.clear();
        }

        List<Chunk> finish() {
            seal();
            return chunks;
        }

        private void add(Entry entry, Size size) {
            open.add(entry);
            openBytes += entry.json().length;
            if (size.isReachedBy(openBytes, open.size())) {
                seal();
            }
        }

        private void seal() {
            if (!open.isEmpty()) {
                chunks.add(lasting(lastOf(chunks), open));
                Reservation.take(chunks.getLast().weight());
                sealed = sealed.plus(Extent.of(List.of(chunks.getLast())));
                open.clear();
                openBytes = 0;
            }
        }
    }

    /** Puts entries after some chunks. The small chunks at the end are joined with them once they make a large one. */
    static List<Chunk> extend(List<Chunk> chunks, List<Entry> entries) {
        int start = chunks.size();
        long bytes = Entry.length(entries);
        int count = entries.size();
        while (start > 0
                && !Size.LARGE.isReachedBy(bytes, count)
                && !chunks.get(start - 1).isLarge()) {
            bytes += chunks.get(--start).length();
            count += chunks.get(start).size();
        }
        int kept = Size.LARGE.isReachedBy(bytes, count) ? start : chunks.size();
        Cutter cutter = new Cutter(chunks.subList(0, kept));
        chunks.subList(kept, chunks.size()).forEach(chunk -> chunk.entries().forEach(cutter::add));
        entries.forEach(cutter::add);
        return cutter.finish();
    }

    static @Nullable Chunk lastOf(List<Chunk> chunks) {
        return chunks.isEmpty() ? null : chunks.getLast();
    }

    /** @param previous the chunk that it will follow, if that is known */
    private static Chunk lasting(@Nullable Chunk previous, List<Entry> entries) {
        return of(previous, entries, Segment::after);
    }

    /** For entries that the next commit will change. */
    private static Chunk passing(List<Entry> entries) {
        return of(null, entries, (before, text) -> Segment.quicklyAfter(before, List.of(text)));
    }

    /** The text that such a chunk would have. Nothing follows a list's tail, so it needs no more. */
    static Segment ofTail(@Nullable Chunk previous, List<Entry> entries) {
        return Segment.quicklyAfter(endingOf(previous), joined(previous != null, entries));
    }

    /** The same for a tail whose first so many entries have been compressed already. */
    static Segment ofTail(Segment start, int count, List<Entry> entries) {
        byte[] text = Content.of(joined(false, entries.subList(Math.max(0, count - ENDING_ENTRIES), count)))
                .bytes();
        byte[] ending = Arrays.copyOfRange(text, Math.max(0, text.length - MAX_ENDING_BYTES), text.length);
        return start.followedBy(Segment.quicklyAfter(ending, joined(true, entries.subList(count, entries.size()))));
    }

    private static List<byte[]> joined(boolean startsWithComma, List<Entry> entries) {
        List<byte[]> text = new ArrayList<>(2 * entries.size());
        for (Entry entry : entries) {
            if (startsWithComma || !text.isEmpty()) {
                text.add(COMMA);
            }
            text.add(entry.json());
        }
        return text;
    }

    private static byte[] endingOf(@Nullable Chunk chunk) {
        return chunk == null ? new byte[0] : chunk.ending;
    }

    /** For entries that are read once and not sent. */
    static Chunk uncompressed(List<Entry> entries) {
        return of(null, entries, (_, text) -> Segment.plain(text));
    }

    private static Chunk of(@Nullable Chunk previous, List<Entry> entries, BiFunction<byte[], byte[], Segment> encode) {
        int start = previous == null ? 0 : 1;
        int count = entries.size();
        long[] ordinals = new long[count];
        long[] snapshotIds = new long[count];
        int[] ends = new int[count];
        ByteBuffer out = ByteBuffer.allocate(Math.toIntExact(start + Entry.length(entries) + count - 1));
        for (int i = 0; i < count; i++) {
            Entry entry = entries.get(i);
            if (i > 0 || start > 0) {
                out.put((byte) ',');
            }
            ordinals[i] = entry.ordinal();
            snapshotIds[i] = entry.snapshotId();
            ends[i] = out.put(entry.json()).position();
        }
        byte[] text = out.array();
        int endingStart = count > ENDING_ENTRIES ? ends[count - ENDING_ENTRIES - 1] + 1 : start;
        return new Chunk(
                ordinals,
                snapshotIds,
                ends,
                encode.apply(endingOf(previous), text),
                Arrays.copyOfRange(text, Math.max(endingStart, text.length - MAX_ENDING_BYTES), text.length));
    }

    boolean mayFollow(@Nullable Chunk previous) {
        return mayFollow(segment, previous);
    }

    static boolean mayFollow(Segment segment, @Nullable Chunk previous) {
        return segment.standsAlone() || (previous != null && Arrays.equals(previous.ending, segment.before()));
    }

    int size() {
        return ordinals.length;
    }

    long first() {
        return ordinals[0];
    }

    long last() {
        return ordinals[size() - 1];
    }

    /** Their entries. */
    static int count(List<Chunk> chunks) {
        int count = 0;
        for (Chunk chunk : chunks) {
            count += chunk.size();
        }
        return count;
    }

    static long weigh(List<Chunk> chunks) {
        long weight = 0;
        for (Chunk chunk : chunks) {
            weight += chunk.weight();
        }
        return weight;
    }

    long weight() {
        return 240 + 20L * size() + segment.size() + ending.length;
    }

    List<Entry> entries() {
        byte[] text = segment.text();
        List<Entry> entries = new ArrayList<>(size());
        for (int i = 0; i < size(); i++) {
            int start = i == 0 ? start() : ends[i - 1] + 1;
            entries.add(new Entry(ordinals[i], snapshotIds[i], Arrays.copyOfRange(text, start, ends[i])));
        }
        return entries;
    }

    private boolean isLarge() {
        return Size.LARGE.isReachedBy(length(), size());
    }

    private int start() {
        return segment.standsAlone() ? 0 : 1;
    }

    /** Of its entries' text, without the commas. */
    private int length() {
        return segment.length() - start() - (size() - 1);
    }
}
