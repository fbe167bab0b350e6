package io.waybill.ledger.raft;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.util.StorageOptionsFactory;
import java.nio.file.Path;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDB;

/** Where and why JRaft's defaults do not suit us. */
final class EngineSettings extends DefaultJRaftServiceFactory {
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

    static NodeOptions apply(NodeOptions options, RaftConfig config, Path directory) {
        directory.toFile().mkdirs();
        options.setServiceFactory(new EngineSettings());
        options.setLogUri(directory.resolve("log").toString());
        options.setRaftMetaUri(directory.resolve("vote").toString());
        options.setSnapshotUri(directory.resolve("checkpoints").toString());
        if (config.founders.contains(config.self)) {
            options.setInitialConf(Peers.configuration(config.founders));
        }
        options.setElectionTimeoutMs(Math.toIntExact(config.electionTimeout.toMillis()));
        options.setSnapshotIntervalSecs((int) MINUTES.toSeconds(30));
        options.setFilterBeforeCopyRemote(true);
        options.setRpcDefaultTimeout(2000);
        options.setRpcInstallSnapshotTimeout((int) HOURS.toMillis(12));
        options.setRpcProcessorThreadPoolSize(12);
        options.setTimerPoolSize(2);
        options.setDisableCli(true);
        tune(options.getRaftOptions());
        return options;
    }

    private static void tune(RaftOptions options) {
        options.setSyncMeta(true);
        options.setEnableLogEntryChecksum(true);
        options.setOpenStatistics(false);
        options.setMaxElectionDelayMs(75);
        options.setMaxAppendBufferSize(8 << 20);
        options.setMaxReplicatorInflightMsgs(64);
        options.setMaxLogsInMemoryBytes(256 << 20);
        options.setMaxByteCountPerRpc(2 << 20);
    }

    @Override
    public SnapshotStorage createSnapshotStorage(NodeOptions options) {
        return new CheckpointStorage(options);
    }

    @Override
    public LogStorage createLogStorage(String uri, RaftOptions options) {
        return new RocksDBLogStorage(uri, options) {
            // JRaft's own reset leaves a placeholder entry of term 0, on which it fails if it restarts then.
            @Override
            public boolean reset(long nextIndex) {
                return truncateSuffix(nextIndex - 1) && truncatePrefix(nextIndex);
            }
        };
    }
}
