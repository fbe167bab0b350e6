package io.waybill.tables.cleanup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.memory.Reservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Looks for every live file of any number of manifests, a few megabytes of them at a time. */
public final class LiveFileSearch {
    private static final long BYTES_AT_ONCE = 4 << 20;
    private static final int MANIFESTS_AT_ONCE = 256;
    /** Past this many, a file that several manifests have is looked for again. */
    private static final int MAX_REMEMBERED = 250_000;

    private final Warehouse warehouse;
    private final Consumer<String> visitor;
    private final boolean skipsArchived;
    private final Set<Long> seen = new HashSet<>();

    /** @param visitor is shown each live file */
    public LiveFileSearch(Warehouse warehouse, Consumer<String> visitor) {
        this(warehouse, visitor, false);
    }

    private LiveFileSearch(Warehouse warehouse, Consumer<String> visitor, boolean skipsArchived) {
        this.warehouse = warehouse;
        this.visitor = visitor;
        this.skipsArchived = skipsArchived;
    }

    /** For those who need not see every file. */
    static LiveFileSearch outsideArchives(Warehouse warehouse) {
        return new LiveFileSearch(warehouse, _ -> {}, true);
    }

    /** @param manifests that are in the warehouse, and known to exist */
    public @Nullable String firstMissing(Collection<Manifest> manifests) {
        List<Manifest> some = new ArrayList<>();
        long bytes = 0;
        for (Manifest manifest : manifests) {
            some.add(manifest);
            bytes += Math.clamp(manifest.length(), 0, BYTES_AT_ONCE);
            if (bytes >= BYTES_AT_ONCE || some.size() == MANIFESTS_AT_ONCE) {
                String missing = firstMissingOf(some);
                if (missing != null) {
                    return missing;
                }
                some.clear();
                bytes = 0;
            }
        }
        return firstMissingOf(some);
    }

    private @Nullable String firstMissingOf(List<Manifest> manifests) {
        List<String> files = warehouse.parallel().map(manifests, this::liveFilesOf).stream()
                .flatMap(List::stream)
                .filter(this::isNew)
                .toList();
        files.forEach(visitor);
        return warehouse.checksDataFiles() ? MissingFiles.firstOf(files, warehouse) : null;
    }

    private List<String> liveFilesOf(Manifest manifest) {
        Supplier<List<String>> read = () ->
                Reservation.apart(() -> FileEntry.readAll(manifest, AvroFile.fetch(manifest.path(), warehouse)).stream()
                        .filter(FileEntry::isLive)
                        .map(FileEntry::path)
                        .toList());
        return skipsArchived ? MissingFiles.noneIfArchived(read) : read.get();
    }

    private boolean isNew(String file) {
        long hash = Hashing.murmur3_128().hashString(file, UTF_8).asLong();
        return seen.size() < MAX_REMEMBERED ? seen.add(hash) : !seen.contains(hash);
    }
}
