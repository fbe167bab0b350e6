package io.waybill.tables.commit.compat;

import static java.util.Objects.requireNonNullElse;

import io.waybill.tables.Refusal;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Entry;
import io.waybill.tables.state.HistoryList;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.SnapshotInfo;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * After an expiry of main's ancestors, Iceberg's Java library deletes each Puffin file from which one of them removed a
 * vector, though others in it are live. If the table has or had a snapshot that main's chain of parents does not reach,
 * it looks for live vectors first. So such an expiry leaves one snapshot, for a later one to remove.
 */
public final class SharedPuffinFiles {
    private static final int MAX_SNAPSHOTS_READ = 32;
    private static final int BYTES_PER_PATH = 100;

    private final List<MetadataUpdate> updates;
    private final Manifests manifests;
    private final Set<Long> expiring = new HashSet<>();
    private boolean prepared;
    private @Nullable Long spared;

    /** @param cleansUp whether the sender is that library */
    public SharedPuffinFiles(List<MetadataUpdate> updates, boolean cleansUp, Manifests manifests) {
        this.updates = updates;
        this.manifests = manifests;
        // An expiry in a transaction has deleted its files already.
        if (cleansUp && updates.stream().allMatch(SharedPuffinFiles::belongsToExpiry)) {
            for (MetadataUpdate update : updates) {
                if (update instanceof MetadataUpdate.RemoveSnapshots remove) {
                    expiring.addAll(remove.snapshotIds());
                }
            }
        }
    }

    public void prepare(Draft table) {
        SnapshotInfo risky =
                expiring.isEmpty() || table.isNew() || table.definition().formatVersion() < 3
                        ? null
                        : firstRisky(table);
        spared = risky != null && mayLookUnbroken(table) ? risky.id() : null;
        prepared = true;
    }

    /** The updates to apply. The spared snapshot may need any schema or spec, so those stay too. */
    public List<MetadataUpdate> safeUpdates(Draft draft) {
        if (!prepared) {
            prepare(draft);
        }
        if (spared == null) {
            return updates;
        }
        Set<Long> others = new HashSet<>(expiring);
        others.remove(spared);
        return Stream.concat(
                        updates.stream().filter(SharedPuffinFiles::removesRefOrStatistics),
                        Stream.of(new MetadataUpdate.RemoveSnapshots(others)))
                .toList();
    }

    /** That may leave a gap, which would mislead an older library. */
    public boolean sparesOne() {
        return spared != null;
    }

    /** The snapshot to spare, so that none that stays loses a vector. */
    private @Nullable SnapshotInfo firstRisky(Draft table) {
        HistoryList history = table.list(ListKind.SNAPSHOTS);
        List<SnapshotInfo> removers = history.streamFrom(0)
                .takeWhile(entry -> expiring.contains(entry.snapshotId()))
                .map(SnapshotInfo::of)
                .filter(it -> requireNonNullElse(it.count(SnapshotSummary.REMOVED_DELETE_FILES_PROP), 0L) > 0)
                .limit(MAX_SNAPSHOTS_READ)
                .toList();
        Entry oldestKept = removers.isEmpty()
                ? null
                : history.streamFrom(0)
                        .filter(entry -> !expiring.contains(entry.snapshotId()))
                        .findFirst()
                        .orElse(null);
        if (oldestKept == null) {
            return null;
        }
        SnapshotInfo kept = SnapshotInfo.of(oldestKept);
        SnapshotInfo risky = firstToHarm(kept, removers);
        // Sparing that snapshot's parent leaves the chain whole, so its own vectors are then at risk.
        return risky != null && Objects.equals(kept.parentId(), risky.id())
                ? requireNonNullElse(firstToHarm(risky, removers.subList(0, removers.indexOf(risky))), risky)
                : risky;
    }

    /** The oldest remover that would take one of a snapshot's vectors, or the last that was read if there are more. */
    private @Nullable SnapshotInfo firstToHarm(SnapshotInfo kept, List<SnapshotInfo> removers) {
        Set<String> live = removers.isEmpty() ? Set.of() : puffinFiles(kept, Manifest::hasLiveFiles, FileEntry::isLive);
        if (live.isEmpty()) {
            return null;
        }
        for (SnapshotInfo remover : removers) {
            if (!Collections.disjoint(
                    live, puffinFiles(remover, Manifest::hasDeletedFiles, it -> it.wasDeletedBy(remover.id())))) {
                return remover;
            }
        }
        return removers.size() == MAX_SNAPSHOTS_READ
                        && !listOf(removers.getLast()).isEmpty()
                ? removers.getLast()
                : null;
    }

    /**
     * Whether the sender may see only main's ancestors. A snapshot that stays can still become one before it looks, and a
     * sender that names an expired snapshot saw an earlier table.
     */
    private boolean mayLookUnbroken(Draft table) {
        long ancestors = Stream.iterate(
                        table.lineage().snapshot(table.headOf(SnapshotRef.MAIN_BRANCH)),
                        Objects::nonNull,
                        it -> table.lineage().snapshot(it.parentId()))
                .limit(table.list(ListKind.SNAPSHOTS).size())
                .filter(it -> expiring.contains(it.id()))
                .count();
        return ancestors == expiring.size() || !expiring.stream().allMatch(table.lineage()::retains);
    }

    private Set<String> puffinFiles(SnapshotInfo snapshot, Predicate<Manifest> mayHold, Predicate<FileEntry> wanted) {
        Set<String> paths = new HashSet<>();
        for (Manifest manifest : listOf(snapshot)) {
            if (!manifest.isData() && mayHold.test(manifest)) {
                Refusal.orNone(() -> Reservation.apart(() ->
                                manifests.select(manifest, it -> it.isVector() && wanted.test(it) ? it.path() : null)))
                        .forEach(path -> Reservation.take(paths.add(path) ? BYTES_PER_PATH + path.length() : 0));
            }
        }
        return paths;
    }

    /** Empty if it is gone, which a cache would hide. */
    private List<Manifest> listOf(SnapshotInfo snapshot) {
        return Refusal.orNone(
                () -> Reservation.apart(() -> ManifestListReader.read(manifests.fetch(snapshot.manifestList()))));
    }

    private static boolean belongsToExpiry(MetadataUpdate update) {
        return removesRefOrStatistics(update)
                || update instanceof MetadataUpdate.RemoveSnapshots
                || update instanceof MetadataUpdate.RemoveSchemas
                || update instanceof MetadataUpdate.RemovePartitionSpecs;
    }

    private static boolean removesRefOrStatistics(MetadataUpdate update) {
        return update instanceof MetadataUpdate.RemoveSnapshotRef
                || update instanceof MetadataUpdate.RemoveStatistics
                || update instanceof MetadataUpdate.RemovePartitionStatistics;
    }
}
