package io.waybill.tables.commit.compat;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import io.waybill.tables.Refusal;
import io.waybill.tables.commit.delta.DeletionVectors;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.commit.delta.ListClaims;
import io.waybill.tables.commit.delta.LiveOnce;
import io.waybill.tables.commit.delta.NeededDeletes;
import io.waybill.tables.commit.delta.SentFiles;
import io.waybill.tables.commit.delta.SentFiles.Contents;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.SnapshotInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * A new snapshot whose parent's list or manifests are gone. Iceberg's expiry in a transaction deletes them before the
 * commit, so to refuse it for that would leave the branch unreadable. It answers for the request's snapshots that have
 * gone before it, and is compared with what is left of their base: file by file where that can be read, and else by counts.
 */
public final class OrphanedSnapshot {
    private final SnapshotInfo snapshot;
    private final List<SnapshotInfo> steps;
    private final Manifests manifests;

    /**
     * @param list null if it is gone
     * @param summary stands in for that list's counts
     */
    public record Base(
            @Nullable List<Manifest> list, @Nullable SnapshotInfo summary) {}

    /** @param steps the request's snapshots that are gone, oldest first, and then the survivor */
    public OrphanedSnapshot(List<SnapshotInfo> steps, Manifests manifests) {
        this.snapshot = steps.getLast();
        this.steps = steps;
        this.manifests = manifests;
    }

    /** What all the steps change together. It is never exact, so it lands with its own numbers and manifests, or not at all. */
    public Delta inspect(List<Manifest> sentList, Base base, SentFiles sent) {
        Set<Long> authors = steps.stream().map(SnapshotInfo::id).collect(toSet());
        List<Manifest> baseList = requireNonNullElse(base.list, List.of());
        List<Manifest> missing = Delta.without(baseList, sentList);
        List<Manifest> carried = Delta.without(baseList, missing);
        List<List<FileEntry>> contents = manifests.warehouse().parallel().map(missing, this::entriesIfPresent);
        List<Manifest> dropped = IntStream.range(0, missing.size())
                .filter(i -> !contents.get(i).isEmpty())
                .mapToObj(missing::get)
                .toList();
        List<FileEntry> before = contents.stream()
                .flatMap(List::stream)
                .filter(FileEntry::isLive)
                .toList();

        List<Contents> created = sent.read(Delta.without(sentList, baseList));
        ListClaims claims = new ListClaims(withAllRowIds(), sentList, baseList, created);
        List<FileEntry> entries =
                created.stream().flatMap(it -> it.entries().stream()).toList();
        List<FileEntry> after = Delta.filter(entries, FileEntry::isLive);
        // A merge marks an earlier step's files as existing, but keeps its id.
        List<FileEntry> added = Delta.filter(after, it -> authors.contains(it.snapshotId()));
        List<FileEntry> kept = Delta.filter(after, it -> !authors.contains(it.snapshotId()));
        List<FileEntry> lost = Delta.except(before, Delta.identities(kept));
        List<FileEntry> removed = Stream.concat(
                        lost.stream(),
                        Delta.except(entries, Delta.identities(before)).stream()
                                .filter(it -> !it.isLive() && authors.contains(it.snapshotId())))
                .toList();

        LiveOnce.require(snapshot.id(), before, entries, carried, manifests);
        Delta.requireEachListedOnce(snapshot, sentList);
        long unseen = base.list != null ? Delta.liveFiles(Delta.without(missing, dropped)) : totalFiles(base.summary);
        long unexplained = Delta.except(kept, Delta.identities(before)).size();
        if (lost.size() + unseen - unexplained
                        > steps.stream().mapToLong(Delta::announcedRemovals).sum()
                || (base.list != null && unexplained > unseen)) {
            throw Refusal.conflict("Snapshot %d would lose or bring back files: its manifest list is out of date"
                    .formatted(snapshot.id()));
        }
        Delta.requireNoneBorrowed(
                snapshot,
                created.stream()
                        .filter(it -> base.list != null
                                || authors.contains(it.manifest().snapshotId()))
                        .toList());
        DeletionVectors.requireOneForEachFile(added, entries, () -> carried, manifests);
        NeededDeletes needed = NeededDeletes.among(removed, added, carried, manifests);
        if (!(claims.hold() || canBePutRight(claims.list(), baseList, created))
                || (steps.size() > 1 && !onlyAppends(added))
                || !needed.files().isEmpty()
                || created.stream().anyMatch(it -> it.manifest().sequenceNumber() > snapshot.sequenceNumber())
                || Delta.renumbers(snapshot, before, kept)
                || Delta.restatesRowIds(snapshot, before, Delta.filter(kept, FileEntry::hasRowId))) {
            throw cannotBeRemade(snapshot);
        }
        return new Delta(
                snapshot,
                baseList,
                claims.list(),
                created,
                dropped,
                added,
                removed,
                false,
                !claims.hold(),
                false,
                needed,
                manifests
                        .warehouse()
                        .checkDataFiles(added.stream().map(FileEntry::path).toList(), Map.of()));
    }

    /**
     * The survivor's files cannot show what any other kind of step did. And a retry may reuse a merged manifest, which
     * spells out a lost attempt's sequence numbers.
     */
    private boolean onlyAppends(List<FileEntry> added) {
        Map<Long, Long> numbers = new HashMap<>();
        steps.forEach(step -> numbers.put(step.id(), step.sequenceNumber()));
        return steps.stream().allMatch(step -> step.is(DataOperations.APPEND))
                && added.stream()
                        .allMatch(it -> Objects.equals(numbers.get(it.snapshotId()), it.effectiveSequenceNumber()));
    }

    /** Whether true counts and ranges are all that its list lacks. */
    private boolean canBePutRight(List<Manifest> measured, List<Manifest> baseList, List<Contents> created) {
        return measured.stream().allMatch(Manifest::hasCounts)
                && new ListClaims(withAllRowIds(), measured, baseList, created).hold();
    }

    public static Refusal cannotBeRemade(SnapshotInfo snapshot) {
        return Refusal.conflict(
                "Snapshot %d must be written again, but the commit's expiry has deleted files that this takes"
                        .formatted(snapshot.id()));
    }

    private List<FileEntry> entriesIfPresent(Manifest manifest) {
        return Refusal.orNone(() -> manifests.entries(manifest));
    }

    private static long totalFiles(@Nullable SnapshotInfo base) {
        return base == null
                ? 0
                : requireNonNullElse(base.count(SnapshotSummary.TOTAL_DATA_FILES_PROP), 0L)
                        + requireNonNullElse(base.count(SnapshotSummary.TOTAL_DELETE_FILES_PROP), 0L);
    }

    /** After an upgrade to format 3, the first step hands out the row ids of the manifests that it carries. */
    private SnapshotInfo withAllRowIds() {
        Long own = snapshot.firstRowId();
        if (own == null) {
            return snapshot;
        }
        long first = steps.stream()
                .mapToLong(it -> requireNonNullElse(it.firstRowId(), own))
                .min()
                .orElse(own);
        return new SnapshotInfo(
                snapshot.id(),
                snapshot.parentId(),
                snapshot.sequenceNumber(),
                snapshot.timestampMillis(),
                snapshot.summary(),
                snapshot.manifestList(),
                snapshot.schemaId(),
                first,
                own - first + requireNonNullElse(snapshot.addedRows(), 0L),
                snapshot.keyId());
    }
}
