package io.waybill.server;

import static com.google.common.base.Preconditions.checkState;

import io.waybill.catalog.names.Homes;
import io.waybill.ledger.raft.archive.ArchiveConfig;
import io.waybill.ledger.raft.archive.Archiver;
import io.waybill.storage.LocalFileIO;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the archive off an empty mount point, which would take segments that no restore finds. One looks just like a new
 * volume. So where the cluster's history has archived before, only the operator can say that an empty directory is right.
 */
final class ArchiveSite implements ArchiveConfig.Site {
    private final String location;
    private final @Nullable LocalFileIO directories;
    private final Path memory;
    private boolean entered;

    /** @param directories null unless the archive has a directory of its own */
    ArchiveSite(String location, @Nullable LocalFileIO directories, Path memory) {
        this.location = location;
        this.directories = directories;
        this.memory = memory;
    }

    @Override
    public String name() {
        return Homes.canonical(location);
    }

    @Override
    public synchronized void enter(BooleanSupplier mayHaveBeenUsed) {
        if (entered || directories == null) {
            return;
        }
        checkState(
                directories.isMarkedAsMounted(location)
                        || !mayHaveBeenUsed.getAsBoolean()
                        || Archiver.anyHasBegunIn(ArchiveLocation.in(directories, location)),
                "%s holds no archive, though this catalog has had one. Mount its volume or, if that is new, create the"
                        + " empty file _waybill/mounted there",
                location);
        directories.requireMounted(List.of(location), memory);
        entered = true;
    }
}
