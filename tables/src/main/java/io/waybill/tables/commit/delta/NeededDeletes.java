package io.waybill.tables.commit.delta;

import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Delete files that a snapshot removes though they still apply. Iceberg's library drops those that are older than all the
 * data in its parent's list, and so overlooks older data that this list does not show.
 *
 * @param corrected the parent's manifests whose least sequence number was overstated, with the true one
 */
public record NeededDeletes(List<FileEntry> files, List<Manifest> corrected) {

    public static NeededDeletes among(
            List<FileEntry> removed, List<FileEntry> added, List<Manifest> parentList, Manifests manifests) {
        List<FileEntry> deletes = removed.stream().filter(it -> !it.isData()).toList();
        if (deletes.isEmpty()) {
            return new NeededDeletes(List.of(), List.of());
        }
        List<FileEntry> needed = new ArrayList<>(unseenByCompaction(deletes, added, removed));
        List<Manifest> corrected = new ArrayList<>();
        Set<String> gone = Delta.identities(removed);
        List<Manifest> suspects =
                parentList.stream().filter(NeededDeletes::mayOverstate).toList();
        List<List<FileEntry>> contents = manifests.warehouse().parallel().map(suspects, manifests::entries);
        for (int i = 0; i < suspects.size(); i++) {
            Manifest listed = suspects.get(i);
            Manifest measured = listed.measured(contents.get(i), listed.length());
            if (measured.minSequenceNumber() < listed.minSequenceNumber()) {
                corrected.add(measured);
                List<FileEntry> staying = contents.get(i).stream()
                        .filter(file -> file.isLive() && !gone.contains(file.identity()))
                        .toList();
                needed.addAll(hiddenBy(listed, staying, deletes, added));
            }
        }
        return new NeededDeletes(needed.stream().distinct().toList(), corrected);
    }

    /**
     * A compaction's output keeps the sequence number of its start, so that later equality deletes reach it. One that is
     * newer than all the input may not have been applied, and applying it again removes no other row.
     */
    private static List<FileEntry> unseenByCompaction(
            List<FileEntry> deletes, List<FileEntry> added, List<FileEntry> removed) {
        long output = added.stream()
                .filter(FileEntry::isData)
                .mapToLong(FileEntry::effectiveSequenceNumber)
                .min()
                .orElse(Long.MAX_VALUE);
        long input = removed.stream()
                .filter(FileEntry::isData)
                .mapToLong(FileEntry::effectiveSequenceNumber)
                .max()
                .orElse(0);
        return deletes.stream()
                .filter(it -> it.deletesByEquality() && it.effectiveSequenceNumber() > Math.max(output, input))
                .toList();
    }

    /** PyIceberg takes a least number of 0 for unset, and states the snapshot's own. Older releases let that through. */
    private static boolean mayOverstate(Manifest manifest) {
        return manifest.isData()
                && manifest.hasExistingFiles()
                && manifest.sequenceNumber() > 0
                && manifest.minSequenceNumber() == manifest.sequenceNumber();
    }

    private static List<FileEntry> hiddenBy(
            Manifest listed, List<FileEntry> data, List<FileEntry> deletes, List<FileEntry> added) {
        Set<String> targets = data.stream().map(FileEntry::path).collect(Collectors.toSet());
        long least = data.stream()
                .mapToLong(FileEntry::effectiveSequenceNumber)
                .min()
                .orElse(Long.MAX_VALUE);
        // A new vector holds all the positions of its file.
        added.forEach(file -> targets.remove(file.vectorTarget()));
        return deletes.stream()
                .filter(it -> it.effectiveSequenceNumber() < listed.minSequenceNumber()
                        && it.effectiveSequenceNumber() >= least
                        && (it.referencedFile() == null || targets.contains(it.referencedFile())))
                .toList();
    }
}
