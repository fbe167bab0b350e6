package io.waybill.tables.commit.register;

import com.google.common.collect.Sets;
import io.waybill.ledger.Ledger;
import io.waybill.tables.Refusal;
import io.waybill.tables.cleanup.UnfinishedDeletions;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.commit.runs.SinkCheckpoints;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.iceberg.DataOperations;
import org.jspecify.annotations.Nullable;

/**
 * Reads the manifests of a table that is being registered, and finds in them what its last day's snapshots added and
 * removed. The heads' manifests show what is still live, so of the other snapshots only those that removed files are read.
 */
final class ImportedFiles {
    private static final long MAX_MANIFEST_BYTES = 256 << 20;
    private static final int MAX_SNAPSHOTS_READ = 1000;
    private static final int MAX_FILES = 500_000;
    private static final int COMMITS_PER_FLINK_SINK = 8;

    private final Warehouse warehouse;
    private final UnfinishedDeletions doomed;
    private final Set<Long> recent = new HashSet<>();
    private final Map<Long, Long> recentBySequence = new HashMap<>();
    private final Map<Long, Set<String>> added = new HashMap<>();
    private final Map<Long, Set<String>> removed = new HashMap<>();
    private final Map<Long, List<String>> flinkFiles = new HashMap<>();
    private final Map<Long, Long> liveFiles = new HashMap<>();
    private final Map<String, String> oneByDirectory = new TreeMap<>();
    private final Set<String> directories = new TreeSet<>();
    private long bytesLeft = MAX_MANIFEST_BYTES;
    private int filesLeft = MAX_FILES;

    /**
     * @param snapshots oldest first
     * @param heads those that refs name, none of whose files may be doomed
     */
    ImportedFiles(
            List<SnapshotInfo> snapshots,
            List<SnapshotInfo> heads,
            long nowMillis,
            UnfinishedDeletions doomed,
            Warehouse warehouse) {
        this.warehouse = warehouse;
        this.doomed = doomed;
        for (SnapshotInfo snapshot : snapshots) {
            if (snapshot.timestampMillis() > nowMillis - Ledger.KEY_LIFETIME.toMillis()) {
                recent.add(snapshot.id());
                recentBySequence.put(snapshot.sequenceNumber(), snapshot.id());
            }
        }
        snapshots.forEach(snapshot -> doomed.refuse(snapshot.manifestList()));
        readHeads(heads);
        warehouse.parallel().forEach(worthReading(snapshots), snapshot -> {
            try {
                readChanges(snapshot);
            } catch (StorageException e) {
                // An old Flink commit in an archive is as good as gone. Any other failure is worth another try.
                if (isRecent(snapshot.id()) || !e.isArchived()) {
                    throw e;
                }
            }
        });
    }

    private boolean isRecent(long snapshotId) {
        return recent.contains(snapshotId);
    }

    List<String> addedBy(long snapshotId) {
        return List.copyOf(added.getOrDefault(snapshotId, Set.of()));
    }

    Set<String> removedBy(long snapshotId) {
        return removed.getOrDefault(snapshotId, Set.of());
    }

    /** As a head's manifest list counts them, or 0 for any other snapshot. */
    long liveFilesOf(long snapshotId) {
        return liveFiles.getOrDefault(snapshotId, 0L);
    }

    /** Exactly what one of a Flink sink's last commits added, or nothing for any other snapshot. */
    List<String> ofFlinkCommit(long snapshotId) {
        return flinkFiles.getOrDefault(snapshotId, List.of());
    }

    /** A live file from each directory that has one. */
    Collection<String> samples() {
        return oneByDirectory.values();
    }

    /** Those of the heads' manifests and live files. */
    Set<String> directories() {
        return Sets.union(directories, oneByDirectory.keySet());
    }

    private void readHeads(List<SnapshotInfo> heads) {
        Map<String, Manifest> manifests = new LinkedHashMap<>();
        List<List<Manifest>> lists = warehouse.parallel().map(heads, this::listOf);
        for (int i = 0; i < heads.size(); i++) {
            liveFiles.put(heads.get(i).id(), Math.max(0, Delta.liveFiles(lists.get(i))));
        }
        lists.stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingLong(Manifest::sequenceNumber).reversed())
                .forEach(manifest -> manifests.putIfAbsent(manifest.path(), manifest));
        manifests.keySet().forEach(warehouse::requireInside);
        manifests.keySet().forEach(doomed::refuse);
        manifests.keySet().forEach(path -> directories.add(Locations.directoryOf(path)));
        warehouse.parallel().forEach(List.copyOf(manifests.values()), manifest -> {
            if (mayRead(manifest) || !doomed.isEmpty()) {
                noteLive(entriesOf(manifest));
            }
        });
    }

    private List<SnapshotInfo> worthReading(List<SnapshotInfo> snapshots) {
        Map<String, Integer> bySink = new HashMap<>();
        List<SnapshotInfo> chosen = new ArrayList<>();
        for (SnapshotInfo snapshot : snapshots.reversed()) {
            String sink = SinkCheckpoints.flinkSink(snapshot.summary());
            if ((sink != null && bySink.merge(sink, 1, Integer::sum) <= COMMITS_PER_FLINK_SINK)
                    || (isRecent(snapshot.id()) && !snapshot.is(DataOperations.APPEND))) {
                chosen.add(snapshot);
            }
        }
        return chosen.subList(0, Math.min(chosen.size(), MAX_SNAPSHOTS_READ));
    }

    /** No ref need name this snapshot, so its files may be gone. */
    private void readChanges(SnapshotInfo snapshot) {
        List<Manifest> own = Refusal.orNone(() -> listOf(snapshot)).stream()
                .filter(manifest -> manifest.snapshotId() == snapshot.id())
                .toList();
        if (own.stream().allMatch(this::mayRead)) {
            noteChanges(
                    snapshot,
                    own.stream()
                            .flatMap(manifest -> Refusal.orNone(() -> entriesOf(manifest)).stream())
                            .toList());
        }
    }

    private synchronized boolean mayRead(Manifest manifest) {
        bytesLeft -= Math.clamp(manifest.length(), 0, MAX_MANIFEST_BYTES + 1);
        return bytesLeft >= 0;
    }

    private synchronized void noteLive(List<FileEntry> entries) {
        for (FileEntry entry : entries) {
            if (entry.isLive()) {
                note(added, entry.snapshotId(), entry);
                String path = entry.path();
                doomed.refuse(path);
                if (oneByDirectory.size() < MAX_FILES) {
                    oneByDirectory.putIfAbsent(Locations.directoryOf(path), path);
                }
            }
        }
    }

    private synchronized void noteChanges(SnapshotInfo snapshot, List<FileEntry> entries) {
        Set<String> own = new HashSet<>();
        for (FileEntry entry : entries) {
            if (entry.wasAddedBy(snapshot.id())) {
                own.add(entry.identity());
                note(added, snapshot.id(), entry);
            } else if (!entry.isLive()) {
                // Whatever snapshot the entry names: PyIceberg leaves the one that added the file.
                note(removed, snapshot.id(), entry);
                // Java's entry no longer names the snapshot that added it. Format version 1 has no number to go by.
                Long sequence = entry.dataSequenceNumber();
                note(
                        added,
                        sequence == null || sequence == 0 ? snapshot.parentId() : recentBySequence.get(sequence),
                        entry);
            }
        }
        if (SinkCheckpoints.flinkSink(snapshot.summary()) != null) {
            flinkFiles.put(snapshot.id(), List.copyOf(own));
        }
    }

    private void note(Map<Long, Set<String>> files, @Nullable Long snapshotId, FileEntry entry) {
        if (snapshotId != null
                && isRecent(snapshotId)
                && filesLeft > 0
                && files.computeIfAbsent(snapshotId, _ -> new TreeSet<>()).add(entry.identity())) {
            filesLeft--;
        }
    }

    /** An encrypted list can only be seen to exist. */
    private List<Manifest> listOf(SnapshotInfo snapshot) {
        byte[] list = warehouse.read(snapshot.manifestList());
        return snapshot.keyId() != null ? List.of() : ManifestListReader.read(snapshot.manifestList(), list);
    }

    private List<FileEntry> entriesOf(Manifest manifest) {
        // Only a bounded few of the entries are kept, so the request need not hold room for them all.
        return Reservation.apart(() -> FileEntry.readAll(manifest, AvroFile.fetch(manifest.path(), warehouse)));
    }
}
