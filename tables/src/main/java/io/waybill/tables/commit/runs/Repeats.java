package io.waybill.tables.commit.runs;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import io.waybill.protocol.Problem;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Addition;
import io.waybill.tables.commit.Change;
import io.waybill.tables.commit.Confined;
import io.waybill.tables.commit.fileguard.Census;
import io.waybill.tables.commit.fileguard.FileGuard;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Origin;
import io.waybill.tables.state.Originals;
import io.waybill.tables.state.Run;
import io.waybill.tables.state.RunHandover;
import io.waybill.tables.state.Runs;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * Recognises one table's change when it comes again without its key, and records what that takes. The table's owner
 * makes one for each table of a request, and calls it under the table's lock.
 *
 * <p>Each snapshot of the request is known by its id, or by the run that its summary names, which {@link RunRule} judges
 * on the branch that the snapshot would join. The request lands only if none of its snapshots has landed
 * before, and is replayed only if all have, where it wants them. If only some have, it gets "cannot tell". If all have,
 * but the earlier request lacked some of its other updates, it gets "already committed", which a job may take for done.
 */
public final class Repeats {
    private static final int MAX_CHAINED_PICKS = 16;
    private static final int MAX_RUNS_IN_A_CHAIN = 1000;

    private final Change change;
    private final List<Addition> additions;
    private final List<String> statisticsFiles;
    private final String principal;
    private final StreamOwner owner;
    private final Moves moves;

    /** Whether any of its snapshots' summaries names a run, a stream or a cherry-pick. Most requests are known by ids alone. */
    private final boolean namesRuns;

    /** Whether the catalog finds the parent, as for an append. Otherwise a snapshot that names none has none. */
    private final boolean choosesParent;

    /** By snapshot id: its nearest ancestor that is not in the request. */
    private final Map<Long, @Nullable Long> bases = new HashMap<>();

    private final Map<Long, Addition> additionsById = new HashMap<>();

    private boolean supersedes;

    /** Whether the request is known to do nothing but replace files by {@link ExactCopies}. */
    private boolean onlyCopies;

    /**
     * Where one of a request's snapshots landed before.
     *
     * @param whole whether it landed where the request wants it
     * @param extras what else was done then
     * @param idle the updates that it words otherwise only because it has landed
     */
    public record Earlier(Receipt receipt, boolean whole, List<Long> extras, Predicate<MetadataUpdate> idle) {}

    /** @param principal the sender's identity, or empty on an open cluster */
    public Repeats(Change change, String principal) {
        this.change = change;
        this.additions = change.additions();
        this.statisticsFiles = change.statisticsFiles();
        this.principal = principal;
        this.owner = new StreamOwner(principal, change instanceof Confined confined && confined.appendsOnly());
        this.choosesParent = change.updates().isEmpty();
        this.moves = new Moves(change.updates(), additions);
        boolean names = false;
        for (Addition addition : additions) {
            additionsById.put(addition.snapshotId(), addition);
            bases.put(addition.snapshotId(), bases.getOrDefault(addition.parentId(), addition.parentId()));
            names |= namesRun(addition.summary());
        }
        this.namesRuns = names;
    }

    private static boolean namesRun(Map<String, String> summary) {
        return summary.containsKey(WriterSequence.NAME)
                || summary.containsKey(WriterSequence.SEQUENCE)
                || summary.containsKey(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP)
                || WriterSteps.areIn(summary)
                || SinkCheckpoints.areIn(summary);
    }

    /**
     * The receipt of a request that was applied before, or null if none of it was. Clients clean up after a success,
     * so one of which only part was applied is refused.
     *
     * @param snapshots how many it adds, in all its tables
     * @param coversRest whether these extras of an earlier request are all that this one needs
     */
    public static @Nullable Receipt receiptOf(List<Earlier> earlier, int snapshots, Predicate<List<Long>> coversRest) {
        if (earlier.isEmpty()) {
            return null;
        }
        Receipt first = earlier.getFirst().receipt;
        if (earlier.size() < snapshots || !earlier.stream().allMatch(Earlier::whole)) {
            throw Refusal.cannotTell(
                    "Part of the commit has landed before, as snapshot %d, and part has not. Nothing was changed now"
                            .formatted(first.snapshotId()));
        }
        if (earlier.stream().map(Earlier::extras).distinct().noneMatch(coversRest)) {
            throw Refusal.alreadyCommitted(
                    "The commit's work has landed as snapshot %d, but without some of this request's other updates. Nothing was changed now"
                            .formatted(first.snapshotId()),
                    null);
        }
        return first;
    }

    public int snapshots() {
        return additions.size();
    }

    /** Whether its sender says what its run does, so that another change under the same number is no repeat. */
    public boolean statesSteps() {
        return additions.stream().anyMatch(addition -> WriterSteps.areIn(addition.summary()));
    }

    /** Reads the files that will be needed under the table's lock: a run's, a cherry-pick's, and any that are to be refused. */
    public void fetch(boolean doomed) {
        for (Addition addition : additions) {
            if (doomed || (namesRuns && namesRun(addition.summary()))) {
                var _ = addition.files().get();
            }
        }
    }

    /** If the request may be another change under a landed number, compares its files. That is too slow for the lock. */
    public void compareFiles(Lineage table, Warehouse warehouse) {
        Addition last = additions.isEmpty() ? null : additions.getLast();
        if (last == null || onlyCopies || !last.summary().containsKey(WriterSequence.NAME) || statesSteps()) {
            return;
        }
        Receipt landed = receiptOf(table, last, headFor(table, last));
        if (landed != null
                && new RunFiles(Origin.of(table, landed.snapshotId()).extras()).isOfAnotherKindThan(last, additions)) {
            onlyCopies =
                    new ExactCopies(warehouse).replace(files(Addition.Files::removed), files(Addition.Files::added));
        }
    }

    private List<String> files(Function<Addition.Files, Collection<String>> fate) {
        return additions.stream()
                .flatMap(it -> fate.apply(it.files().get()).stream())
                .toList();
    }

    /** Throws {@link Census.Missing} if an attempt on this version is likely to. */
    public void requireCensus(Draft table) {
        for (Addition addition : additions) {
            Long head = choosesParent || addition.parentId() != null ? headFor(table.lineage(), addition) : null;
            if (head != null
                    && Census.find(table.lineage(), head, table.nowMillis()) == null
                    && !(addition.files().get().added().isEmpty()
                            && addition.files().get().removed().isEmpty())) {
                var _ = Census.of(table.lineage(), head, table.nowMillis());
            }
        }
    }

    /**
     * Where the request's snapshots have landed before, the last first. Refuses the request if one of them has not
     * landed and may not land now.
     */
    public List<Earlier> earlier(Lineage table) {
        List<Earlier> found = new ArrayList<>();
        for (int i = additions.size() - 1; i >= 0; i--) {
            Earlier earlier = earlier(table, additions.get(i));
            if (earlier != null) {
                found.add(earlier);
            }
        }
        return found;
    }

    /**
     * Like {@link #earlier(Lineage)}, but empty for a whole rerun that {@linkplain Change#supersedes must land}. That
     * then lands as no run.
     */
    public List<Earlier> earlierUnlessSuperseded(Lineage table) {
        List<Earlier> earlier = earlier(table);
        supersedes = !earlier.isEmpty()
                && earlier.size() == additions.size()
                && earlier.stream().allMatch(it -> it.whole && !adds(it.receipt.snapshotId()))
                // A rerun that starts from before its first run would discard that run's rows, and bring none.
                && additions.stream().allMatch(it -> receiptOf(table, it, bases.get(it.snapshotId())) != null)
                && change.supersedes(table);
        return supersedes ? List.of() : earlier;
    }

    /** Records the snapshots, which the draft has just added. */
    public void record(Draft draft, List<Long> extras) {
        FileGuard.noteSeen(draft, statisticsFiles);
        if (namesRuns) {
            recordRuns(draft, extras);
        } else {
            for (Addition addition : additions) {
                new Origin(addition.branch(), extras, List.of()).record(draft.lineage(), addition.snapshotId());
            }
        }
    }

    private void recordRuns(Draft draft, List<Long> extras) {
        owner.requireOwnStreams(draft, additions);
        // A first snapshot's parent may be one that a restore has lost, and whose manifests hold this very run.
        if (draft.base().snapshotsAdded() == 0 && bases.values().stream().anyMatch(Objects::nonNull)) {
            throw Refusal.conflict("The commit names a run, and builds on a snapshot that is not in the table");
        }
        Lineage table = draft.lineage();
        // A run of several snapshots is there only if the last of them is.
        Map<Map.Entry<Run, String>, Addition> completedBy = new HashMap<>();
        List<List<Run>> runs = new ArrayList<>();
        List<List<Run>> pieces = new ArrayList<>();
        for (Addition addition : additions) {
            WriterSequence.requireValid(addition.summary());
            List<Run> claimed = picked(table, addition);
            PickClaim claim = claimed.isEmpty()
                    ? PickClaim.CONFIRMED
                    : PickClaim.of(addition, additionsById, before(table), draft.nowMillis());
            List<Run> brought = claim == PickClaim.REFUTED ? List.of() : claimed;
            runs.add(Stream.concat(named(addition), brought.stream()).distinct().toList());
            pieces.add(new RunRule(table, null).piecesOf(addition.summary(), brought, claim));
            for (Run run : runs.getLast()) {
                // Only a run's last snapshot carries it, so a cherry-pick of that is never an earlier part of it.
                Addition before = completedBy.put(on(run, addition), addition);
                if (before != null
                        && Stream.of(before, addition)
                                .anyMatch(it -> picked(table, it).contains(run))) {
                    throw twice(run);
                }
            }
        }
        if (runs.stream().anyMatch(own -> !own.isEmpty())) {
            requireNewToParents(table);
        }
        Set<Map.Entry<Run, String>> begun = new HashSet<>();
        for (int i = 0; i < additions.size(); i++) {
            Addition addition = additions.get(i);
            List<Run> completed = new ArrayList<>();
            for (Run run : runs.get(i)) {
                if (addition.equals(completedBy.get(on(run, addition)))) {
                    completed.add(run);
                } else if (run.kind() == Run.Kind.WRITER
                        && (addition.branch() == null || !WriterSequence.onlyDeletes(addition.summary()))
                        && begun.add(on(run, addition))) {
                    completed.add(run.part());
                }
            }
            completed.addAll(pieces.get(i));
            Origin origin = new Origin(
                    addition.branch(),
                    completed.isEmpty() ? extras : RunFiles.addedTo(owner.signed(extras), addition, additions),
                    completed.stream().distinct().toList());
            Witnesses.of(table, addition).ifPresent(Witnesses::record);
            record(table, addition.snapshotId(), addition.summary(), origin, draft.nowMillis(), principal);
        }
    }

    /**
     * Judges each run again by the snapshot that it has landed on. It was first judged by its branch as the request
     * found it, but the request may have restarted that branch from another snapshot.
     */
    private void requireNewToParents(Lineage table) {
        Lineage before = before(table);
        Map<Long, @Nullable Long> landedOn = new HashMap<>();
        Map<Long, Map<Run, Boolean>> carried = new HashMap<>();
        for (Addition addition : additions) {
            SnapshotInfo added = table.snapshot(addition.snapshotId());
            Long parent = added == null ? addition.parentId() : added.parentId();
            Long base = landedOn.getOrDefault(parent, parent);
            landedOn.put(addition.snapshotId(), base);
            carried.put(addition.snapshotId(), carry(table, addition, carried.getOrDefault(parent, Map.of())));
            named(addition).forEach(new RunRule(table, base)::requireNoPart);
            Earlier earlier = choosesParent || base == null || base.equals(headFor(before, addition))
                    ? null
                    : rerun(table, addition, base);
            if (earlier != null) {
                throw Refusal.cannotTell("Snapshot %d repeats the run of its ancestor %d"
                        .formatted(addition.snapshotId(), earlier.receipt.snapshotId()));
            }
        }
    }

    /**
     * Adds a snapshot's runs to those of its ancestors in the request, whatever their branches are called.
     *
     * @param inherited for each run, whether it came by a cherry-pick, and so is whole
     */
    private Map<Run, Boolean> carry(Lineage table, Addition addition, Map<Run, Boolean> inherited) {
        Map<Run, Boolean> runs = new HashMap<>(inherited);
        named(addition).forEach(run -> {
            if (runs.getOrDefault(run, false)) {
                throw twice(run);
            }
            runs.put(run, false);
        });
        for (Run run : picked(table, addition)) {
            if (inherited.containsKey(run)) {
                throw twice(run);
            }
            runs.put(run, true);
        }
        if (runs.size() > MAX_RUNS_IN_A_CHAIN) {
            throw new Refusal(
                    Problem.TOO_LARGE, "One commit can put at most " + MAX_RUNS_IN_A_CHAIN + " runs on a branch");
        }
        return runs.equals(inherited) ? inherited : runs;
    }

    private static Lineage before(Lineage table) {
        return new Lineage(table.tableId(), table.rows().before());
    }

    private static Refusal twice(Run run) {
        return Refusal.cannotTell(run.describe() + " is in the commit twice");
    }

    public RefusalGuard refusalGuard() {
        return new RefusalGuard(additions, statisticsFiles, moves.clears(SnapshotRef.MAIN_BRANCH), this::predecessorOf);
    }

    /** The snapshot whose files an addition would inherit. */
    private @Nullable Long predecessorOf(Lineage table, Addition addition) {
        return moves.clears(addition.branch()) ? bases.get(addition.snapshotId()) : headFor(table, addition);
    }

    /** Whether a snapshot is one of the request's own, and not another that made the same run. */
    public boolean adds(long snapshotId) {
        return additionsById.containsKey(snapshotId);
    }

    /** Records a snapshot that was committed elsewhere, by nobody known. */
    public static void record(
            Lineage table, long snapshotId, Map<String, String> summary, Origin origin, long atMillis) {
        record(table, snapshotId, summary, origin, atMillis, "");
    }

    private static void record(
            Lineage table,
            long snapshotId,
            Map<String, String> summary,
            Origin origin,
            long atMillis,
            String principal) {
        WriterSteps.addedTo(origin, summary, table).record(table, snapshotId);
        Long checkpoint = RunRule.checkpointIn(summary);
        for (Run run : origin.runs()) {
            new Runs(table).record(run, snapshotId);
            new RunRule(table, null).recordIfWhole(run, snapshotId, summary);
            if (run.kind() == Run.Kind.FLINK && checkpoint != null) {
                RunHandover.noteCheckpoint(table, run, checkpoint);
            }
        }
        if (origin.branch() != null) {
            SinkCheckpoints.record(table, snapshotId, summary, origin.branch(), atMillis, principal);
        }
    }

    private @Nullable Earlier earlier(Lineage table, Addition addition) {
        Lineage.Landed landed = addition.source() == null ? null : table.landedUnlessNew(addition.snapshotId());
        if (landed != null) {
            return resent(table, addition, landed);
        }
        Earlier run = null;
        if (namesRuns) {
            Long left = named(addition).findAny().isEmpty() ? null : leftWithRun(table, addition);
            run = rerun(table, addition, left != null ? left : headFor(table, addition));
        }
        if (run == null && addition.source() != null && new Originals(table).had(addition.snapshotId())) {
            throw Refusal.cannotTell(
                    "Snapshot %d may have landed before the table was registered. Nothing was changed now"
                            .formatted(addition.snapshotId()));
        }
        return run;
    }

    /**
     * The present head of a branch that has the addition's run and that the request would move, or null. Such a request
     * is never a redo: the rerun of a job that begins with a rollback looks the same, and would discard all that came
     * since.
     */
    private @Nullable Long leftWithRun(Lineage table, Addition addition) {
        return Stream.concat(Stream.ofNullable(addition.branch()), moves.destinationsOf(addition).stream())
                .filter(branch -> moves.startOf(branch) != null || !branch.equals(addition.branch()))
                .map(table::headOf)
                .filter(head -> receiptOf(table, addition, head) != null
                        || named(addition).anyMatch(new RunRule(table, head)::hasNamesakeOf))
                .findFirst()
                .orElse(null);
    }

    private @Nullable Receipt receiptOf(Lineage table, Addition addition, @Nullable Long head) {
        return named(addition)
                .map(run -> receiptOf(table, addition, run, head))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private static @Nullable Receipt receiptOf(Lineage table, Addition addition, Run run, @Nullable Long head) {
        Receipt receipt = new RunRule(table, head).receiptOf(run);
        return receipt != null || run.kind() != Run.Kind.FLINK
                ? receipt
                : Witnesses.of(table, addition).map(it -> it.receiptOn(head)).orElse(null);
    }

    /**
     * Whether a snapshot removes only what a rerun would: the files that the first run removed, or, in an overwrite, those
     * that some of its steps added. Nothing shows which rows a new delete file removes.
     */
    private boolean removesNothingNew(Addition addition, RunFiles first) {
        Addition.Files files = addition.files().get();
        if (addition.summary().containsKey(SnapshotSummary.ADDED_DELETE_FILES_PROP) && !first.added(files.added())) {
            return false;
        }
        if (files.removed().isEmpty()) {
            // An encrypted snapshot shows no files.
            return !addition.summary().containsKey(SnapshotSummary.DELETED_FILES_PROP);
        }
        return first.removed(files.removed())
                || (first.addedInSteps(files.removed())
                        && additions.stream()
                                .anyMatch(it -> !it.files().get().added().isEmpty()));
    }

    /** Where the addition's run landed on a branch, or null if it may land there now. Refuses it in any other case. */
    private @Nullable Earlier rerun(Lineage table, Addition addition, @Nullable Long head) {
        List<Run> named = named(addition).toList();
        List<Run> picked = picked(table, addition);
        Long sourceId = sourceIdIn(addition.summary());
        if (sourceId != null && !adds(sourceId) && table.landed(sourceId) == null) {
            throw Refusal.cannotTell(
                    "The commit cherry-picks snapshot %d, of which the table knows nothing, so the branch may have its run already"
                            .formatted(sourceId));
        }
        if (named.isEmpty() && picked.isEmpty() && !SinkCheckpoints.areIn(addition.summary())) {
            return null;
        }
        RunRule rule = new RunRule(table, head);
        for (Run run : named) {
            Receipt receipt = receiptOf(table, addition, run, head);
            if (receipt != null) {
                rule.requireWhole(run, receipt);
                Origin first = Origin.of(table, receipt.snapshotId());
                owner.requireNoOthersClaim(table, addition, run, first);
                if (!WriterSteps.wereMade(addition.summary(), first)) {
                    throw Refusal.alreadyCommitted(
                            run.describe() + " has landed, but may have been another change: it is not known to have"
                                    + " asked for all that this one does. This one was not applied",
                            receipt);
                }
                if (run.kind() == Run.Kind.WRITER
                        && !WriterSteps.areIn(addition.summary())
                        && !removesNothingNew(addition, new RunFiles(first.extras()))) {
                    throw Refusal.cannotTell(run.describe()
                            + " has landed, but may have been another change: this one removes other rows"
                            + RunRule.REMEDY);
                }
                if (run.kind() == Run.Kind.WRITER
                        && !WriterSteps.areInBoth(addition.summary(), first)
                        && !onlyCopies
                        && new RunFiles(first.extras()).isOfAnotherKindThan(addition, additions)) {
                    throw Refusal.cannotTell(run.describe()
                            + " has landed, but may have been another change: the two have different operations"
                            + RunRule.REMEDY);
                }
                // What a rollback left of a run that spans two branches may be only this snapshot's forerunner.
                boolean whole = !moves.feeds(first.branch(), addition.branch())
                        && moves.destinationsOf(addition).stream()
                                .allMatch(branch -> receiptOf(table, addition, table.headOf(branch)) != null)
                        && (addition.branch() == null
                                || moves.drops(addition.branch())
                                || receiptOf(table, addition, table.headOf(addition.branch())) != null);
                return new Earlier(receipt, whole, first.extras(), moves.detourOf(addition, table));
            }
        }
        rule.requireNewPicks(picked, principal);
        if (moves.clears(addition.branch())) {
            named.forEach(rule::requireLatest);
        }
        named.forEach(run -> rule.requireNew(run, addition.summary()));
        SinkCheckpoints.requireNew(table, head, addition.summary());
        if (!supersedes) {
            Witnesses.of(table, addition).ifPresent(it -> it.requireNew(head));
        }
        return null;
    }

    /** The very snapshot has landed. That stays true after a rollback, as a key's record does. */
    private Earlier resent(Lineage table, Addition addition, Lineage.Landed landed) {
        if (!Objects.equals(addition.source(), landed.source())) {
            throw Refusal.alreadyCommitted(
                    "Snapshot " + addition.snapshotId() + " has already landed, with other files", landed.receipt());
        }
        Origin origin = Origin.of(table, addition.snapshotId());
        boolean whole = addition.branch() == null
                || addition.branch().equals(origin.branch())
                || table.isAncestor(landed, table.headOf(addition.branch()));
        return new Earlier(landed.receipt(), whole, origin.extras(), _ -> false);
    }

    /** The snapshot whose history an addition would join. A new branch starts from its parent. */
    private @Nullable Long headFor(Lineage table, Addition addition) {
        String branch = addition.branch();
        Long start = moves.startOf(branch);
        Long head = branch == null || start != null ? start : table.headOf(branch);
        if (head != null) {
            return head;
        }
        Long base = bases.get(addition.snapshotId());
        // A snapshot on no branch and with no parent starts no history of its own, and can only be published to main.
        return choosesParent || (branch == null && base == null) ? table.headOf(SnapshotRef.MAIN_BRANCH) : base;
    }

    private Stream<Run> named(Addition addition) {
        return supersedes
                ? Stream.empty()
                : named(addition.summary(), () -> addition.files().get().added(), principal);
    }

    static Stream<Run> named(Map<String, String> summary, Supplier<List<String>> files, String principal) {
        return Stream.of(
                        WriterSequence.runIn(summary, principal),
                        SinkCheckpoints.sparkRun(summary),
                        SinkCheckpoints.flinkRun(summary, files))
                .filter(Objects::nonNull);
    }

    /** A source that this very request stages has no record yet, and may be a cherry-pick itself. */
    private List<Run> picked(Lineage table, Addition addition) {
        Set<Run> runs = new LinkedHashSet<>();
        Addition pick = addition;
        for (int picks = 0; picks < MAX_CHAINED_PICKS; picks++) {
            Addition source = additionsById.get(sourceIdIn(pick.summary()));
            if (source == null) {
                runs.addAll(picked(table, pick.summary()));
                return List.copyOf(runs);
            }
            named(source).forEach(runs::add);
            pick = source;
        }
        throw new Refusal(Problem.TOO_LARGE, "One commit can chain fewer than " + MAX_CHAINED_PICKS + " cherry-picks");
    }

    /** A cherry-pick does not copy its source's summary. */
    static List<Run> picked(Lineage table, Map<String, String> summary) {
        Long sourceId = sourceIdIn(summary);
        if (sourceId == null) {
            return List.of();
        }
        List<Run> recorded = Origin.of(table, sourceId).runs();
        SnapshotInfo old =
                recorded.isEmpty() && table.ancestry().predatesLines(sourceId) ? table.snapshot(sourceId) : null;
        return old == null ? recorded : named(old.summary(), List::of, "").toList();
    }

    static @Nullable Long sourceIdIn(Map<String, String> summary) {
        return Longs.tryParse(summary.getOrDefault(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP, ""));
    }

    private static Map.Entry<Run, String> on(Run run, Addition addition) {
        return Map.entry(run, requireNonNullElse(addition.branch(), ""));
    }
}
