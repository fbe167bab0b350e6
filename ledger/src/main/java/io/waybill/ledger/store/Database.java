package io.waybill.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.MachineClock;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** One open RocksDB directory, with a column family for each space. It must not be used once it is closed. */
final class Database implements Backend, AutoCloseable {
    private static final int MAX_KEYS_OF_A_RANGE = 2000;

    /** It uses only the heap, so it may be asked while the database closes. */
    final ReadCache cache = new ReadCache();

    /** Counts the gets and scans that have reached RocksDB. */
    final LongAdder reads = new LongAdder();

    private final Path directory;
    private final RocksDB db;
    private final Map<Space, ColumnFamilyHandle> families = new EnumMap<>(Space.class);
    private final int[] familyIds;
    private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
    private final Reader newest = new Reader(new ReadOptions());
    private final FlushSchedule flushes = new FlushSchedule(MachineClock.REAL_TIME.nanoTime());
    private volatile boolean scansCancelled;

    private Database(Path directory, RocksDB db, List<ColumnFamilyHandle> handles) {
        this.directory = directory;
        this.db = db;
        this.familyIds = handles.stream().mapToInt(ColumnFamilyHandle::getID).toArray();
        var handle = handles.iterator();
        for (Space space : Space.values()) {
            families.put(space, handle.next());
        }
    }

    static Database open(Path directory, boolean readOnly) {
        List<ColumnFamilyDescriptor> descriptors =
                Arrays.stream(Space.values()).map(Database::describe).toList();
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        RocksDB db = Disk.call(
                directory,
                () -> readOnly
                        ? RocksDB.openReadOnly(Tuning.DATABASE, directory.toString(), descriptors, handles)
                        : RocksDB.open(Tuning.DATABASE, directory.toString(), descriptors, handles));
        Database database = new Database(directory, db, handles);
        try {
            Position.of(database); // refuses another format
            Tuning.FILTER_BYTES.forEach(database::startFiltering);
            return database;
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
        return newest.get(space, key);
    }

    @Override
    public void scan(Space space, byte[] from, byte @Nullable [] to, BiPredicate<byte[], byte[]> visitor) {
        newest.scan(space, from, to, visitor);
    }

    @Override
    public void write(Batch batch) {
        write(batch.changes());
    }

    /** Stores all of the changes or none. */
    void write(List<Change> changes) {
        List<Change> compacted = WriteBatches.compact(changes);
        List<Change> byKey = withRangesByKey(compacted);
        try (WriteBatch encoded = WriteBatches.encode(compacted, space -> familyIds[space.ordinal()])) {
            db.write(unlogged, encoded);
            if (flushes.isDueAfter(encoded.getDataSize(), MachineClock.REAL_TIME.nanoTime())) {
                flush(false);
            }
        } catch (RocksDBException e) {
            throw Disk.failure(directory, e);
        }
        cache.update(byKey, this);
    }

    /** The caches go by hashes, and would have to forget everything whenever a table is erased. So they are told a short range's keys. */
    private List<Change> withRangesByKey(List<Change> changes) {
        List<Change> byKey = new ArrayList<>(changes.size());
        for (Change change : changes) {
            if (change.end == null) {
                byKey.add(change);
                continue;
            }
            List<byte[]> keys = new ArrayList<>();
            scan(change.space, change.key, change.end, (key, _) -> keys.add(key) && keys.size() <= MAX_KEYS_OF_A_RANGE);
            byKey.stream()
                    .filter(earlier -> earlier.value != null && change.covers(earlier.space, earlier.key))
                    .forEach(earlier -> keys.add(earlier.key));
            if (keys.size() > MAX_KEYS_OF_A_RANGE) {
                byKey.add(change);
            } else {
                keys.forEach(key -> byKey.add(new Change(change.space, key, null, null)));
            }
        }
        return byKey;
    }

    @Override
    public <T> T frozen(Function<View, T> reader) {
        try (Frozen snapshot = freeze()) {
            return reader.apply(snapshot.view());
        }
    }

    Frozen freeze() {
        return new Frozen();
    }

    @Override
    public Position durablePosition() {
        try (ReadOptions flushed = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER)) {
            return Position.of(new Reader(flushed));
        }
    }

    @Override
    public void discard(Space space, byte[] before) {
        run(() -> db.deleteFilesInRanges(family(space), List.of(START, before), false));
        cache.discard(space, before);
    }

    void flush() {
        flush(true);
    }

    private void flush(boolean waits) {
        try (FlushOptions options = new FlushOptions().setWaitForFlush(waits).setAllowWriteStall(!waits)) {
            run(() -> db.flush(options, List.copyOf(families.values())));
        }
    }

    void checkpoint(Path target) {
        try (Checkpoint checkpoint = Checkpoint.create(db)) {
            run(() -> checkpoint.createCheckpoint(target.toString()));
        }
    }

    /** Hard-links sorted files of key records in. */
    void ingestKeys(List<Path> files) {
        cache.stopFiltering(Space.KEYS);
        try (IngestExternalFileOptions linking = new IngestExternalFileOptions().setMoveFiles(true)) {
            run(() -> db.ingestExternalFile(
                    family(Space.KEYS), files.stream().map(Path::toString).toList(), linking));
        }
    }

    void verifyChecksums() {
        run(db::verifyChecksum);
    }

    Set<String> tableFiles() {
        return db.getLiveFilesMetaData().stream()
                .map(file -> new File(file.fileName()).getName())
                .collect(toSet());
    }

    /** The sum of one of RocksDB's numeric properties over some spaces. */
    long property(String name, Space... spaces) {
        return Arrays.stream(spaces)
                .mapToLong(space -> Disk.call(directory, () -> db.getLongProperty(family(space), "rocksdb." + name)))
                .sum();
    }

    /** Makes scans fail from now on, so that closing does not have to wait for a long one. */
    void cancelScans() {
        scansCancelled = true;
    }

    /** Closes, after RocksDB has flushed what it held in memory. */
    @Override
    public void close() {
        db.close();
        unlogged.close();
        newest.options.close();
    }

    /** A database that has just opened has all its keys in files, whose bounds are known without reading a block. */
    private void startFiltering(Space space, long budgetBytes) {
        NavigableSet<byte[]> bounds = new TreeSet<>(Arrays::compareUnsigned);
        for (LevelMetaData level : db.getColumnFamilyMetaData(family(space)).levels()) {
            level.files().forEach(file -> bounds.addAll(List.of(file.smallestKey(), file.largestKey())));
        }
        byte[] first = bounds.isEmpty() ? null : bounds.first();
        cache.startFiltering(space, new PeriodFilters(budgetBytes, first, bounds.pollLast()));
    }

    private ColumnFamilyHandle family(Space space) {
        return Objects.requireNonNull(families.get(space));
    }

    private static ColumnFamilyDescriptor describe(Space space) {
        String name = space == Space.POSITION ? "default" : space.name().toLowerCase(Locale.ROOT);
        return new ColumnFamilyDescriptor(name.getBytes(UTF_8), Tuning.of(space));
    }

    private void run(Disk.Step step) {
        Disk.run(directory, step);
    }

    /** Whether all keys in a range have the prefix by which the filters go. For any other range they would hide keys. */
    private static boolean hasOnePrefix(byte[] from, byte @Nullable [] to) {
        return to != null
                && Math.min(from.length, to.length) >= Tuning.PREFIX_BYTES
                && Arrays.equals(from, 0, Tuning.PREFIX_BYTES, to, 0, Tuning.PREFIX_BYTES);
    }

    /** The content at one moment. */
    final class Frozen implements AutoCloseable {
        private final Snapshot snapshot = db.getSnapshot();
        private final ReadOptions options = new ReadOptions().setSnapshot(snapshot);

        View view() {
            return new Reader(options);
        }

        @Override
        public void close() {
            options.close();
            db.releaseSnapshot(snapshot);
        }
    }

    private final class Reader implements View {
        private final ReadOptions options;

        Reader(ReadOptions options) {
            this.options = options;
        }

        @Override
        public byte @Nullable [] get(Space space, byte[] key) {
            reads.increment();
            try {
                return db.get(family(space), options, key);
            } catch (RocksDBException e) {
                throw Disk.failure(directory, e);
            }
        }

        @Override
        public void scan(Space space, byte[] from, byte @Nullable [] to, BiPredicate<byte[], byte[]> visitor) {
            if (to != null && Arrays.compareUnsigned(from, to) >= 0) {
                return;
            }
            reads.increment();
            // A scan to the end of a space reads everything once, and would only flush the cache.
            try (Slice end = to == null ? null : new Slice(to);
                    ReadOptions bounded = new ReadOptions(options)
                            .setFillCache(end != null)
                            .setTotalOrderSeek(!hasOnePrefix(from, to));
                    RocksIterator rows =
                            db.newIterator(family(space), end == null ? bounded : bounded.setIterateUpperBound(end))) {
                for (rows.seek(from); rows.isValid() && visitor.test(rows.key(), rows.value()); rows.next()) {
                    if (scansCancelled) {
                        throw new UnavailableException("This node's copy of the ledger is being replaced or closed");
                    }
                }
                run(rows::status);
            }
        }
    }
}
