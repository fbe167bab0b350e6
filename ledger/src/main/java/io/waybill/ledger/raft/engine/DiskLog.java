package io.waybill.ledger.raft.engine;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.util.StorageOptionsFactory;
import com.google.common.primitives.Longs;
import io.waybill.ledger.raft.LogSyncs;
import io.waybill.ledger.raft.MachineClock;
import io.waybill.ledger.store.BackgroundWrites;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** JRaft's log on RocksDB, which syncs before an entry is acknowledged. */
final class DiskLog extends RocksDBLogStorage {
    static {
        // The log is written once, in order, and soon dropped: compressing it or holding much in memory buys nothing.
        StorageOptionsFactory.registerRocksDBColumnFamilyOptions(
                RocksDBLogStorage.class,
                new ColumnFamilyOptions()
                        .setCompressionType(CompressionType.NO_COMPRESSION)
                        .setWriteBufferSize(32 << 20)
                        .setMaxWriteBufferNumber(4));
        StorageOptionsFactory.registerRocksDBOptions(
                RocksDBLogStorage.class,
                BackgroundWrites.pace(StorageOptionsFactory.getDefaultRocksDBOptions())
                        .setMaxTotalWalSize(128 << 20)
                        // Syncing over a file's old blocks changes no metadata, and takes less than half as long.
                        .setRecycleLogFileNum(4)
                        .setKeepLogFileNum(3));
    }

    private static final Logger LOG = LoggerFactory.getLogger(DiskLog.class);
    private static final Internal<RocksDBLogStorage, RocksDB> DATABASE =
            Internal.of(RocksDBLogStorage.class, "db", RocksDB.class);
    private static final Internal<RocksDBLogStorage, ColumnFamilyHandle> ENTRIES = family("defaultHandle");
    private static final Internal<RocksDBLogStorage, ColumnFamilyHandle> MEMBERS = family("confHandle");
    private static final Internal<RocksDBLogStorage, ReadOptions> IN_ORDER =
            Internal.of(RocksDBLogStorage.class, "totalOrderReadOptions", ReadOptions.class);
    private static final int TAIL_ENTRIES = 1000;
    private static final int TAIL_BYTES = 8 << 20;

    /** JRaft forgets an entry once it is applied, and then reads it back for each slower node, or just for its term. */
    private final Map<Long, LogEntry> tail = new ConcurrentHashMap<>();

    private final Deque<LogEntry> tailInOrder = new ArrayDeque<>();
    private final String path;
    private final MachineClock clock;
    private final LogSyncs syncs;
    private final Consumer<String> halt;
    private long tailBytes;

    DiskLog(String path, RaftOptions options, MachineClock clock, LogSyncs syncs, Consumer<String> halt) {
        super(path, options);
        this.path = path;
        this.clock = clock;
        this.syncs = syncs;
        this.halt = halt;
    }

    /** JRaft takes a block that it cannot read for the end of the log, or of its changes of members. */
    @Override
    public boolean init(LogStorageOptions options) {
        // Without this file, a failed open leaves a new, empty database, which would pass for the intact log.
        boolean existed = Files.exists(Path.of(path, "CURRENT"));
        if (super.init(options)) {
            if (wasReadWhole(options)) {
                return true;
            }
            shutdown();
        }
        checkState(
                !(existed && isIntact()),
                "Cannot read or write the log in %s, though its files are intact. The lines logged before say why",
                path);
        return false;
    }

    /** JRaft does not say why its log did not open, and a write that failed is no reason to set the data aside. */
    private boolean isIntact() {
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        try (Options listing = new Options();
                DBOptions options = new DBOptions();
                ColumnFamilyOptions family = new ColumnFamilyOptions();
                RocksDB log = RocksDB.openReadOnly(
                        options,
                        path,
                        RocksDB.listColumnFamilies(listing, path).stream()
                                .map(name -> new ColumnFamilyDescriptor(name, family))
                                .toList(),
                        handles)) {
            handles.forEach(ColumnFamilyHandle::close);
            log.verifyChecksum();
            return true;
        } catch (RocksDBException | IllegalArgumentException e) { // The second, if no family could be listed.
            LOG.error("Cannot read the log", e);
            return false;
        }
    }

    private boolean wasReadWhole(LogStorageOptions options) {
        try (RocksIterator members = iterator(MEMBERS);
                RocksIterator entries = iterator(ENTRIES)) {
            long lastChange = 0;
            for (members.seekToFirst(); members.isValid(); members.next()) {
                lastChange = members.key().length == Long.BYTES ? Longs.fromByteArray(members.key()) : lastChange;
            }
            members.status();
            entries.seekToFirst();
            entries.status();
            var _ = lastIndex();
            // A read can also fail once, and succeed the next time.
            return lastChange
                    <= options.getConfigurationManager()
                            .getLastConfiguration()
                            .getId()
                            .getIndex();
        } catch (RocksDBException e) {
            LOG.error("Cannot read the log", e);
            return false;
        }
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
        long start = clock.nanoTime();
        int appended = super.appendEntries(entries);
        syncs.add(clock.nanoTime() - start);
        if (appended < entries.size()) {
            askWhyWritesFail();
        }
        entries.subList(0, appended).forEach(this::remember);
        return appended;
    }

    @Override
    public LogEntry getEntry(long index) {
        LogEntry recent = tail.get(index);
        return recent != null ? recent : super.getEntry(index);
    }

    /** JRaft's own takes two writes, and a crash between them would keep a change of members that the log has lost. */
    @Override
    public boolean truncateSuffix(long lastIndexKept) {
        tail.clear();
        tailInOrder.clear();
        tailBytes = 0;
        byte[] from = getKeyBytes(lastIndexKept + 1);
        try (WriteBatch both = new WriteBatch();
                WriteOptions synced = new WriteOptions().setSync(true)) {
            byte[] to = getKeyBytes(Math.max(lastIndexKept, lastIndex()) + 1);
            both.deleteRange(ENTRIES.get(this), from, to);
            both.deleteRange(MEMBERS.get(this), from, to);
            DATABASE.get(this).write(synced, both);
            return true;
        } catch (RocksDBException e) {
            LOG.error("Cannot truncate the log", e);
            haltIfDamage(e);
            return false;
        }
    }

    /** JRaft's own reset leaves a placeholder entry of term 0, on which it fails if it restarts then. */
    @Override
    public boolean reset(long nextIndex) {
        return truncateSuffix(nextIndex - 1) && truncatePrefix(nextIndex);
    }

    private long lastIndex() throws RocksDBException {
        try (RocksIterator entries = iterator(ENTRIES)) {
            entries.seekToLast();
            entries.status();
            return entries.isValid() ? Longs.fromByteArray(entries.key()) : 0;
        }
    }

    private RocksIterator iterator(Internal<RocksDBLogStorage, ColumnFamilyHandle> family) {
        return DATABASE.get(this).newIterator(family.get(this), IN_ORDER.get(this));
    }

    /** Once a compaction has met damage, RocksDB refuses every write and says why. JRaft does not pass that on. */
    private void askWhyWritesFail() {
        try (WriteBatch nothing = new WriteBatch();
                WriteOptions options = new WriteOptions()) {
            DATABASE.get(this).write(options, nothing);
        } catch (RocksDBException e) {
            haltIfDamage(e);
        }
    }

    private void haltIfDamage(RocksDBException failure) {
        if (failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Corruption) {
            halt.accept("The log is damaged: " + failure.getMessage());
        }
    }

    private void remember(LogEntry entry) {
        tail.put(entry.getId().getIndex(), entry);
        tailInOrder.add(entry);
        tailBytes += bytes(entry);
        while (tailInOrder.size() > TAIL_ENTRIES || (tailBytes > TAIL_BYTES && tailInOrder.size() > 1)) {
            LogEntry oldest = tailInOrder.remove();
            tail.remove(oldest.getId().getIndex());
            tailBytes -= bytes(oldest);
        }
    }

    private static Internal<RocksDBLogStorage, ColumnFamilyHandle> family(String field) {
        return Internal.of(RocksDBLogStorage.class, field, ColumnFamilyHandle.class);
    }

    private static int bytes(LogEntry entry) {
        return entry.getData() == null ? 0 : entry.getData().capacity();
    }
}
