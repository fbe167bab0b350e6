package io.waybill.tables.cleanup;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the files of a table that is registered, undropped or restored, any of which may have been deleted while the
 * catalog did not have it. It changes nothing. It calls a file missing only on storage's word, so it passes over what
 * only an encrypted or archived file names. Its memory is bounded, and any other failure of storage ends it.
 */
public final class TableSearch {
    private static final int SNAPSHOTS_AT_ONCE = 10_000;
    private static final int FILES_AT_ONCE = 50_000;
    private static final int MAX_REMEMBERED_MANIFESTS = 100_000;
    private static final int BYTES_PER_PATH = 100;

    private final Warehouse warehouse;
    private final BooleanSupplier givesUp;
    private final MissingFiles missingFiles;
    private final ManifestLists lists;

    /** Manifests that have been searched lately. */
    private final Set<String> searched = new HashSet<>();

    /** By a list or a manifest, a file that is gone: that one itself, or one that it names. */
    private final Map<String, String> lacks = new ConcurrentHashMap<>();

    private volatile boolean inHistory;

    /** The search was called off before it had an answer. */
    public static final class GaveUp extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** @param givesUp is asked before each request to storage, by several threads */
    public TableSearch(Warehouse warehouse, BooleanSupplier givesUp) {
        this.warehouse = warehouse;
        this.givesUp = givesUp;
        this.missingFiles = new MissingFiles(warehouse, this::checkpoint);
        this.lists = new ManifestLists(warehouse.parallel(), this::readList);
    }

    /** A list, manifest or live file that one of the refs' snapshots lacks, or null if they are whole. */
    public @Nullable String missingFromHeads(List<SnapshotInfo> heads) {
        inHistory = false;
        lists.forEachBatch(heads.stream().takeWhile(_ -> lacks.isEmpty()).iterator(), this::search);
        return heads.stream()
                .map(head -> lacks.get(head.manifestList()))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /**
     * The ids of snapshots that lack a file. It looks for every list, but reads only those that may name a file which no
     * child does, and the oldest. So where a snapshot and its children lack the same file, it may name only the last.
     *
     * @param snapshots all of the table's, oldest first
     */
    public Set<Long> brokenAmong(Stream<SnapshotInfo> snapshots) {
        inHistory = true;
        Set<Long> broken = new HashSet<>();
        AtomicBoolean metWholeOne = new AtomicBoolean();
        Iterators.partition(snapshots.iterator(), SNAPSHOTS_AT_ONCE).forEachRemaining(some -> {
            lookFor(Lists.transform(some, SnapshotInfo::manifestList)).forEach(list -> lacks.put(list, list));
            List<SnapshotInfo> listed =
                    some.stream().filter(it -> !isBroken(it)).toList();
            lists.forEachBatch(withFilesOfTheirOwn(listed), this::search);
            // The catalog's expiry leaves a writer's list and deletes a manifest in it, always from the oldest on.
            lists.forEachBatch(
                    listed.stream().takeWhile(_ -> !metWholeOne.get()).iterator(), batch -> {
                        search(batch);
                        metWholeOne.set(!isBroken(batch.getLast().snapshot()));
                    });
            some.stream().filter(this::isBroken).forEach(snapshot -> broken.add(snapshot.id()));
            some.forEach(snapshot -> lacks.remove(snapshot.manifestList()));
        });
        return broken;
    }

    private boolean isBroken(SnapshotInfo snapshot) {
        return lacks.containsKey(snapshot.manifestList());
    }

    /** Those without a child, and those from which a child may have removed a file. */
    private static Iterator<SnapshotInfo> withFilesOfTheirOwn(List<SnapshotInfo> snapshots) {
        Map<Long, SnapshotInfo> byId = new HashMap<>();
        Map<Long, Boolean> keptByAll = new HashMap<>();
        for (SnapshotInfo child : snapshots) {
            SnapshotInfo parent = byId.get(child.parentId());
            if (parent != null) {
                keptByAll.merge(parent.id(), keepsAllFiles(parent, child), Boolean::logicalAnd);
            }
            byId.put(child.id(), child);
        }
        return snapshots.stream()
                .filter(it -> !keptByAll.getOrDefault(it.id(), false))
                .iterator();
    }

    /** A summary's counts are optional, so a snapshot that lacks them may have removed files. */
    private static boolean keepsAllFiles(SnapshotInfo parent, SnapshotInfo child) {
        return child.is(DataOperations.APPEND)
                || (!child.is(DataOperations.REPLACE)
                        && addsUp(
                                parent, child, SnapshotSummary.TOTAL_DATA_FILES_PROP, SnapshotSummary.ADDED_FILES_PROP)
                        && addsUp(
                                parent,
                                child,
                                SnapshotSummary.TOTAL_DELETE_FILES_PROP,
                                SnapshotSummary.ADDED_DELETE_FILES_PROP));
    }

    private static boolean addsUp(SnapshotInfo parent, SnapshotInfo child, String total, String added) {
        Long before = parent.count(total);
        return before != null
                && Objects.equals(child.count(total), before + requireNonNullElse(child.count(added), 0L));
    }

    private void readList(SnapshotInfo snapshot, Consumer<Manifest> manifests) {
        read(snapshot.manifestList(), file -> ManifestListReader.forEach(file, manifests));
    }

    private void search(List<ManifestLists.Read> batch) {
        if (searched.size() > MAX_REMEMBERED_MANIFESTS) {
            searched.clear();
        }
        Set<String> fresh = new HashSet<>();
        List<Manifest> some = new ArrayList<>();
        long files = 0;
        for (ManifestLists.Read list : batch) {
            for (Manifest manifest : list.manifests()) {
                if (!searched.contains(manifest.path()) && fresh.add(manifest.path())) {
                    some.add(manifest);
                    files += filesIn(manifest);
                }
                if (files >= FILES_AT_ONCE) {
                    searchManifests(some);
                    some.clear();
                    files = 0;
                }
            }
        }
        searchManifests(some);
        searched.addAll(fresh);
        batch.forEach(list -> list.manifests().stream()
                .map(manifest -> lacks.get(manifest.path()))
                .filter(Objects::nonNull)
                .findFirst()
                .ifPresent(file -> lacks.put(list.snapshot().manifestList(), file)));
    }

    /** A list need not count them, and an entry takes more than 16 bytes. */
    private static long filesIn(Manifest manifest) {
        return manifest.addedFilesCount() != null && manifest.existingFilesCount() != null
                ? 1L + manifest.addedFilesCount() + manifest.existingFilesCount()
                : 1 + manifest.length() / 16;
    }

    private void searchManifests(List<Manifest> manifests) {
        if (!warehouse.checksDataFiles()) {
            lookFor(Lists.transform(manifests, Manifest::path)).forEach(path -> lacks.put(path, path));
            return;
        }
        List<List<String>> files = warehouse.parallel().map(manifests, this::liveFilesOf);
        List<String> all = files.stream().flatMap(List::stream).toList();
        long bytes =
                all.stream().mapToLong(file -> BYTES_PER_PATH + file.length()).sum();
        Reservation.take(bytes);
        Set<String> missing = lookFor(all);
        Reservation.giveBack(bytes);
        for (int i = 0; i < manifests.size(); i++) {
            String path = manifests.get(i).path();
            files.get(i).stream().filter(missing::contains).findFirst().ifPresent(file -> lacks.put(path, file));
        }
    }

    private List<String> liveFilesOf(Manifest manifest) {
        List<String> files = new ArrayList<>();
        read(
                manifest.path(),
                file -> FileEntry.forEach(manifest, file, entry -> {
                    if (entry.isLive()) {
                        Reservation.take(BYTES_PER_PATH + entry.path().length());
                        files.add(entry.path());
                    }
                }));
        return files;
    }

    private Set<String> lookFor(List<String> files) {
        return missingFiles.among(files, this::isPassedOver);
    }

    private void read(String location, Consumer<AvroFile> reader) {
        checkpoint();
        try {
            var _ = Reservation.apart(() -> {
                reader.accept(AvroFile.fetch(location, warehouse));
                return true;
            });
        } catch (Refusal _) {
            lookFor(List.of(location)).forEach(file -> lacks.put(file, file));
        } catch (StorageException e) {
            if (!isPassedOver(e)) {
                throw e;
            }
        }
    }

    /** No retry gets past an archive, and a policy that hides old files must not keep a table from being served. */
    private boolean isPassedOver(StorageException failure) {
        return failure.isArchived() || (inHistory && failure.wasDenied());
    }

    private void checkpoint() {
        if (givesUp.getAsBoolean()) {
            throw new GaveUp();
        }
    }
}
