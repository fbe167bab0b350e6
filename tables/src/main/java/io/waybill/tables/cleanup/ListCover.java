package io.waybill.tables.cleanup;

import static java.util.Objects.requireNonNullElse;

import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestWalker;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotSummary;

/**
 * Chooses a few snapshots whose lists together name every manifest and live file of a history, for one thread of a
 * {@link TableSearch}. It offers each snapshot once.
 *
 * <p>A child that keeps all of its parent's files can lose a manifest in two ways. It merges the live files into a manifest
 * of its own, which shows that in every later list that has it. Or it drops a manifest without live files, which a snapshot
 * other than an append has written.
 */
final class ListCover {
    /** Each merge hides the one before, so the walk back starts from many places to keep its reads side by side. */
    private static final int STRIDE = 256;

    private final Map<Long, SnapshotInfo> byId = new HashMap<>();
    private final Set<Long> chosen = new HashSet<>();
    private final List<SnapshotInfo> withFiles;
    private List<SnapshotInfo> withManifests = new ArrayList<>();

    /** @param snapshots oldest first */
    ListCover(List<SnapshotInfo> snapshots) {
        Map<Long, Boolean> keptByAll = new HashMap<>();
        for (SnapshotInfo child : snapshots) {
            SnapshotInfo parent = byId.get(child.parentId());
            if (parent != null) {
                keptByAll.merge(parent.id(), keepsAllFiles(parent, child), Boolean::logicalAnd);
            }
            byId.put(child.id(), child);
        }
        withFiles = snapshots.stream()
                .filter(it -> !keptByAll.getOrDefault(it.id(), false))
                .toList();
        withFiles.forEach(it -> chosen.add(it.id()));
        for (int i = 0; i < snapshots.size(); i++) {
            SnapshotInfo snapshot = snapshots.get(i);
            if (i % STRIDE == 0 || !snapshot.is(DataOperations.APPEND) || !byId.containsKey(snapshot.parentId())) {
                choose(snapshot);
            }
        }
    }

    /** Those without a child, and those from which a child may have removed a file. */
    Iterator<SnapshotInfo> withFilesOfTheirOwn() {
        return withFiles.iterator();
    }

    /** Those that are so far known to have perhaps a manifest, but no live file, that the others lack. */
    Iterator<SnapshotInfo> withManifestsOfTheirOwn() {
        Iterator<SnapshotInfo> next = withManifests.iterator();
        withManifests = new ArrayList<>();
        return next;
    }

    boolean hasMore() {
        return !withManifests.isEmpty();
    }

    /** Chooses the parent of each snapshot that these lists show to have merged. */
    void learn(List<ManifestWalker.Read> lists) {
        lists.stream()
                .flatMap(list -> list.manifests().stream())
                .filter(Manifest::hasExistingFiles)
                .map(manifest -> byId.get(manifest.snapshotId()))
                .filter(Objects::nonNull)
                .map(merger -> byId.get(merger.parentId()))
                .filter(Objects::nonNull)
                .forEach(this::choose);
    }

    private void choose(SnapshotInfo snapshot) {
        if (chosen.add(snapshot.id())) {
            withManifests.add(snapshot);
        }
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
}
