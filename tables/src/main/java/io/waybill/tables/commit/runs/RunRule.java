package io.waybill.tables.commit.runs;

import com.google.common.primitives.Longs;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.CheckedProperties;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Origin;
import io.waybill.tables.state.Run;
import io.waybill.tables.state.Runs;
import io.waybill.tables.state.SnapshotInfo;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a run is told when it is sent to a branch. {@link Repeats} asks under the table's lock.
 *
 * <ul>
 *   <li>It is <em>done</em> if a record shows that the branch has all of it.
 *   <li>It <em>lands</em> if the records show that the branch has none of it, as they do for every number above its
 *       writer's highest, and for a run that was rolled back.
 *   <li>Everything else gets <em>cannot tell</em>: the records have lapsed, the branch has only a part, or the number
 *       was skipped or replaced and a later one has landed. The remedy is a new number.
 * </ul>
 *
 * <p>A writer's run is looked up under its principal and under nobody's name, since a record that was made on an open
 * cluster or from another catalog's metadata may be anyone's. Under {@code auth.off} an anonymous run may be any
 * principal's, so it lands only if it is new to all of them.
 */
final class RunRule {
    private static final String FLINK_CHECKPOINT = "flink.max-committed-checkpoint-id";
    static final String REMEDY = ". Nothing was changed. Commit what the table lacks under a new number";

    private final Lineage table;
    private final Runs runs;
    private final @Nullable Long headId;

    /** @param headId the head of the branch, or null if it is empty */
    RunRule(Lineage table, @Nullable Long headId) {
        this.table = table;
        this.runs = new Runs(table);
        this.headId = headId;
    }

    /** The receipt of a run whose last snapshot the branch has, or null. */
    @Nullable
    Receipt receiptOf(Run run) {
        return namesOf(run).stream()
                .map(name -> runs.receiptOf(name, headId))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Whether the branch has the run under a name that may be its sender's. */
    boolean hasNamesakeOf(Run run) {
        return possibleNamesOf(run).anyMatch(name -> runs.receiptOf(name, headId) != null);
    }

    /** Refuses a run that has this receipt, if its last snapshot may have been cherry-picked without the others. */
    void requireWhole(Run run, Receipt receipt) {
        requireNoPiece(run);
        if (run.kind() != Run.Kind.WRITER) {
            return;
        }
        // Earlier releases recorded no pieces, so a landing that is not known to be the writer's own may be a pick.
        SnapshotInfo last = table.snapshot(receipt.snapshotId());
        boolean mayBePicked = last == null ? receiptOf(run.whole()) == null : !isNamedBy(run, last.summary());
        // Nor did they record every part, or compare a pick's files with its source's.
        boolean isOldPick = last != null
                && mayBePicked
                && !new RunFiles(Origin.of(table, last.id()).extras()).areRecorded();
        if (isOldPick || (mayBePicked && mayHaveParts(run))) {
            throw onlyPartly(run);
        }
    }

    private void requireNoPiece(Run run) {
        if (!surelyLacks(run.piece())) {
            throw onlyPartly(run);
        }
    }

    private static Refusal onlyPartly(Run run) {
        return Refusal.cannotTell(run.describe() + " may be only partly on the branch" + REMEDY);
    }

    /** Keeps what {@link #requireWhole} needs to know of a snapshot that completes a run, for when that has expired. */
    void recordIfWhole(Run run, long snapshotId, Map<String, String> summary) {
        if (isNamedBy(run, summary) && mayHaveParts(run)) {
            runs.record(run.whole(), snapshotId);
        }
    }

    /** The {@linkplain Run#piece pieces} to record for a snapshot that brings these runs by a cherry-pick. */
    List<Run> piecesOf(Map<String, String> summary, List<Run> picked, PickClaim claim) {
        Long sourceId = Repeats.sourceIdIn(summary);
        SnapshotInfo source = table.snapshot(sourceId);
        // The source may expire while its pick is on the way.
        boolean expiredAsFirst = sourceId != null && source == null && table.beganItsCommit(sourceId);
        return picked.stream()
                .filter(run -> !run.isPart())
                .filter(run -> claim == PickClaim.DOUBTFUL
                        || (run.kind() == Run.Kind.WRITER
                                && (mayHaveParts(run) || (!expiredAsFirst && mayContinue(run, source)))))
                .map(Run::piece)
                .toList();
    }

    /** Refuses a run that is not done, unless it may land. */
    void requireNew(Run run, Map<String, String> summary) {
        possibleNamesOf(run).forEach(this::requireLacking);
        if (possibleNamesOf(run).anyMatch(name -> runs.isReplaced(name, headId))) {
            throw Refusal.cannotTell(run.describe()
                    + " landed before the table was replaced, and a later one has landed since" + REMEDY);
        }
        if (possibleNamesOf(run).anyMatch(runs::hasRecordOf)) {
            return;
        }
        if (possibleNamesOf(run).anyMatch(name -> runs.isOvertaken(name, headId))) {
            throw Refusal.cannotTell(run.describe() + " has no record, and the branch has a later one" + REMEDY);
        }
        Long checkpoint = run.kind() == Run.Kind.FLINK ? checkpointIn(summary) : null;
        if (checkpoint != null && checkpoint <= runs.horizonOf(run)) {
            throw Refusal.cannotTell(run.describe() + " may have landed before the table was registered. Nothing was"
                    + " changed. A job that counts its checkpoints from the start again needs a new job id");
        }
    }

    /** Refuses a run that would replace the branch, which may have any later one. That may be what discarded the run. */
    void requireLatest(Run run) {
        if (possibleNamesOf(run).anyMatch(runs::hasSuccessor)) {
            throw Refusal.cannotTell(run.describe() + " would replace a table that has had a later one" + REMEDY);
        }
    }

    /** Refuses a writer's run if the branch may have its first snapshots, whose rows it would write again. */
    void requireNoPart(Run run) {
        if (run.kind() == Run.Kind.WRITER && !possibleNamesOf(run).allMatch(this::surelyLacksParts)) {
            throw Refusal.cannotTell(run.describe() + " may be partly on the branch" + REMEDY);
        }
    }

    /**
     * Refuses a cherry-pick unless the branch surely lacks all the runs that it brings. They need not come in order.
     *
     * @param sender the principal who picks, or empty on an open cluster
     */
    void requireNewPicks(List<Run> picked, String sender) {
        for (Run run : picked) {
            Receipt receipt = receiptOf(run);
            if (receipt != null && !run.isPart()) {
                requireNoPiece(run);
                throw Refusal.alreadyCommitted(run.describe() + " is on the branch already", receipt);
            }
            if (!runs.awaitsPublication(run, headId)) {
                requireLacking(run);
            }
            boolean hasOwner = picked.stream()
                    .anyMatch(it -> !it.principal().isEmpty() && it.of("").equals(run.of("")));
            if (run.kind() == Run.Kind.WRITER && !sender.isEmpty() && !hasOwner) {
                throw Refusal.cannotTell(
                        run.describe() + " has no known owner, who may have made it again on this branch" + REMEDY);
            }
        }
    }

    /** The number of a Flink commit's checkpoint, or null if it has no valid one. */
    static @Nullable Long checkpointIn(Map<String, String> summary) {
        Long number = Longs.tryParse(summary.getOrDefault(FLINK_CHECKPOINT, ""));
        return number == null || number < 0 ? null : number;
    }

    private boolean surelyLacksParts(Run name) {
        if (runs.hasRecordOf(name.part())) {
            return runs.surelyLacks(name.part(), headId);
        }
        // Earlier releases did not record every part, so their landings must show that nothing came before them.
        return runs.hasNoParts(name)
                || (runs.surelyLacks(name.part(), headId)
                        && runs.snapshotsOf(name).noneMatch(id -> mayContinue(name, table.snapshot(id))));
    }

    private boolean mayHaveParts(Run run) {
        return namesOf(run).stream()
                .anyMatch(name -> runs.hasRecordOf(name.part())
                        || (!runs.hasNoParts(name) && name.number() <= runs.horizonOf(name.part())));
    }

    /** Whether a snapshot, which is null if it has expired, may be the child of another of the run's. */
    private boolean mayContinue(Run run, @Nullable SnapshotInfo snapshot) {
        if (snapshot == null || snapshot.parentId() == null) {
            return snapshot == null;
        }
        SnapshotInfo parent = table.snapshot(snapshot.parentId());
        return parent == null ? !table.beganItsCommit(snapshot.id()) : isNamedBy(run, parent.summary());
    }

    /** A cherry-pick does not name its source's run. */
    private static boolean isNamedBy(Run run, Map<String, String> summary) {
        return run.equals(WriterSequence.runIn(summary, run.principal()));
    }

    private void requireLacking(Run run) {
        if (!surelyLacks(run)) {
            throw Refusal.cannotTell(run.describe() + " may be on the branch already" + REMEDY);
        }
    }

    private boolean surelyLacks(Run run) {
        return namesOf(run).stream().allMatch(name -> runs.surelyLacks(name, headId));
    }

    /** The names under which the sender may have made a run before. */
    private Stream<Run> possibleNamesOf(Run run) {
        boolean mayBeAnyones = run.kind() == Run.Kind.WRITER
                && run.principal().isEmpty()
                && table.rows().get(CheckedProperties.securedKey()) != null;
        return Stream.concat(namesOf(run).stream(), mayBeAnyones ? runs.namesakesOf(run).stream() : Stream.empty());
    }

    private static List<Run> namesOf(Run run) {
        return run.principal().isEmpty() ? List.of(run) : List.of(run, run.of(""));
    }
}
