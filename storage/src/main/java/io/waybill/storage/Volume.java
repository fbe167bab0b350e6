package io.waybill.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A warehouse directory that holds a seal. Without its volume a mount point looks like a warehouse from which every file
 * is missing, and takes files that vanish when the volume returns.
 */
record Volume(Path root, String sealName) {
    private static final Logger LOG = LoggerFactory.getLogger(Volume.class);

    static Volume mountedAt(Path root) {
        return new Volume(root.normalize(), "mounted");
    }

    /** Seals a directory when a node first uses it, and remembers that on the node's own disk. Empty if it cannot. */
    static Optional<Volume> sealed(Path root, Path memory) {
        Volume volume = mountedAt(root);
        Path note = memory.resolve("warehouse-" + Hashing.murmur3_128().hashString(volume.root.toString(), UTF_8));
        try {
            if (!Files.exists(note)) {
                if (!Files.exists(volume.seal())) {
                    LocalFileIO.store(volume.seal(), List.of());
                }
                LocalFileIO.store(note.toAbsolutePath(), List.of());
            }
            return Optional.of(volume);
        } catch (IOException e) {
            LOG.warn("Cannot seal {}, so this node will not notice if it is unmounted: {}", root, e.toString());
            return Optional.empty();
        }
    }

    void requireMountedFor(Path file) throws IOException {
        if (file.normalize().startsWith(root) && !Files.exists(seal())) {
            throw new IOException(
                    "%s is missing. Mount its volume or, if it is mounted, create that file again".formatted(seal()));
        }
    }

    Path seal() {
        return root.resolve("_waybill").resolve(sealName);
    }
}
