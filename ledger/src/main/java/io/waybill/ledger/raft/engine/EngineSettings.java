package io.waybill.ledger.raft.engine;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.core.ElectionPriority;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timer;
import io.waybill.ledger.raft.LogSyncs;
import io.waybill.ledger.raft.MachineClock;
import io.waybill.ledger.raft.RaftConfig;
import io.waybill.ledger.store.OwnerOnly;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Where and why JRaft's defaults do not suit us. */
public final class EngineSettings extends DefaultJRaftServiceFactory {
    /** Named in META-INF/services. JRaft's four timers would each wake every millisecond. */
    @SPI(priority = 1)
    public static final class Timers extends DefaultRaftTimerFactory {
        @Override
        public Timer createTimer(String name) {
            return new DefaultTimer(1, name);
        }
    }

    public final LogSyncs syncs = new LogSyncs();

    private final MachineClock clock;
    private final OfferCheck offerCheck;
    private final Consumer<String> halt;

    public EngineSettings(MachineClock clock, OfferCheck offerCheck, Consumer<String> halt) {
        this.clock = clock;
        this.halt = halt;
        this.offerCheck = offerCheck;
    }

    public NodeOptions apply(NodeOptions options, RaftConfig config, Path directory) {
        directory.toFile().mkdirs();
        OwnerOnly.restrict(directory);
        options.setServiceFactory(this);
        options.setLogUri(directory.resolve("log").toString());
        options.setRaftMetaUri(directory.resolve("vote").toString());
        options.setSnapshotUri(directory.resolve("checkpoints").toString());
        // Until the disk guard has spoken, the node knows no voters that its log does not name, and does not stand.
        options.setElectionPriority(ElectionPriority.NotElected);
        options.setElectionTimeoutMs(Math.toIntExact(config.electionTimeout().toMillis()));
        options.setSnapshotIntervalSecs(0); // CheckpointSchedule asks for them
        options.setFilterBeforeCopyRemote(true);
        options.setRpcDefaultTimeout(Math.max(2000, options.getElectionTimeoutMs()));
        options.setRpcInstallSnapshotTimeout(2000); // RaftCalls then asks again
        options.setRpcProcessorThreadPoolSize(12);
        options.setTimerPoolSize(2);
        options.setDisableCli(true);
        tune(options.getRaftOptions());
        return options;
    }

    private static void tune(RaftOptions options) {
        options.setSyncMeta(true);
        // Its table-driven CRC-64 runs under the lock that heartbeats need. Frames and RocksDB have checksums already.
        options.setEnableLogEntryChecksum(false);
        options.setOpenStatistics(false);
        options.setMaxElectionDelayMs(75);
        // A follower that catches up is fed from the thread that serves the others, so a few megabytes at a time.
        options.setMaxReplicatorInflightMsgs(16);
        options.setMaxAppendBufferSize(8 << 20);
        options.setMaxLogsInMemoryBytes(512 << 20);
        options.setMaxByteCountPerRpc(CheckpointStorage.CHUNK_BYTES);
    }

    @Override
    public SnapshotStorage createSnapshotStorage(NodeOptions options) {
        return new CheckpointStorage(options, offerCheck);
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
        return new VoteStorage(uri, options);
    }

    @Override
    public LogStorage createLogStorage(String uri, RaftOptions options) {
        return new DiskLog(uri, options, clock, syncs, halt);
    }
}
