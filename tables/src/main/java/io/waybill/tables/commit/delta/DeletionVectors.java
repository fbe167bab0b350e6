package io.waybill.tables.commit.delta;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.tables.Refusal;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A snapshot has at most one deletion vector for a data file. With two, Iceberg's library cannot plan a scan. */
public final class DeletionVectors {
    private DeletionVectors() {}

    /**
     * @param written the entries of the snapshot's new manifests, among them those that it adds
     * @param carried its other manifests, which are read only if it adds a vector
     */
    public static void requireOneForEachFile(
            List<FileEntry> added, List<FileEntry> written, Supplier<List<Manifest>> carried, Manifests manifests) {
        List<String> gained = targets(added);
        if (gained.isEmpty()) {
            return;
        }
        Multiset<String> vectors = HashMultiset.create(targets(written));
        List<Manifest> deletes = carried.get().stream()
                .filter(manifest -> !manifest.isData() && manifest.hasLiveFiles())
                .toList();
        manifests
                .warehouse()
                .parallel()
                .map(deletes, it -> targets(manifests.entries(it)))
                .forEach(vectors::addAll);
        for (String file : gained) {
            if (vectors.count(file) > 1) {
                throw Refusal.badRequest(
                        "The commit gives " + file
                                + " a second deletion vector. A new vector must replace the old one, and hold its positions too");
            }
        }
    }

    /** A vector's row count is the number of its positions. The old one cannot be kept beside the new. */
    static void requireNoneShrinks(List<FileEntry> added, List<FileEntry> removed) {
        if (removed.isEmpty()) {
            return;
        }
        Map<String, Long> positions = new HashMap<>();
        Delta.filter(removed, FileEntry::isVector).forEach(old -> positions.put(old.vectorTarget(), old.recordCount()));
        for (FileEntry vector : Delta.filter(added, FileEntry::isVector)) {
            if (vector.recordCount() < positions.getOrDefault(vector.vectorTarget(), 0L)) {
                throw Refusal.badRequest(
                        "The new deletion vector of " + vector.vectorTarget()
                                + " has fewer positions than the old one, so deleted rows would come back. It must hold those too");
            }
        }
    }

    private static List<String> targets(List<FileEntry> files) {
        List<String> targets = new ArrayList<>();
        for (FileEntry file : files) {
            if (file.isLive() && file.vectorTarget() != null) {
                targets.add(file.vectorTarget());
            }
        }
        return targets;
    }
}
