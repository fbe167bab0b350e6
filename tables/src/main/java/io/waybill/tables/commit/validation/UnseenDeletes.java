package io.waybill.tables.commit.validation;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElse;

import io.waybill.tables.Refusal;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.commit.fileguard.FileGuard;
import io.waybill.tables.manifest.DecodedFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.Arrivals;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;

/**
 * A copy of a file's rows is too new for the file's deletes to reach, so it brings back the rows of any delete that its
 * writer did not see. Iceberg's Java library overlooks some, and its request does not say which snapshot it read. This
 * judges such a snapshot by what else there is to go by.
 */
public final class UnseenDeletes {
    /** Each takes a request to storage. An engine lists its first tasks' files first. */
    private static final int MAX_DATED_FILES = 64;

    private final Delta delta;
    private final List<Manifest> base;
    private final Definition table;
    private final Manifests manifests;

    /** @param base the list of the snapshot that its request builds on */
    public UnseenDeletes(Delta delta, List<Manifest> base, Definition table, Manifests manifests) {
        this.delta = delta;
        this.base = base;
        this.table = table;
        this.manifests = manifests;
    }

    /** Leaves out a compaction whose files keep an old sequence number, since later deletes still reach those. */
    public static boolean mayCopyRows(Delta delta) {
        return delta.removed().stream().anyMatch(FileEntry::isData)
                && FileGuard.carriesRowsOver(delta.snapshot())
                && delta.added().stream()
                        .anyMatch(file -> file.isData()
                                && file.effectiveSequenceNumber()
                                        >= delta.snapshot().sequenceNumber());
    }

    /**
     * For a retried transaction's later step. If it validates from an earlier step, it finds no rival at all.
     *
     * @param seen the sequence number up to which its first try is known to have had the table's deletes
     */
    public void requireNoneSince(long seen) {
        newestOf(file -> requireNonNullElse(file.fileSequenceNumber(), Long.MAX_VALUE) > seen, oldestRemoved())
                .ifPresent(deletes -> {
                    throw Refusal.failedValidation(
                            "Snapshot %d rewrites files in a retried transaction, and may have missed the deletes in %s. Commit it by itself"
                                    .formatted(delta.snapshot().id(), deletes.path()));
                });
    }

    /**
     * An overwrite looks only for equality deletes of the rows that its filter matches. It cannot have seen one that was
     * committed after any of its own files was written. Both times are storage's, so no two clocks need agree.
     */
    public void requireNoneAfterItsFiles(Draft draft, String branch) {
        if (delta.snapshot().is(DataOperations.REPLACE)) {
            return;
        }
        // Its writer knew of each file that it removes, and so of all that came before.
        long seen = delta.removed().stream()
                .filter(FileEntry::isData)
                .mapToLong(file -> requireNonNullElse(file.fileSequenceNumber(), file.effectiveSequenceNumber()))
                .max()
                .orElseThrow();
        // Manifests that only their own library decodes prove nothing.
        for (FileEntry deletes : Refusal.orNone(
                () -> newestOf(FileEntry::deletesByEquality, seen + 1).stream().toList())) {
            SnapshotInfo deleter = draft.lineage().snapshot(deletes.snapshotId());
            // A delete may land long after its own files were written.
            Stream<String> witnesses = deleter == null
                    ? Stream.of(deletes.path())
                    : Stream.concat(Stream.of(deleter.manifestList()), Arrivals.filesOf(deleter.id(), branch, draft));
            long deletedAt = timesOf(witnesses).max(Long::compare).orElse(Long.MIN_VALUE);
            if (timesOf(delta.added().stream().limit(MAX_DATED_FILES).map(FileEntry::path))
                    .anyMatch(copiedAt -> copiedAt < deletedAt)) {
                throw Refusal.failedValidation(
                        "Cannot commit, found new delete for replaced data files: %s is newer than the files that replace them. Write the rows again"
                                .formatted(deletes.path()));
            }
        }
    }

    /** For a writer that cannot apply equality deletes. */
    public void requireNoneByEquality() {
        newestOf(FileEntry::deletesByEquality, oldestRemoved() + 1).ifPresent(deletes -> {
            throw Refusal.failedValidation(
                    "Snapshot %d rewrites files without the equality deletes in %s. Compact the table, or use another engine"
                            .formatted(delta.snapshot().id(), deletes.path()));
        });
    }

    private long oldestRemoved() {
        return delta.removed().stream()
                .filter(FileEntry::isData)
                .mapToLong(FileEntry::effectiveSequenceNumber)
                .min()
                .orElseThrow();
    }

    /** Among the base's delete files from a sequence number on that pass a test and may reach a removed file. */
    private Optional<FileEntry> newestOf(Predicate<FileEntry> test, long oldest) {
        List<Manifest> suspects = base.stream()
                .filter(it -> !it.isData() && it.hasLiveFiles() && it.sequenceNumber() >= oldest)
                .toList();
        if (suspects.isEmpty()) {
            return Optional.empty();
        }
        Predicate<FileEntry> wanted = test.and(file -> file.isLive() && file.effectiveSequenceNumber() >= oldest);
        return Doubt.unlessRead(() -> {
            DeleteTargets removed = new DeleteTargets(table.metadata(), removedFiles());
            return manifests
                    .warehouse()
                    .parallel()
                    .map(suspects, it -> Reservation.apart(() -> newestIn(it, wanted, removed)))
                    .stream()
                    .flatMap(Optional::stream)
                    .max(comparingLong(FileEntry::effectiveSequenceNumber));
        });
    }

    private Optional<FileEntry> newestIn(Manifest manifest, Predicate<FileEntry> wanted, DeleteTargets removed) {
        List<FileEntry> reaching = new ArrayList<>();
        DecodedFile.forEach(table, manifest, manifests.open(manifest), wanted, (entry, file) -> {
            if (removed.areReachedBy((DeleteFile) file)) {
                reaching.add(entry);
            }
        });
        return reaching.stream().max(comparingLong(FileEntry::effectiveSequenceNumber));
    }

    private List<ContentFile<?>> removedFiles() {
        Set<String> removed = Delta.identities(delta.removed());
        List<ContentFile<?>> files = new ArrayList<>();
        delta.dropped().stream()
                .filter(Manifest::isData)
                .forEach(it -> DecodedFile.forEach(
                        table,
                        it,
                        manifests.open(it),
                        entry -> entry.isLive() && removed.contains(entry.identity()),
                        (_, file) -> {
                            Reservation.take(((DecodedFile<?>) file).heapBytes());
                            files.add(file);
                        }));
        return files;
    }

    private Stream<Long> timesOf(Stream<String> files) {
        return manifests.warehouse().parallel().map(files.toList(), this::writtenAt).stream()
                .flatMap(Optional::stream);
    }

    private Optional<Long> writtenAt(String location) {
        return Doubt.unlessRead(() -> manifests.warehouse().writtenAt(location));
    }
}
