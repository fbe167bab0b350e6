package io.waybill.ledger.store;

import static com.google.common.base.Preconditions.checkState;

import java.nio.file.Path;
import java.util.List;

/**
 * A replica on disk. It never syncs while applying: a crash takes it back to an earlier position, no earlier than its
 * last checkpoint, and the log is applied again from there. A failure of the disk is an UncheckedIOException, after
 * which the node must halt.
 */
public final class Store extends Replica implements AutoCloseable {
    /** Estimates, which include what has expired but is not yet erased. Bytes are on disk unless they say otherwise. */
    public record Stats(long keys, long keyBytes, long keyMemoryBytes, long notes, long noteBytes, long rowBytes) {}

    private final DiskBackend disk;
    private final WriteBehind writes;

    private Store(DiskBackend disk, WriteBehind writes) {
        super(writes);
        this.writes = writes;
        this.disk = disk;
    }

    /** Opens the store in a directory, or creates an empty one. */
    public static Store open(Path directory) {
        DiskBackend disk = new DiskBackend(directory);
        return new Store(disk, new WriteBehind(disk));
    }

    /** Reads every block of a checkpoint against its checksum, changing nothing, and says what it holds. */
    public static Digest verify(Path checkpoint) {
        try (Database database = Database.open(checkpoint, true)) {
            database.verifyChecksums();
            return Digest.of(database);
        }
    }

    /**
     * Fills a new store from a copy of a checkpoint, at index 0 of a new log. From then on, unknown keys that were
     * minted before the restore are expired, since their outcome may be lost.
     *
     * @param restoredAtMillis must be the same on every node of the new cluster
     */
    public static void restore(Path checkpoint, Path directory, long restoredAtMillis) {
        try (Store store = open(directory)) {
            checkState(store.timeMillis() == 0, "%s already holds a ledger", directory);
            store.disk.replace(checkpoint, false, copy -> {
                copy.verifyChecksums();
                Position saved = Position.of(copy);
                Batch batch = new Batch(copy);
                new Position(0, saved.timeMillis(), Math.max(saved.timeMillis(), restoredAtMillis)).writeTo(batch);
                copy.write(batch);
                copy.flush();
            });
        }
    }

    /**
     * Saves the store into a new, flat directory on the same file system, mostly as hard links. It waits for a flush,
     * so call it beside {@link #apply}: it then holds one position, at or after that of the call.
     */
    public void checkpoint(Path directory) {
        writes.drain();
        disk.use(database -> database.checkpoint(directory));
    }

    /** Replaces the content with that of a checkpoint on the same file system, which is left as it is. */
    public synchronized void install(Path checkpoint) {
        writes.drain();
        disk.replace(checkpoint, true, staged -> advanceTime(Position.of(staged).timeMillis()));
        reload();
    }

    public Stats stats() {
        Space[] keys = {Space.KEYS, Space.LATE_KEYS};
        return disk.with(database -> new Stats(
                database.property("estimate-num-keys", keys),
                database.property("live-sst-files-size", keys),
                database.property("estimate-table-readers-mem", keys)
                        + database.property("size-all-mem-tables", keys)
                        + database.property("block-cache-usage", Space.KEYS),
                database.property("estimate-num-keys", Space.NOTES),
                database.property("live-sst-files-size", Space.NOTES),
                database.property("live-sst-files-size", Space.ROWS)));
    }

    void ingestKeys(List<Path> files) {
        disk.use(database -> database.ingest(Space.KEYS, files));
    }

    @Override
    public synchronized void close() {
        writes.close();
        disk.close();
    }
}
