package io.waybill.tables.commit.delta;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.tables.Refusal;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.SnapshotInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A snapshot has at most one deletion vector for a data file, and no newer position deletes. With two vectors, Iceberg's
 * library cannot plan a scan, and it ignores the position deletes of a file that has one.
 */
public final class DeletionVectors {
    private DeletionVectors() {}

    /**
     * @param written the entries of the snapshot's new manifests, among them those that it adds
     * @param carried its other manifests, which are read only if it deletes by position in a format that has vectors
     */
    public static void requireOneForEachFile(
            SnapshotInfo snapshot,
            List<FileEntry> added,
            List<FileEntry> written,
            Supplier<List<Manifest>> carried,
            Manifests manifests) {
        List<FileEntry> gained = vectors(added);
        // Format version 3 forbids new position delete files, but ClickHouse writes them, and all readers apply them.
        List<FileEntry> positions = snapshot.firstRowId() == null
                ? List.of()
                : Delta.filter(added, file -> !file.isData() && !file.deletesByEquality() && !file.isVector());
        if (gained.isEmpty() && positions.isEmpty()) {
            return;
        }
        List<Manifest> deletes = carried.get().stream()
                .filter(manifest -> !manifest.isData() && manifest.hasLiveFiles())
                .toList();
        Multiset<String> targets = HashMultiset.create();
        Set<Integer> partitions = new HashSet<>();
        Stream.concat(
                        Stream.of(vectors(written)),
                        manifests.warehouse().parallel().map(deletes, it -> vectors(manifests.entries(it))).stream())
                .flatMap(List::stream)
                .forEach(vector -> {
                    targets.add(vector.vectorTarget());
                    partitions.add(vector.partitionHash());
                });
        for (FileEntry file : positions) {
            if (file.referencedFile() != null
                    ? targets.contains(file.referencedFile())
                    : partitions.contains(file.partitionHash())) {
                throw Refusal.badRequest(
                        "A deletion vector may hide the position deletes in %s from readers. Write them as a vector"
                                .formatted(file.path()));
            }
        }
        for (FileEntry vector : gained) {
            String file = vector.vectorTarget();
            if (targets.count(file) > 1) {
                throw Refusal.badRequest(
                        "The commit gives " + file
                                + " a second deletion vector. A new vector must replace the old one, and hold its positions too");
            }
        }
    }

    private static List<FileEntry> vectors(List<FileEntry> files) {
        return Delta.filter(files, file -> file.isLive() && file.vectorTarget() != null);
    }
}
