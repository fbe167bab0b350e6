package io.waybill.tables.commit.compat;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.delta.DeletionVectors;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.commit.delta.ListClaims;
import io.waybill.tables.commit.delta.SentFiles;
import io.waybill.tables.commit.delta.SentFiles.Contents;
import io.waybill.tables.commit.fileguard.FileGuard;
import io.waybill.tables.commit.validation.NeededDeletes;
import io.waybill.tables.files.Territory;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.SnapshotInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * A new snapshot that outlives an {@link EagerExpiry}. How it came about can no longer be read, so it is judged by what it
 * leaves: its files exist, none that it adds is live twice, and it has what its base had, less what the summaries say was
 * removed. It then lands with its own numbers, as on a plain catalog. It answers for its expired ancestors in the request,
 * which with itself are its steps, and needs nothing of its base: no list, no manifest and no census.
 */
public final class OrphanedSnapshot {
    private final SnapshotInfo snapshot;
    private final List<SnapshotInfo> steps;
    private final Map<Long, SnapshotInfo> authors;
    private final long firstRowId;
    private final EagerExpiry expiry;
    private final Manifests manifests;
    private final CarriedManifests index;

    /** If its base's list is gone, the manifests that no step wrote, which are taken for the base's. */
    private final List<Manifest> presumed;

    private final ManifestRepairs repairs;
    private final Delta delta;

    /** A file that it adds and would have twice. That is no fault in a rerun which lands without its changes. */
    private @Nullable FileEntry doubled;

    /**
     * The parent of the first step.
     *
     * @param list null if it is gone
     * @param inRequest set if the request adds it, and it stays
     */
    public record Base(
            @Nullable List<Manifest> list, @Nullable OrphanedSnapshot inRequest) {}

    /**
     * Reads and judges it.
     *
     * @param steps oldest first
     */
    public OrphanedSnapshot(
            List<SnapshotInfo> steps,
            List<Manifest> sentList,
            Base base,
            Lineage table,
            @Nullable Definition definition,
            EagerExpiry expiry,
            SentFiles sent,
            Manifests manifests) {
        this.snapshot = steps.getLast();
        this.steps = steps;
        this.authors = steps.stream().collect(toMap(SnapshotInfo::id, step -> step));
        this.firstRowId = requireNonNullElse(withAllRowIds().firstRowId(), Long.MAX_VALUE);
        this.expiry = expiry;
        this.manifests = manifests;
        this.index = base.inRequest == null ? new CarriedManifests(manifests) : base.inRequest.index;
        this.presumed = sentList.stream()
                .filter(it -> base.list == null && !authors.containsKey(it.snapshotId()))
                .toList();
        this.delta = inspect(sentList, base, table, definition, sent);
        this.repairs =
                new ManifestRepairs(delta, base.inRequest == null ? null : base.inRequest.repairs, expiry, manifests);
        repairs.requireNoDeleteHidden();
        requireDeletesKept(table);
    }

    /** What all the steps change together, as far as that shows, with the list as its writer saw it. */
    public Delta delta() {
        return delta;
    }

    /** Nothing shows that the table had the manifests which are taken for its base's, so they may name no file from outside. */
    public void requirePresumedFilesIn(Territory territory) {
        index.samples(presumed).forEach(territory::require);
    }

    /** The list to land with, if that is not its writer's. Writes the manifests that it needs. */
    public @Nullable List<Manifest> repairedList(Draft draft, Uploads uploads) {
        List<Manifest> list = repairs.apply(draft, uploads);
        return delta.staleList() || expiry.isRepeatIn(draft) || !list.equals(delta.list()) ? list : null;
    }

    /** A rerun that lands without its changes says that it makes none, and has its base's totals. */
    public SnapshotInfo landsAs(Draft draft) {
        if (!expiry.isRepeatIn(draft)) {
            return snapshot;
        }
        SnapshotInfo base = draft.lineage().snapshot(steps.getFirst().parentId());
        Map<String, String> summary = new LinkedHashMap<>(snapshot.summary());
        summary.keySet()
                .removeIf(key ->
                        Stream.of("added-", "deleted-", "removed-", "total-").anyMatch(key::startsWith));
        summary.putAll(Maps.filterKeys(base == null ? Map.of() : base.summary(), key -> key.startsWith("total-")));
        return with(summary, snapshot.firstRowId(), snapshot.addedRows());
    }

    /** Whether each file that it removes has an entry that says so, and is still in storage. */
    boolean canRestoreWhatItRemoves() {
        List<String> removed = delta.created().stream()
                .flatMap(it -> it.entries().stream())
                .filter(file -> file.wasDeletedBy(snapshot.id()))
                .map(FileEntry::path)
                .toList();
        Warehouse warehouse = manifests.warehouse();
        return removed.size() == Delta.announcedRemovals(snapshot)
                && !warehouse.parallel().map(removed, warehouse::exists).contains(false);
    }

    /** Checks and notes its files, once the draft has it. */
    public void guard(Draft draft) {
        if (expiry.isRepeatIn(draft)) {
            return;
        }
        if (doubled != null) {
            // Its sender must not delete the file, so the status is one at which no writer does.
            throw Refusal.cannotTell("Snapshot %d would have %s twice".formatted(snapshot.id(), doubled.path()));
        }
        List<String> added = delta.added().stream().map(FileEntry::identity).toList();
        Set<String> live = Set.copyOf(added);
        Set<String> removed = Delta.identities(delta.removed());
        // A step can only have removed a file that was live, so one that had been compacted before was added again.
        FileGuard.requireNotRewritten(
                draft.lineage(), snapshot.parentId(), Sets.union(live, removed), removed, draft.nowMillis());
        delta.added().forEach(file -> Footprint.addFile(draft, file.identity()));
        boolean anyRewrites = steps.stream().anyMatch(OrphanedSnapshot::rewrites);
        Set<String> rewritten = Delta.identities(
                Delta.filter(delta.removed(), file -> file.isLive() ? anyRewrites : rewrites(authorOf(file))));
        if (announcedRemovals() > removed.size() + delta.needed().files().size()) {
            FileGuard.noteUnseenRemovals(draft);
        }
        FileGuard.note(draft, snapshot, added, Set.of());
        FileGuard.note(draft, snapshot, List.of(), Sets.difference(Sets.difference(removed, rewritten), live));
        FileGuard.noteRewritten(draft, snapshot.id(), new FileGuard.Rewrite(live, rewritten, Map.of()));
    }

    public static Refusal cannotBeRemade(SnapshotInfo snapshot) {
        return Refusal.conflict(
                "Snapshot %d must be written again, but the commit's expiry has deleted files that this takes"
                        .formatted(snapshot.id()));
    }

    private Delta inspect(
            List<Manifest> sentList, Base base, Lineage table, @Nullable Definition definition, SentFiles sent) {
        List<Manifest> baseList = requireNonNullElse(base.list, presumed);
        List<Manifest> missing = Delta.without(baseList, sentList);
        List<Manifest> carried = Delta.without(baseList, missing);
        List<List<FileEntry>> contents =
                manifests.warehouse().parallel().map(missing, it -> Refusal.orNone(() -> manifests.entries(it)));
        List<Manifest> dropped = IntStream.range(0, missing.size())
                .filter(i -> !contents.get(i).isEmpty())
                .mapToObj(missing::get)
                .toList();
        List<FileEntry> before = contents.stream()
                .flatMap(List::stream)
                .filter(FileEntry::isLive)
                .toList();

        List<Contents> created = sent.read(Delta.without(sentList, baseList));
        List<FileEntry> entries =
                created.stream().flatMap(it -> it.entries().stream()).toList();
        // A merge marks an earlier step's files as existing, but keeps its id.
        Predicate<FileEntry> bySteps = file -> authors.containsKey(file.snapshotId());
        List<FileEntry> after = Delta.filter(entries, FileEntry::isLive);
        List<FileEntry> added = Delta.filter(after, bySteps);
        List<FileEntry> kept = Delta.filter(after, bySteps.negate());
        List<FileEntry> declared = Delta.filter(entries, bySteps.and(file -> !file.isLive()));
        List<FileEntry> lost = Delta.except(before, Delta.identities(kept));
        List<FileEntry> removed = Stream.concat(
                        declared.stream(), Delta.except(lost, Delta.identities(declared)).stream())
                .toList();

        ListClaims claims = new ListClaims(withAllRowIds(), sentList, baseList, _ -> created);
        claims.requireEachListedOnce();
        doubled = findDoubled(added, after, carried);
        // A list that came from another catalog may overstate a manifest, and its descendants then do so too.
        long replaced = base.list != null
                ? before.size() + Delta.liveFiles(Delta.without(missing, dropped))
                : countedInBase(table) - Math.max(index.countLive(presumed), Delta.liveFiles(presumed));
        if (replaced - kept.size() > announcedRemovals()
                || (base.list != null && kept.size() + lost.size() > replaced)) {
            throw Refusal.conflict("Snapshot %d would lose or bring back files: its manifest list is out of date"
                    .formatted(snapshot.id()));
        }
        Delta.requireNoneBorrowed(snapshot, created);
        DeletionVectors.requireOneForEachFile(added, entries, () -> carried, manifests);

        if (!(claims.hold() || canBePutRight(claims.list(), baseList, created))
                || created.stream().anyMatch(it -> it.manifest().sequenceNumber() > snapshot.sequenceNumber())
                || Delta.renumbers(snapshot, before, kept)
                || Delta.restatesRowIds(snapshot, before, Delta.filter(kept, this::statesEarlierRowId))) {
            throw cannotBeRemade(snapshot);
        }
        NeededDeletes needed = NeededDeletes.of(
                new NeededDeletes.Result(
                        claims.list(),
                        created,
                        Delta.filter(added, file -> !file.isData() || keepsEarlierNumber(file)),
                        Delta.except(removed, Delta.identities(added)),
                        steps.stream().anyMatch(step -> step.is(DataOperations.REPLACE))),
                definition,
                manifests);
        List<String> mustExist = Stream.concat(added.stream(), needed.files().stream())
                .map(FileEntry::path)
                .toList();
        return new Delta(
                snapshot,
                baseList,
                claims.list(),
                created,
                dropped,
                added,
                Delta.except(removed, Delta.identities(needed.files())),
                false,
                !claims.hold(),
                false,
                needed,
                manifests.warehouse().dataFiles().check(mustExist, Map.of()));
    }

    private long announcedRemovals() {
        return steps.stream().mapToLong(Delta::announcedRemovals).sum();
    }

    private @Nullable FileEntry findDoubled(List<FileEntry> added, List<FileEntry> written, List<Manifest> carried) {
        Multiset<String> live = HashMultiset.create();
        written.forEach(file -> live.add(file.identity()));
        Predicate<String> isCarried = index.liveIn(added.isEmpty() ? List.of() : carried);
        return added.stream()
                .filter(file -> live.count(file.identity()) > 1 || isCarried.test(file.identity()))
                .findFirst()
                .orElse(null);
    }

    /**
     * An equality delete that landed after a compaction began must reach its output. If an expired step has dropped one and
     * no manifest that names it is left, only the summaries tell that its rows would come back.
     */
    private void requireDeletesKept(Lineage table) {
        requireDeletesReached(table, delta.added(), steps.size(), repairs.keptDeletes());
        long first = steps.getFirst().sequenceNumber();
        // A step that rewrote such output has read it already, so no delete file that the catalog keeps can help there.
        delta.removed().stream()
                .filter(file -> !file.isLive() && rewrites(authorOf(file)))
                .filter(file -> requireNonNullElse(file.fileSequenceNumber(), 0L) >= first)
                .collect(groupingBy(FileEntry::snapshotId))
                .forEach((id, files) -> requireDeletesReached(table, files, steps.indexOf(authors.get(id)), List.of()));
    }

    /** Requires that after so many steps the table still had every equality delete that these files needed. */
    private void requireDeletesReached(Lineage table, List<FileEntry> files, int stepsMade, List<FileEntry> kept) {
        long began = files.stream()
                .filter(this::keepsEarlierNumber)
                .mapToLong(FileEntry::effectiveSequenceNumber)
                .min()
                .orElse(Long.MAX_VALUE);
        if (began == Long.MAX_VALUE
                || count(steps.stream().limit(stepsMade), SnapshotSummary.REMOVED_EQ_DELETE_FILES_PROP) == 0) {
            return;
        }
        Stream<SnapshotInfo> since = Stream.iterate(
                snapshot,
                it -> it != null && it.sequenceNumber() > began,
                it -> olderThan(it, expiry.snapshot(table, it.parentId())));
        List<Manifest> deletes =
                delta.list().stream().filter(it -> !it.isData()).toList();
        long live = Stream.concat(
                        manifests.warehouse().parallel().map(deletes, manifests::entries).stream()
                                .flatMap(List::stream)
                                .filter(FileEntry::isLive),
                        kept.stream())
                .filter(file -> file.deletesByEquality() && file.effectiveSequenceNumber() > began)
                .count();
        long droppedLater = count(steps.stream().skip(stepsMade), SnapshotSummary.REMOVED_EQ_DELETE_FILES_PROP);
        if (live + droppedLater < count(since, SnapshotSummary.ADD_EQ_DELETE_FILES_PROP)) {
            throw Refusal.conflict(
                    "Snapshot %d would bring deleted rows back: a compaction dropped an equality delete that it had not applied"
                            .formatted(snapshot.id()));
        }
    }

    /** Parent ids are the sender's, so they may form a circle. */
    private static @Nullable SnapshotInfo olderThan(SnapshotInfo child, @Nullable SnapshotInfo parent) {
        return parent != null && parent.sequenceNumber() < child.sequenceNumber() ? parent : null;
    }

    /** Whether it is a compaction's output that has the sequence number of the compaction's start. */
    private boolean keepsEarlierNumber(FileEntry file) {
        return file.isData() && !Objects.equals(file.fileSequenceNumber(), file.effectiveSequenceNumber());
    }

    /** A row id that the steps have handed out is no other commit's, and Iceberg 1.10 gives such ids to old files too. */
    private boolean statesEarlierRowId(FileEntry file) {
        return file.hasRowId() && file.effectiveFirstRowId() < firstRowId;
    }

    private SnapshotInfo authorOf(FileEntry file) {
        return requireNonNull(authors.get(file.snapshotId()));
    }

    /** Whether the rows of the files that it removes may be in those that it adds. */
    private static boolean rewrites(SnapshotInfo step) {
        return !step.is(DataOperations.APPEND) && FileGuard.carriesRowsOver(step);
    }

    /** Whether true counts and ranges are all that its list lacks. */
    private boolean canBePutRight(List<Manifest> measured, List<Manifest> baseList, List<Contents> created) {
        return measured.stream().allMatch(Manifest::hasCounts)
                && new ListClaims(withAllRowIds(), measured, baseList, _ -> created).hold();
    }

    /** The catalog's own count stands in for the base's list. A summary's totals carry on any earlier writer's mistake. */
    private long countedInBase(Lineage table) {
        Long baseId = steps.getFirst().parentId();
        Lineage.Landed base = baseId == null ? null : table.landed(baseId);
        return base == null ? 0 : base.liveFiles();
    }

    private static long count(Stream<SnapshotInfo> snapshots, String property) {
        return snapshots
                .mapToLong(it -> requireNonNullElse(it.count(property), 0L))
                .sum();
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
        return with(snapshot.summary(), first, own - first + requireNonNullElse(snapshot.addedRows(), 0L));
    }

    private SnapshotInfo with(Map<String, String> summary, @Nullable Long firstRowId, @Nullable Long addedRows) {
        return new SnapshotInfo(
                snapshot.id(),
                snapshot.parentId(),
                snapshot.sequenceNumber(),
                snapshot.timestampMillis(),
                summary,
                snapshot.manifestList(),
                snapshot.schemaId(),
                firstRowId,
                addedRows,
                snapshot.keyId());
    }
}
