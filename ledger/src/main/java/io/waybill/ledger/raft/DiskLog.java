package io.waybill.ledger.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.util.StorageOptionsFactory;
import java.util.List;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDB;

/** JRaft's log on RocksDB, which syncs before an entry is acknowledged. */
final class DiskLog extends RocksDBLogStorage {
    static {
        RocksDB.loadLibrary();
        // The log is written once, in order, and soon dropped: compressing it or holding much in memory buys nothing.
        StorageOptionsFactory.registerRocksDBColumnFamilyOptions(
                RocksDBLogStorage.class,
                new ColumnFamilyOptions()
                        .setCompressionType(CompressionType.NO_COMPRESSION)
                        .setWriteBufferSize(32 << 20)
                        .setMaxWriteBufferNumber(4));
        StorageOptionsFactory.registerRocksDBOptions(
                RocksDBLogStorage.class,
                StorageOptionsFactory.getDefaultRocksDBOptions()
                        .setMaxTotalWalSize(128 << 20)
                        .setBytesPerSync(1 << 20)
                        .setKeepLogFileNum(3));
    }

    private volatile List<LogEntry> newest = List.of();

    DiskLog(String path, RaftOptions options) {
        super(path, options);
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
        int appended = super.appendEntries(entries);
        newest = List.copyOf(entries.subList(0, appended));
        return appended;
    }

    /** Every heartbeat and append reads the entry before it, however large, just for its term. */
    @Override
    public LogEntry getEntry(long index) {
        List<LogEntry> kept = newest;
        long offset = kept.isEmpty() ? -1 : index - kept.getFirst().getId().getIndex();
        return offset >= 0 && offset < kept.size() ? kept.get((int) offset) : super.getEntry(index);
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
        newest = List.of();
        return super.truncateSuffix(lastIndexKept);
    }

    /** JRaft's own reset leaves a placeholder entry of term 0, on which it fails if it restarts then. */
    @Override
    public boolean reset(long nextIndex) {
        return truncateSuffix(nextIndex - 1) && truncatePrefix(nextIndex);
    }
}
