package io.waybill.ledger.raft.engine;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RetryAgainException;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.io.FileReader;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.SnapshotFileReader;
import com.alipay.sofa.jraft.util.ByteBufferCollector;
import com.google.common.io.MoreFiles;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.store.CheckpointCheck;
import io.waybill.ledger.store.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the leader's checkpoint quickly, and goes on from where an election or a crash interrupted that. */
public final class CheckpointStorage extends LocalSnapshotStorage {
    /**
     * This is under half of G1's smallest region. A larger array gets regions to itself, and touching those afresh for each
     * piece took three quarters of a follower's time (journal/archive.md).
     */
    static final int CHUNK_BYTES = 500_000;

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointStorage.class);
    private static final Internal<FileService, ?> READERS = Internal.of(FileService.class, "fileReaderMap", Map.class);

    private final NodeOptions options;
    private final AtomicBoolean copyWasDamaged = new AtomicBoolean();

    private final Consumer<Supplier<@Nullable SnapshotReader>> onOpen;

    /** @param onOpen is given a way to open the newest checkpoint, whenever JRaft has done so */
    CheckpointStorage(NodeOptions options, Consumer<Supplier<@Nullable SnapshotReader>> onOpen) {
        super(options.getSnapshotUri(), null, options.getRaftOptions());
        this.options = options;
        this.onOpen = onOpen;
    }

    /** Serves a piece of a file. JRaft would grow its buffer a kilobyte at a time, and manage 7 MB/s. */
    public GetFileResponse read(GetFileRequest request) {
        Map<?, ?> readers = (Map<?, ?>) READERS.get(FileService.getInstance());
        try {
            FileReader reader = readers.get(request.getReaderId()) instanceof FileReader offered
                    ? offered
                    : readerOf(folderOf(request.getReaderId()));
            ByteBufferCollector chunk = ByteBufferCollector.allocate(Math.clamp(request.getCount(), 1, CHUNK_BYTES));
            int size = reader.readFile(chunk, request.getFilename(), request.getOffset(), request.getCount());
            return GetFileResponse.newBuilder()
                    .setReadSize(size)
                    .setEof(size == FileReader.EOF)
                    .setData(UnsafeByteOperations.unsafeWrap(chunk.getBuffer().flip()))
                    .build();
        } catch (IOException | RetryAgainException e) {
            throw new UnavailableException("Cannot read the checkpoint: " + e);
        }
    }

    @Override
    public @Nullable SnapshotWriter create(boolean fromEmpty) {
        if (!fromEmpty) {
            LOG.info("This node is copying the leader's checkpoint, and serves once it has");
        }
        Path draft = Path.of(options.getSnapshotUri(), "temp");
        Download download = new Download(draft);
        if (!fromEmpty && download.init(null) && download.tidy()) {
            return download;
        }
        boolean emptied = super.create(true) != null;
        return emptied ? new CheckedWriter(draft, this, options.getRaftOptions()) : null;
    }

    /** After a copy that it takes for complete, JRaft loads the newest checkpoint as that one, even if it is older. */
    @Override
    public @Nullable SnapshotReader open() {
        Path newest = folderOf(getLastSnapshotIndex());
        if (CheckedWriter.isDamaged(newest)) {
            LOG.error("The description of the checkpoint {} is damaged", newest);
            return null; // JRaft then halts, or refuses to start, if it needs the checkpoint
        }
        onOpen.accept(super::open);
        return copyWasDamaged.getAndSet(false) ? null : super.open();
    }

    /** For a copy that outlasts this node's term. It names the checkpoint by its index, in place of a reader's id. */
    private FileReader readerOf(Path checkpoint) throws IOException {
        LocalSnapshotMetaTable files = new LocalSnapshotMetaTable(options.getRaftOptions());
        Path description = checkpoint.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE);
        if (CheckedWriter.isDamaged(checkpoint) || !files.loadFromFile(description.toString())) {
            throw new UnavailableException("That checkpoint is no longer on offer");
        }
        SnapshotFileReader reader = new SnapshotFileReader(checkpoint.toString(), null);
        reader.setMetaTable(files);
        return reader;
    }

    private Path folderOf(long index) {
        return Path.of(options.getSnapshotUri(), Snapshot.JRAFT_SNAPSHOT_PREFIX + index);
    }

    private final class Download extends CheckedWriter {
        private final Path folder;
        private final Set<String> lacking = new HashSet<>();

        Download(Path draft) {
            super(draft, CheckpointStorage.this, options.getRaftOptions());
            folder = draft.resolve(Checkpoints.FOLDER);
        }

        /** Creates the folder, which JRaft links into unchecked, and deletes the files that were left half copied. */
        boolean tidy() {
            try {
                for (Path file : MoreFiles.listFiles(Files.createDirectories(folder))) {
                    if (getFileMeta(Checkpoints.nameOf(file)) == null) {
                        Files.delete(file);
                    }
                }
                return true;
            } catch (IOException _) {
                return false;
            }
        }

        /**
         * Once a copy has failed or been cancelled, JRaft takes each further file for whole, however little of it came.
         * Such a file is left off the list without a word, since JRaft would take a refusal for a failure of the disk.
         */
        @Override
        public boolean addFile(String name, Message expected) {
            if (isWhole(name, expected)) {
                lacking.remove(name);
                return super.addFile(name, expected);
            }
            lacking.add(name);
            // It may be a link to a file of this node's own, which JRaft would overwrite in place.
            return Path.of(getPath(), name).toFile().delete() || !Files.exists(Path.of(getPath(), name));
        }

        private boolean isWhole(String name, Message expected) {
            try {
                Path file = Path.of(getPath(), name);
                Checkpoints.check(file, expected);
                Disk.sync(file);
                return true;
            } catch (IOException | UncheckedIOException _) {
                return false;
            }
        }

        /** Files that are each whole may still not make up a store. Then it is not known which to keep. */
        private boolean isComplete() throws IOException {
            if (!lacking.isEmpty()) {
                LOG.warn("{} of the leader's checkpoint arrived damaged, and will be copied again", lacking);
                return false;
            }
            try {
                CheckpointCheck.listing(folder);
                Disk.sync(folder);
                return true;
            } catch (UncheckedIOException e) {
                LOG.warn("The leader's checkpoint will be copied again. {}", e.getMessage());
                listFiles().forEach(this::removeFile);
                sync();
                return false;
            }
        }

        /** JRaft removes files while it iterates over this. */
        @Override
        public Set<String> listFiles() {
            return Set.copyOf(super.listFiles());
        }

        @Override
        public void close() throws IOException {
            if (isOk() && !isComplete()) {
                setError(RaftError.EAGAIN, "The copy lacks a file");
                copyWasDamaged.set(true);
            }
            close(/* keepDataOnError= */ true);
        }
    }
}
