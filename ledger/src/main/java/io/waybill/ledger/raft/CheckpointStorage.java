package io.waybill.ledger.raft;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Lets a copy of the leader's checkpoint go on from where an election or a crash interrupted it. */
final class CheckpointStorage extends LocalSnapshotStorage {
    private final NodeOptions options;

    CheckpointStorage(NodeOptions options) {
        super(options.getSnapshotUri(), null, options.getRaftOptions());
        this.options = options;
    }

    @Override
    public SnapshotWriter create(boolean fromEmpty) {
        Download download = new Download(Path.of(options.getSnapshotUri(), "temp"));
        return !fromEmpty && download.init(null) && download.tidy() ? download : super.create(true);
    }

    private final class Download extends LocalSnapshotWriter {
        private final Path folder;

        Download(Path draft) {
            super(draft.toString(), CheckpointStorage.this, options.getRaftOptions());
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

        /** JRaft removes files while it iterates over this. */
        @Override
        public Set<String> listFiles() {
            return Set.copyOf(super.listFiles());
        }

        @Override
        public void close() throws IOException {
            close(/* keepDataOnError= */ true);
        }
    }
}
