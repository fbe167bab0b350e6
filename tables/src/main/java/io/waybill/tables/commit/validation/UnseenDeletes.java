package io.waybill.tables.commit.validation;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.commit.fileguard.FileGuard;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.manifest.DecodedFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.Definition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;

/**
 * A copy of a file's rows is too new for the file's deletes to reach, so it brings back the rows of any delete that its
 * writer did not see. Libraries look only for the equality deletes that their statement's filter matches, and a request does
 * not say which snapshot was read. So such a snapshot lands only if it shows by itself that its writer knew of them.
 */
public final class UnseenDeletes {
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
        return Iterables.any(delta.removed(), FileEntry::isData)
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
     * For a writer that applies the equality deletes which it sees. A compaction has no filter, and so misses none.
     *
     * @param isJavas whether Iceberg's Java library built it, so that it is known which delete files it drops unasked
     */
    public void requireEqualityDeletesSeen(boolean isJavas) {
        if (delta.snapshot().is(DataOperations.REPLACE)) {
            return;
        }
        // Its writer knew of each file that it chose to remove, and so of all that came before.
        long dropsBelow = isJavas ? oldestByJavasCount() : Long.MAX_VALUE;
        long seen = delta.removed().stream()
                .filter(file ->
                        file.isData() || (file.deletesByEquality() && file.effectiveSequenceNumber() >= dropsBelow))
                .mapToLong(file -> requireNonNullElse(file.fileSequenceNumber(), file.effectiveSequenceNumber()))
                .max()
                .orElseThrow();
        newestOf(FileEntry::deletesByEquality, seen + 1).ifPresent(deletes -> {
            throw Refusal.failedValidation(
                    "Snapshot %d replaces files that the equality deletes in %s reach, and may bring their rows back."
                                    .formatted(delta.snapshot().id(), deletes.path())
                            + " Run it again with write.delete.mode, write.update.mode and write.merge.mode at"
                            + " merge-on-read, or compact the table first, or use Waybill's client");
        });
    }

    /** The library drops older delete files by itself. Any other goes by name, or by the filter of an overwrite that copies nothing. */
    private long oldestByJavasCount() {
        return delta.list().stream()
                .filter(it -> it.isData() && it.hasLiveFiles())
                .mapToLong(Manifest::minSequenceNumber)
                .reduce(delta.snapshot().sequenceNumber() - 1, Math::min);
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
        List<Manifest> newer = base.stream()
                .filter(it -> !it.isData() && it.hasLiveFiles() && it.sequenceNumber() >= oldest)
                .toList();
        Predicate<FileEntry> wanted = test.and(file -> file.isLive() && file.effectiveSequenceNumber() >= oldest);
        return Doubt.unlessRead(() -> {
            Parallel parallel = manifests.warehouse().parallel();
            List<Manifest> suspects = parallel
                    .map(
                            newer,
                            it -> Reservation.apart(() ->
                                            manifests.select(it, wanted::test).contains(true))
                                    ? List.of(it)
                                    : List.<Manifest>of())
                    .stream()
                    .flatMap(List::stream)
                    .toList();
            if (suspects.isEmpty()) {
                return Optional.empty();
            }
            DeleteTargets removed = new DeleteTargets(table.metadata(), removedFiles());
            return parallel.map(suspects, it -> Reservation.apart(() -> newestIn(it, wanted, removed))).stream()
                    .flatMap(Optional::stream)
                    .max(comparingLong(FileEntry::effectiveSequenceNumber));
        });
    }

    private Optional<FileEntry> newestIn(Manifest manifest, Predicate<FileEntry> wanted, DeleteTargets removed) {
        List<FileEntry> reaching = new ArrayList<>();
        int spec = manifest.partitionSpecId();
        DecodedFile.forEach(table, manifest, manifests.open(manifest), wanted, (entry, file) -> {
            if (FileFilter.isComparable(table.metadata().spec(spec))
                    ? removed.areReachedBy((DeleteFile) file)
                    : delta.removed().stream()
                            .anyMatch(it -> it.isData() && it.manifest().partitionSpecId() == spec)) {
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
}
