package io.waybill.ledger.raft.engine;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.toSet;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.BootstrapOptions;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.protobuf.Message;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.store.CheckpointCheck;
import io.waybill.ledger.store.Disk;
import io.waybill.ledger.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** The store's checkpoints, as the snapshots behind which JRaft drops the log and from which a node catches up. */
public final class Checkpoints {
    /** Where a restored store stands in its new log. It is past that log's own first entry, or JRaft would keep that. */
    public static final long RESTORED_INDEX = 2;

    static final String FOLDER = "store";
    private static final int TAIL_BYTES = 16 << 10;

    private final Store store;
    private final Engine engine;

    public Checkpoints(Store store, Engine engine) {
        this.store = store;
        this.engine = engine;
    }

    static String nameOf(Path file) {
        return FOLDER + "/" + file.getFileName();
    }

    public void save(SnapshotWriter writer) {
        Path folder = Path.of(writer.getPath(), FOLDER);
        store.checkpoint(folder);
        try {
            for (Path file : MoreFiles.listFiles(folder)) {
                writer.addFile(nameOf(file), identify(file));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** At a restart the store is already past its own checkpoint, and nothing is copied. */
    public LogId load(SnapshotReader reader) {
        SnapshotMeta meta = reader.load();
        Path folder = Path.of(reader.getPath(), FOLDER);
        Set<String> amiss = Sets.symmetricDifference(reader.listFiles(), namesIn(folder));
        checkState(amiss.isEmpty(), "%s lacks all or part of %s", reader.getPath(), amiss);
        if (store.appliedIndex() < meta.getLastIncludedIndex()) {
            store.install(folder);
        }
        if (engine.isStarted()) {
            reader.shutdown(); // JRaft closes only the one that it starts from, and keeps the files of any that is open
        }
        return new LogId(meta.getLastIncludedIndex(), meta.getLastIncludedTerm());
    }

    /** Starts a log behind a checkpoint of a restored store, so that other nodes copy it instead of missing it. */
    public void beginLog(NodeOptions node, List<Member> founders) {
        BootstrapOptions options = new BootstrapOptions();
        options.setGroupId(Engine.GROUP);
        options.setGroupConf(Peers.configuration(founders));
        options.setLastLogIndex(RESTORED_INDEX);
        options.setLogUri(node.getLogUri());
        options.setRaftMetaUri(node.getRaftMetaUri());
        options.setSnapshotUri(node.getSnapshotUri());
        options.setServiceFactory(node.getServiceFactory());
        options.setFsm(new StateMachineAdapter() {
            @Override
            public void onApply(Iterator log) {}

            @Override
            public void onSnapshotSave(SnapshotWriter writer, Closure done) {
                try {
                    save(writer);
                    done.run(Status.OK());
                } catch (RuntimeException e) {
                    done.run(new Status(-1, "%s", e));
                }
            }
        });
        try {
            checkState(JRaftUtils.bootstrap(options), "Cannot begin a log in %s", node.getLogUri());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }

    private static Set<String> namesIn(Path folder) {
        try {
            return MoreFiles.listFiles(folder).stream().map(Checkpoints::nameOf).collect(toSet());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The one test of a file, so that a leader finds all the damage for which a follower would refuse it. */
    static void check(Path file, Message described) throws IOException {
        if (!identify(file).getChecksum().equals(((LocalFileMeta) described).getChecksum())) {
            throw Disk.damaged(file, "it is not the file that the checkpoint describes");
        }
        CheckpointCheck.blocks(file);
    }

    /**
     * Lets a follower keep the files that it already has, and see that a copy is whole. A table file never changes, and
     * its tail holds an id that is unique across nodes, so there is no need to read the rest.
     */
    public static LocalFileMeta identify(Path file) throws IOException {
        ByteSource bytes = MoreFiles.asByteSource(file);
        ByteSource tail = bytes.slice(Math.max(0, bytes.size() - TAIL_BYTES), TAIL_BYTES);
        return LocalFileMeta.newBuilder()
                .setChecksum(bytes.size() + "-" + tail.hash(Hashing.murmur3_128()))
                .build();
    }
}
