package io.waybill.ledger.store;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import io.waybill.ledger.Edit;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * A replica on disk. It never syncs while applying: a crash takes it back to an earlier position, no earlier than its
 * last checkpoint, and the log is applied again from there. A failure of the disk is an UncheckedIOException, after
 * which the node must halt.
 */
public final class Store extends Replica implements AutoCloseable {
    /**
     * Estimates, which include what has expired but is not yet erased. Bytes are on disk unless they say otherwise.
     *
     * @param reads the gets and scans that reached RocksDB, since the content was last opened or replaced
     */
    public record Stats(
            long keys, long keyBytes, long keyMemoryBytes, long notes, long noteBytes, long rowBytes, long reads) {}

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

    /** Tells a listener, which must not block, whenever a read or a write meets damage. The call fails too. */
    public void onDamage(Consumer<DamageException> listener) {
        disk.onDamage = listener;
    }

    /** Reads every block against its checksum. */
    public void checkBlocks() {
        disk.use(Database::verifyChecksums);
    }

    /** Edits a restored store before its log begins, and has it refuse these unknown keys and all from before a time. */
    public synchronized void prepare(Collection<UUID> keys, long untilMillis, List<Edit.Put> rows) {
        checkState(appliedIndex() == 0, "Only the log may change a store once it has begun");
        amend(keys, untilMillis, rows);
    }

    /** The same for a store that is still to be {@linkplain #rewind rewound}. */
    public synchronized void amend(Collection<UUID> keys, long untilMillis, List<Edit.Put> rows) {
        writes.drain();
        replace(() -> disk.use(database -> {
            Batch batch = new Batch();
            rows.forEach(row -> batch.put(Space.ROWS, row.key(), row.value()));
            keys.forEach(key -> KeyRecords.expire(database, batch, key));
            Position.of(database).losingKeysUntil(untilMillis).writeTo(batch);
            database.write(batch);
        }));
    }

    void restore(Path backup) {
        replace(() -> disk.replace(backup, false, copy -> {
            copy.verifyChecksums();
            rewind(copy);
        }));
    }

    /** Makes the content the start of a new log. The store must be closed next. */
    void rewind() {
        writes.drain();
        disk.use(Store::rewind);
    }

    private static void rewind(Database database) {
        Batch batch = new Batch();
        Position.restoredFrom(database).writeTo(batch);
        database.write(batch);
        database.flush();
    }

    /**
     * Saves the store into a new, flat directory on the same file system, mostly as hard links. It waits for a flush,
     * so call it beside {@link #apply}: it then holds one position, at or after that of the call.
     */
    public void checkpoint(Path directory) {
        writes.drain();
        disk.use(database -> database.checkpoint(directory));
        Disk.run(directory, () -> Inventory.write(directory, false));
    }

    /** Replaces the content with that of a checkpoint on the same file system, which is left as it is. */
    public synchronized void install(Path checkpoint) {
        writes.drain();
        replace(() -> disk.replace(checkpoint, true, staged -> {
            Position.raiseFormat(staged);
            advanceTime(Position.of(staged).timeMillis());
        }));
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
                database.property("live-sst-files-size", Space.ROWS),
                database.reads.sum()));
    }

    void ingestKeys(List<Path> files) {
        disk.use(database -> database.ingestKeys(files));
    }

    @Override
    public synchronized void close() {
        writes.close();
        disk.close();
    }

    /** Whether {@link #raiseFormat} has been called for this store, or a checkpoint installed. */
    public boolean hasThisFormat() {
        byte[] position =
                disk.with(database -> requireNonNullElse(database.get(Space.POSITION, Position.KEY), new byte[1]));
        return position[0] == Position.FORMAT;
    }

    /** Makes earlier releases refuse this store from now on, even after a crash. */
    public synchronized void raiseFormat() {
        writes.drain();
        disk.use(Position::raiseFormat);
    }
}
