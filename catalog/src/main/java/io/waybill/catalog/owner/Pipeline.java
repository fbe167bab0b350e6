package io.waybill.catalog.owner;

import static java.util.Objects.requireNonNull;

import io.waybill.catalog.Platform;
import io.waybill.catalog.keys.Decision;
import io.waybill.catalog.keys.Outcome;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.turns.Turns;
import io.waybill.catalog.turns.Writer;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import io.waybill.protocol.Problem;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Change;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * The commit path. A commit checks its files, waits for its turn, and is then built under its tables' locks on whatever
 * is queued there, decided or not. Its file writes and its trip through the log overlap with those of its neighbours.
 * Refusals travel the same way, so no answer leaves before the version that it rests on is committed.
 */
public final class Pipeline {
    /** Short, because every key record holds one. It only has to differ from rivals for the same version. */
    private static final long MAX_STAMP = 1L << 49;

    private static final Duration MAX_RETRY_TIME = Duration.ofSeconds(20);

    private final Ledger ledger;
    private final Warehouse warehouse;
    private final Turns turns;
    private final Platform platform;
    private final Lanes lanes;

    private enum Outlook {
        DOOMED,
        STRICT,
        MOVABLE
    }

    public Pipeline(Ledger ledger, Warehouse warehouse, Turns turns, Platform platform, long cacheBytes) {
        this.ledger = ledger;
        this.warehouse = warehouse;
        this.turns = turns;
        this.platform = platform;
        this.lanes = new Lanes(ledger, platform, cacheBytes);
    }

    /** A committed version that is at least as new as this node's rows. */
    public @Nullable TableState committed(long tableId) {
        return lanes.of(tableId).committed();
    }

    public Decision commit(Commit commit) {
        List<TableIdentifier> names =
                commit.changes().stream().map(TableChange::name).toList();

        List<Step> attempts = new ArrayList<>();
        Decision decision = untilDecided(() -> {
            Transaction transaction = new Transaction(ledger.rows());
            List<Target> targets = commit.changes().stream()
                    .map(change -> new Target(change, transaction, lanes, platform.random()))
                    .toList();
            if (targets.stream().anyMatch(Target::nameIsFree)) {
                // No condition shows that a table has come and gone under the name, and an earlier copy may be in it.
                Parallel.await(ledger.sync());
            }
            List<Outlook> outlooks = commit.caller().denial() != null
                    ? List.of(Outlook.DOOMED)
                    : warehouse.parallel().map(targets, this::prepare);
            Writer writer = new Writer(
                    commit.caller().client(),
                    targets.getFirst().change().snapshotId(),
                    outlooks.getFirst() == Outlook.MOVABLE);
            try (Turns.Pass pass = turns.pass(names, writer, outlooks.contains(Outlook.DOOMED))) {
                Step step = newStep(transaction);
                attempts.add(step);
                Decision intended = locked(targets, tips -> build(commit, targets, tips, step, transaction, pass));
                Uploads shared = intended.table() == null ? null : commit.sharedFiles();
                Verdict verdict = step.propose(ledger, commit.ticket().claim(intended.outcome()), shared);
                return commit.ticket().read(verdict, intended);
            }
        });
        discardLosers(commit, attempts, decision);
        return decision;
    }

    /** Like {@link #committed}, but a version with a metadata file, which is written and recorded if need be. */
    public @Nullable TableState filed(long tableId) {
        Lane lane = lanes.of(tableId);
        TableState table = lane.committed();
        if (table == null || table.head().file() != null) {
            return table;
        }
        return untilDecided(() -> lane.building.run(() -> enqueueFile(lane)).get());
    }

    /** Tries once to make a change of the catalog's own, which needs neither a key nor a turn. */
    public @Nullable TableState maintain(long tableId, Change change) {
        Lane lane = lanes.of(tableId);
        return lane.building.run(() -> enqueue(lane, change)).get();
    }

    /** A draft to look at, which will never be proposed. */
    public Draft preview(long tableId) {
        return draft(lanes.of(tableId), lanes.of(tableId).tip(), 0);
    }

    private Outlook prepare(Target target) {
        Lane lane = target.lane();
        Draft preview = lane == null ? null : draft(lane, lane.tip(), 0);
        try {
            if (preview == null) {
                return Outlook.DOOMED;
            }
            if (preview.isNew() == target.creates()) {
                target.change().prepare(preview);
            }
            return target.change().isMovable(preview) ? Outlook.MOVABLE : Outlook.STRICT;
        } catch (Refusal _) {
            // It comes up again under the lock, where it can be recorded against the right version.
            return Outlook.DOOMED;
        }
    }

    /** Queues the step, and returns the decision that holds if the log applies it. */
    private Decision build(
            Commit commit,
            List<Target> targets,
            Map<Lane, Lane.Tip> tips,
            Step step,
            Transaction transaction,
            Turns.Pass pass) {
        Map<Lane, Draft> drafts = new HashMap<>();
        tips.forEach((lane, tip) -> drafts.put(lane, draft(lane, tip, step.stamp())));
        Map<Lane, TableState> made = new HashMap<>();
        Decision decision;
        try {
            if (commit.caller().denial() != null) {
                throw denied(commit.caller().denial(), targets, drafts);
            }
            Receipt earlier = landedBefore(targets, drafts);
            if (earlier != null) {
                decision = Decision.replay(new Outcome.Committed(earlier));
            } else {
                targets.forEach(target ->
                        made.put(target.lane(), target.apply(drafts.get(target.lane()), transaction, step.uploads())));
                transaction.requireFit();
                Lane first = targets.getFirst().lane();
                Outcome outcome =
                        new Outcome.Committed(requireNonNull(drafts.get(first)).receipt());
                decision = new Decision(outcome, false, made.get(first), null);
            }
        } catch (Refusal refusal) {
            made.clear();
            transaction.discardEdits();
            if (refusal.isLostRace()) {
                pass.lost();
            }
            decision = Decision.fresh(Outcome.refused(commit.aged() ? inDoubt(refusal) : refusal));
        }
        tips.forEach((lane, tip) -> step.join(lane, tip, made.get(lane)));
        return decision;
    }

    private @Nullable Receipt landedBefore(List<Target> targets, Map<Lane, Draft> drafts) {
        List<Target> adding = targets.stream()
                .filter(target -> target.change().snapshotId() != null)
                .toList();
        return Change.allOrNone(adding, target -> target.landedBefore(drafts.get(target.lane()), ledger.rows()));
    }

    /** A grant may have been revoked after an earlier copy landed, and a 403 would make the client delete its files. */
    private Refusal denied(String reason, List<Target> targets, Map<Lane, Draft> drafts) {
        try {
            if (landedBefore(targets, drafts) == null) {
                return new Refusal(Problem.FORBIDDEN, reason);
            }
        } catch (Refusal _) {
            // Part of it has landed. The details are not for this caller.
        }
        return Refusal.alreadyCommitted("The commit's files may be in the table already. " + reason, null);
    }

    /** Clients delete their files at a 400 or 404 too, and an earlier copy may be in a table with another name by now. */
    private static Refusal inDoubt(Refusal refusal) {
        return refusal.problem().status() >= Problem.TOO_LARGE.status()
                ? refusal
                : new Refusal(
                        Problem.KEY_EXPIRED,
                        "The commit is over 24 hours old and may have landed before. " + refusal.reason());
    }

    /** Loads that arrive together share one file, and a standard commit's file serves them too. */
    private Supplier<@Nullable TableState> enqueueFile(Lane lane) {
        TableState current = lane.committed();
        if (current == null) {
            throw new UnavailableException("The table has just been erased");
        }
        if (current.head().file() != null) {
            return () -> current;
        }
        Lane.Link link = lane.nextWithFile(current.head().version());
        return link != null ? () -> link.step().awaitDecision() ? link.table() : null : enqueue(lane, (_, _) -> {});
    }

    /** Builds and queues a change to one table, and returns the rest of the work, to be done without the lock. */
    private Supplier<@Nullable TableState> enqueue(Lane lane, Change change) {
        Transaction transaction = new Transaction(ledger.rows());
        Step step = newStep(transaction);
        Lane.Tip tip = lane.tip();
        Draft draft = draft(lane, tip, step.stamp());
        change.applyTo(draft, step.uploads());
        TableState table = draft.finish(change.needsFile(), step.uploads());
        transaction.edit(tip.rows().edits().all());
        step.join(lane, tip, table);
        return () -> step.propose(ledger, null, null) instanceof Verdict.Applied ? table : null;
    }

    /** Locks lanes in the order of their ids, so that two transactions cannot wait for each other. */
    private static <T> T locked(List<Target> targets, Function<Map<Lane, Lane.Tip>, T> work) {
        List<Lane> lanes = targets.stream()
                .map(Target::lane)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(Lane::tableId))
                .toList();
        return locked(lanes.iterator(), () -> {
            lanes.forEach(Lane::awaitRoom);
            Map<Lane, Lane.Tip> tips = new LinkedHashMap<>();
            lanes.forEach(lane -> tips.put(lane, lane.tip()));
            return work.apply(tips);
        });
    }

    private static <T> T locked(Iterator<Lane> lanes, Supplier<T> work) {
        return lanes.hasNext() ? lanes.next().building.run(() -> locked(lanes, work)) : work.get();
    }

    /** Once the key is decided no other attempt can land, not even a delayed copy, so their files can go. */
    private static void discardLosers(Commit commit, List<Step> attempts, Decision decision) {
        if (decision.outcome() instanceof Outcome.Refused refused && refused.problem() == Problem.KEY_EXPIRED) {
            return;
        }
        long winner = decision.outcome() instanceof Outcome.Committed(Receipt receipt) ? receipt.stamp() : 0;
        attempts.stream()
                .filter(step -> step.stamp() != winner)
                .forEach(step -> step.uploads().discard());
        if (attempts.stream().noneMatch(step -> step.stamp() == winner)) {
            commit.sharedFiles().discard();
        }
    }

    private <T> T untilDecided(Supplier<@Nullable T> attempt) {
        long deadline = platform.nanoTime() + MAX_RETRY_TIME.toNanos();
        do {
            T result = attempt.get();
            if (result != null) {
                return result;
            }
        } while (platform.nanoTime() - deadline < 0);
        throw new UnavailableException("Another node keeps changing the table first");
    }

    private Step newStep(Transaction transaction) {
        return new Step(platform.random().nextLong(1, MAX_STAMP), new Uploads(warehouse), transaction);
    }

    private Draft draft(Lane lane, Lane.Tip tip, long stamp) {
        return new Draft(lane.tableId(), tip.table(), tip.rows(), stamp, ledger.now());
    }
}
