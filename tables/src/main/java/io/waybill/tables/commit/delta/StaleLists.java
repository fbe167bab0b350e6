package io.waybill.tables.commit.delta;

import static java.util.Objects.requireNonNullElse;

import io.waybill.tables.Refusal;
import io.waybill.tables.commit.delta.SentFiles.Contents;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.state.SnapshotInfo;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotSummary;

/**
 * Refuses a manifest list that was built on an older parent than its snapshot names, as a faulty retry sends it. Such a
 * list drops the files that other writers have added since, and brings back those that they have deleted. A sound writer
 * need not declare its changes in entries, and a summary's counts are optional, so anything that shows a change to be
 * meant will do.
 */
final class StaleLists {
    private StaleLists() {}

    /**
     * @param list the sent list with the counts and least sequence numbers that its manifests do have
     * @param lost the parent's live files that the list lacks
     */
    static void requireLossesMeant(
            SnapshotInfo snapshot,
            List<Manifest> sentList,
            List<Manifest> list,
            List<Contents> created,
            List<FileEntry> lost) {
        // Paimon leaves the snapshot that added a file in the entry that deletes it.
        List<FileEntry> deleted = created.stream()
                .filter(it -> it.manifest().snapshotId() == snapshot.id())
                .flatMap(it -> it.entries().stream())
                .filter(entry -> !entry.isLive())
                .toList();
        List<FileEntry> undeclared = Delta.except(lost, Delta.identities(deleted));
        if (undeclared.isEmpty() || lost.size() <= Delta.announcedRemovals(snapshot)) {
            return;
        }
        Long dataCount = snapshot.count(SnapshotSummary.DELETED_FILES_PROP);
        boolean dataMayGo = dataCount == null
                ? emptiesTable(snapshot, list)
                : Delta.filter(lost, FileEntry::isData).size() <= dataCount;
        long oldestData = list.stream()
                .filter(it -> it.isData() && it.hasLiveFiles())
                .mapToLong(Manifest::minSequenceNumber)
                .min()
                .orElse(Long.MAX_VALUE);
        boolean obsoleteDeletesMayGo = snapshot.count(SnapshotSummary.REMOVED_DELETE_FILES_PROP) == null
                && !snapshot.is(DataOperations.APPEND)
                && wasWrittenFor(snapshot, sentList);
        Set<String> gone = Delta.identities(lost);
        for (FileEntry file : undeclared) {
            boolean isObsolete = file.effectiveSequenceNumber() < oldestData || gone.contains(file.referencedFile());
            if (!(file.isData() ? dataMayGo : obsoleteDeletesMayGo && isObsolete)) {
                throw loses(snapshot, file);
            }
        }
    }

    /** @param gained the list's live files that the parent lacks */
    static void requireNoneRevived(SnapshotInfo snapshot, List<FileEntry> gained) {
        long announced = requireNonNullElse(snapshot.count(SnapshotSummary.ADDED_FILES_PROP), 0L)
                + requireNonNullElse(snapshot.count(SnapshotSummary.ADDED_DELETE_FILES_PROP), 0L);
        List<FileEntry> others = Delta.filter(gained, file -> !file.wasAddedBy(snapshot.id()));
        if (!others.isEmpty() && (keepsCounts(snapshot) || snapshot.parentId() != null) && gained.size() > announced) {
            throw Refusal.conflict(
                    "Snapshot %d would bring back %s, which its parent lacks: its manifest list is out of date"
                            .formatted(snapshot.id(), others.getFirst().path()));
        }
    }

    static Refusal loses(SnapshotInfo snapshot, FileEntry file) {
        return Refusal.conflict("Snapshot %d would lose %s, which its parent has: its manifest list is out of date"
                .formatted(snapshot.id(), file.path()));
    }

    /** One that keeps counts and removes no file by them has found the table empty, and does not mean to empty it. */
    private static boolean emptiesTable(SnapshotInfo snapshot, List<Manifest> list) {
        return list.stream().noneMatch(Manifest::hasLiveFiles)
                && (snapshot.is(DataOperations.DELETE) || snapshot.is(DataOperations.OVERWRITE))
                && !keepsCounts(snapshot);
    }

    /** A retry must take a new sequence number, which a list that it keeps from an earlier try lacks. */
    private static boolean wasWrittenFor(SnapshotInfo snapshot, List<Manifest> list) {
        return list.stream()
                .filter(it -> it.snapshotId() == snapshot.id())
                .allMatch(it -> it.sequenceNumber() == snapshot.sequenceNumber());
    }

    private static boolean keepsCounts(SnapshotInfo snapshot) {
        return snapshot.summary().keySet().stream().anyMatch(key -> key.endsWith("-files"));
    }
}
