package io.waybill.tables.cleanup;

import static java.util.Objects.requireNonNull;

import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.manifest.Obstacle;
import io.waybill.tables.state.NewVersion;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Looks in a replica for the files that a version's snapshots have and its table did not have before. So its cost follows the
 * commit and not the table. It remembers what it has found, and one thread at a time may look again for the rest.
 *
 * <p>As a {@link TableSearch} does, it passes over what only an encrypted or archived file names.
 */
public final class Arrival {
    private final long lastSequenceNumber;
    private final Set<Long> snapshots;
    private final Set<String> lists = ConcurrentHashMap.newKeySet(1);
    private final Map<String, Manifest> manifests = new ConcurrentHashMap<>(1);
    private final Set<String> files = ConcurrentHashMap.newKeySet(1);
    private @Nullable String lacked;

    public Arrival(NewVersion version) {
        lastSequenceNumber = version.lastSequenceNumber();
        snapshots = version.snapshots().stream().map(NewVersion.Snapshot::id).collect(Collectors.toUnmodifiableSet());
        version.snapshots().forEach(snapshot -> lists.add(snapshot.manifestList()));
    }

    /** A file that has yet to arrive, or null if all have. */
    public @Nullable String missing(Warehouse warehouse) {
        if (lacked != null && files.size() > 1 && warehouse.lacks(lacked)) {
            return lacked;
        }
        Set<String> absent = ConcurrentHashMap.newKeySet(1);
        read(
                lists,
                absent,
                warehouse,
                (_, file) -> ManifestListReader.forEach(file, manifest -> {
                    if (isNew(manifest)) {
                        manifests.put(manifest.path(), manifest);
                    }
                }));
        read(
                manifests.keySet(),
                absent,
                warehouse,
                (path, file) -> FileEntry.forEach(requireNonNull(manifests.get(path)), file, entry -> {
                    if (warehouse.checksDataFiles() && isNew(entry)) {
                        files.add(entry.path());
                    }
                }));
        if (absent.isEmpty()) {
            absent.addAll(new MissingFiles(warehouse, () -> {}).among(files, StorageException::isArchived));
            files.retainAll(absent);
        }
        lacked = absent.stream().findAny().orElse(null);
        return lacked;
    }

    /** Reads the files of one level, unless the level above still lacks some, and keeps only those that are absent. */
    private static void read(
            Set<String> level, Set<String> absent, Warehouse warehouse, BiConsumer<String, AvroFile> reader) {
        if (absent.isEmpty()) {
            warehouse.parallel().forEach(List.copyOf(level), path -> {
                Runnable reading = () -> reader.accept(path, AvroFile.fetch(path, warehouse));
                if (!isRead(path, warehouse, reading)) {
                    if (warehouse.lacks(path)) {
                        absent.add(path);
                    } else {
                        var _ = isRead(path, warehouse, reading); // It may have arrived just now.
                    }
                }
            });
            level.retainAll(absent);
        }
    }

    private static boolean isRead(String path, Warehouse warehouse, Runnable reading) {
        Obstacle obstacle = Obstacle.to(path, warehouse, reading);
        StorageException refusal = obstacle == null ? null : obstacle.refusal();
        if (refusal != null && !refusal.isArchived()) {
            throw refusal;
        }
        return obstacle == null;
    }

    /** Format version 1 has no sequence numbers. */
    private boolean isNew(Manifest manifest) {
        return manifest.sequenceNumber() > lastSequenceNumber || snapshots.contains(manifest.snapshotId());
    }

    private boolean isNew(FileEntry entry) {
        Long added = entry.fileSequenceNumber();
        return entry.isLive()
                && (lastSequenceNumber < 0
                        || (added != null && added > lastSequenceNumber)
                        || snapshots.contains(entry.snapshotId()));
    }
}
