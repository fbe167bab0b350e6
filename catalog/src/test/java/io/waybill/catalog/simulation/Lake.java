package io.waybill.catalog.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StockFiles;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.FileInfo;

/**
 * The blob store's content, as Iceberg's own library reads it. It keeps deleted files too, so that the checks can say
 * what a table needed after part of that has gone.
 */
final class Lake {
    private final NavigableMap<String, byte[]> written = new TreeMap<>();
    private final Map<String, Long> writtenAtMillis = new HashMap<>();
    private final Map<String, Long> deletedAtMillis = new HashMap<>();
    private final Map<String, List<ManifestFile>> lists = new HashMap<>();
    private final Map<String, List<ContentFile<?>>> manifests = new HashMap<>();
    private final Map<String, List<Object>> entries = new HashMap<>();
    private final Set<String> lost = new HashSet<>();
    private final LongSupplier clock;
    private Consumer<String> beforeDelete = _ -> {};
    private int serial;

    /** Access with no delay and no failure, in which deleted files can still be read. */
    private final FileIO archive = new SimulatedStorage(
            new SimulatedStorage.Store(written::get, this::put, this::delete, this::list), () -> {});

    final StockFiles files = new StockFiles(archive);
    private final Reachability reachability = new Reachability(archive);

    Lake(LongSupplier clock) {
        this.clock = clock;
    }

    FileIO access(Runnable journey) {
        return new SimulatedStorage(
                new SimulatedStorage.Store(
                        location -> exists(location) ? written.get(location) : null,
                        this::put,
                        this::delete,
                        this::list),
                journey);
    }

    boolean exists(String location) {
        return written.containsKey(location) && !deletedAtMillis.containsKey(location);
    }

    void put(String location, byte[] bytes) {
        written.put(location, bytes);
        writtenAtMillis.put(location, clock.getAsLong());
        deletedAtMillis.remove(location);
    }

    /** Brings a deleted file back, as from the object store's own versions. */
    void undelete(String location) {
        deletedAtMillis.remove(location);
    }

    void delete(String location) {
        beforeDelete.accept(location);
        deletedAtMillis.putIfAbsent(location, clock.getAsLong());
    }

    /** A deletion that the catalog cannot prevent, and is not blamed for. */
    void lose(String location) {
        lost.add(location);
        deletedAtMillis.putIfAbsent(location, clock.getAsLong());
    }

    boolean wasEverLost(String location) {
        return lost.contains(location);
    }

    boolean wasDeletedBefore(String location, long millis) {
        return deletedAtMillis.getOrDefault(location, Long.MAX_VALUE) < millis;
    }

    void beforeDelete(Consumer<String> check) {
        beforeDelete = check;
    }

    /** A name for a file that a client writes in one of a table's folders. */
    UUID newUuid() {
        return new UUID(0, ++serial);
    }

    String newLocation(Version table, String folder, String suffix) {
        return "%s/%s/client-%d%s".formatted(table.metadata().location(), folder, ++serial, suffix);
    }

    private List<FileInfo> list(String prefix) {
        return written.tailMap(prefix).keySet().stream()
                .takeWhile(location -> location.startsWith(prefix))
                .filter(this::exists)
                .map(location -> new FileInfo(location, written.get(location).length, writtenAtMillis.get(location)))
                .toList();
    }

    byte[] read(String location) {
        Promise.NO_MISSING_FILE.check(exists(location), "%s does not exist", location);
        return written.get(location);
    }

    /** Clients cache list entries by path, so every list must say the same of a manifest. */
    List<ManifestFile> readList(String location) {
        return lists.computeIfAbsent(location, _ -> {
            List<ManifestFile> list = files.readList(location);
            for (ManifestFile it : list) {
                List<Object> entry = List.of(
                        it.length(),
                        it.snapshotId(),
                        it.sequenceNumber(),
                        it.minSequenceNumber(),
                        it.addedFilesCount(),
                        it.existingFilesCount(),
                        it.deletedFilesCount());
                List<Object> first = entries.computeIfAbsent(it.path(), _ -> entry);
                Promise.LINEAR_HISTORY.check(
                        entry.equals(first), "%s was listed as %s, then as %s", it.path(), first, entry);
            }
            return list;
        });
    }

    List<ContentFile<?>> liveFiles(ManifestFile manifest) {
        return manifests.computeIfAbsent(manifest.path(), _ -> files.liveFiles(manifest));
    }

    /** The data and delete files of a snapshot, which is null for a branch that does not exist. */
    List<ContentFile<?>> liveFiles(Snapshot snapshot) {
        return Stream.ofNullable(snapshot)
                .flatMap(it -> readList(it.manifestListLocation()).stream())
                .flatMap(manifest -> liveFiles(manifest).stream())
                .toList();
    }

    List<String> livePaths(Snapshot snapshot) {
        return liveFiles(snapshot).stream().map(ContentFile::location).toList();
    }

    Set<String> reachedBy(Version table) {
        return reachability.of(table.metadata());
    }

    Set<String> reachedBy(Version table, Snapshot snapshot) {
        return reachability.of(table.metadata(), snapshot);
    }

    /** A file that a reader of one of these snapshots would open, and that is not there. */
    Optional<String> missingFrom(Version table, List<Snapshot> snapshots) {
        return snapshots.stream()
                .flatMap(snapshot -> reachedBy(table, snapshot).stream())
                .filter(location -> !exists(location))
                .min(String::compareTo);
    }

    /** Counts its metadata files too. */
    boolean hasLostAFileOf(Version table) {
        return !reachedBy(table).stream().allMatch(this::exists);
    }

    Optional<String> missingFrom(Version table) {
        return missingFrom(table, table.metadata().snapshots());
    }
}
