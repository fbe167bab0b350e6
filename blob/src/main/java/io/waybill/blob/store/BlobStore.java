package io.waybill.blob.store;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Durable objects by name. A write's future completes once it is synced and every reader can see it. */
public final class BlobStore implements AutoCloseable {
    public static final int MAX_OBJECT_BYTES = 1 << 30;
    private static final int MOVES_AT_ONCE = 1024;

    private final Segments segments;
    private final Index index;
    private final Appender appender;

    /** Opens a store, recovering from a crash if need be. A segment is closed once it passes the given size. */
    public BlobStore(Path directory, int segmentBytes) throws IOException {
        // The index comes first because it locks the directory.
        index = new Index(Files.createDirectories(directory).resolve("index"));
        segments = new Segments(directory.resolve("segments"));
        appender = new Appender(segments, index, segmentBytes);
    }

    /** Completes with the body's checksum, or with null if the object exists and may not be overwritten. */
    public CompletableFuture<@Nullable Integer> put(String name, List<ByteBuffer> body, boolean overwrite) {
        Entry entry = Entry.object(name, body);
        return appender.append(entry, existing -> overwrite || existing == null)
                .thenApply(applied -> applied ? entry.checksum() : null);
    }

    public CompletableFuture<?> delete(List<String> names) {
        return allOf(names.stream()
                .map(name -> appender.append(Entry.deletion(name), Objects::nonNull))
                .toList());
    }

    public @Nullable Blob find(String name) {
        return index.find(name);
    }

    /** Fails if the blob was found before {@link #reclaim} moved it: find it again. */
    public byte[] read(Blob blob, int from, int length) throws IOException {
        return segments.read(blob, from, length);
    }

    /** The blob's bytes, off the heap, for as long as the arena is open. */
    public ByteBuffer map(Blob blob, Arena arena) throws IOException {
        return segments.map(blob.segment(), blob.offset(), blob.length(), arena);
    }

    /** The file that holds the blob, for sending a large one without copying it. */
    public Path fileOf(Blob blob) {
        return segments.pathOf(blob.segment());
    }

    /** Lists names that have the (non-empty) prefix and come after the given name or folder. */
    public Listing list(String prefix, String delimiter, String after, int limit) {
        return index.list(prefix, delimiter, after, limit);
    }

    /** Deletes the closed segments that are mostly garbage, after appending their live objects again. */
    public synchronized void reclaim() throws IOException {
        List<Integer> emptied = new ArrayList<>();
        for (int segment : segments.numbers().headSet(index.progress().segment())) {
            long live = index.liveBytes(segment);
            if (live > 0 && live < segments.sizeOf(segment) / 2) {
                evacuate(segment);
            }
            if (index.liveBytes(segment) == 0) {
                emptied.add(segment);
            }
        }
        if (!emptied.isEmpty()) {
            // A replay must not need them, for their deletions any more than for their objects.
            index.flush();
        }
        for (int segment : emptied) {
            segments.delete(segment);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        appender.close();
        index.close();
        segments.close();
    }

    private void evacuate(int segment) throws IOException {
        record Move(Entry entry, Blob from) {}
        try (Arena arena = Arena.ofShared()) {
            List<Move> moves = new ArrayList<>();
            segments.scan(segment, 0, arena, (entry, place) -> {
                if (place.equals(index.find(entry.name()))) {
                    moves.add(new Move(entry, place));
                }
            });
            for (List<Move> some : Lists.partition(moves, MOVES_AT_ONCE)) {
                allOf(some.stream()
                                .map(move -> appender.append(move.entry(), move.from()::equals))
                                .toList())
                        .join();
            }
        }
    }

    private static CompletableFuture<?> allOf(List<CompletableFuture<Boolean>> writes) {
        return CompletableFuture.allOf(writes.toArray(CompletableFuture[]::new));
    }
}
