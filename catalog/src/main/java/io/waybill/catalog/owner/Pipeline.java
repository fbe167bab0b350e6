package io.waybill.catalog.owner;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.waybill.catalog.Platform;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Waits;
import io.waybill.catalog.events.Event;
import io.waybill.catalog.keys.Decision;
import io.waybill.catalog.keys.Outcome;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.loans.Borrower;
import io.waybill.catalog.names.Dropped;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.owner.Stages.Stage;
import io.waybill.catalog.turns.Turns;
import io.waybill.catalog.turns.Writer;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.NonBlocking;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import io.waybill.protocol.Problem;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import io.waybill.tables.cleanup.SecondNames;
import io.waybill.tables.commit.Change;
import io.waybill.tables.commit.fileguard.Census;
import io.waybill.tables.files.FileCheck;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.memory.WorkingMemory;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.SnapshotInfo;
import io.waybill.tables.state.Superseded;
import io.waybill.tables.state.TableState;
import io.waybill.tables.state.Window;
import io.waybill.tables.state.WindowRule;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * The commit path. A commit checks its files, waits for its turn, and is then built under its tables' locks on whatever
 * is queued there, decided or not. Its file writes and its trip through the log overlap with those of its neighbours.
 * Refusals travel the same way, so no answer leaves before the version that it rests on is committed.
 */
public final class Pipeline {
    /** A stamp is short, because every key record holds one. It only has to tell attempts at one version apart. */
    private static final long MAX_STAMP = 1L << 49;

    private static final Duration MAX_RETRY_TIME = Duration.ofSeconds(20);
    private static final Duration TIME_FOR_TRANSACTION = Duration.ofSeconds(1);

    private final Ledger ledger;
    private final Warehouse warehouse;
    private final SecondNames secondNames;
    private final Turns turns;
    private final Borrower borrower;
    private final Platform platform;
    private final Waits waits;
    private final Lanes lanes;
    private final TableLocks locks;
    private final InFlightCommits inFlight;
    private final Censuses censuses;
    private final LongAdder rebased = new LongAdder();

    record Rendered(Object key, Reply reply) {}

    public Pipeline(
            Ledger ledger, Manifests manifests, Turns turns, Borrower borrower, Platform platform, long cacheBytes) {
        this.ledger = ledger;
        this.warehouse = manifests.warehouse();
        this.secondNames = new SecondNames(warehouse);
        this.turns = turns;
        this.borrower = borrower;
        this.platform = platform;
        this.waits = new Waits(platform);
        this.inFlight = new InFlightCommits(ledger);
        EarlyCensuses withCensuses = new EarlyCensuses(ledger);
        this.lanes = new Lanes(withCensuses, waits, warehouse.caches(), cacheBytes);
        this.locks = new TableLocks(waits);
        this.censuses = new Censuses(withCensuses, manifests, platform, this::preview);
    }

    public CacheWarmer standby(WorkingMemory memory) {
        return new CacheWarmer(ledger, lanes, memory, platform);
    }

    public IdleTables idleTables() {
        return new IdleTables(ledger, lanes, warehouse.caches());
    }

    public Drops drops() {
        return new Drops(ledger, this, lanes, warehouse);
    }

    public Censuses censuses() {
        return censuses;
    }

    /** A committed version that is at least as new as this node's rows. */
    public @Nullable TableState committed(long tableId) {
        return lanes.of(tableId).committed();
    }

    /**
     * Renders a version, unless the table's last reply did so in the same way.
     *
     * @param key tells the version, and all else that the reply depends on
     */
    public Reply rendered(long tableId, Object key, Supplier<Reply> render) {
        Lane lane = lanes.ifPresent(tableId);
        if (lane == null) {
            return render.get();
        }
        Rendered last = lane.rendered;
        if (last == null || !last.key.equals(key)) {
            last = new Rendered(key, render.get());
            lane.rendered = last;
        }
        return last.reply;
    }

    public long rebasedCommits() {
        return rebased.sum();
    }

    public Decision commit(Commit commit) {
        try {
            return inFlight.during(commit, flight -> decide(commit, flight));
        } catch (UnavailableException e) {
            // The reason may name one of the table's files.
            throw commit.caller().denial() == null ? e : new UnavailableException("The commit cannot be decided now");
        }
    }

    private Decision decide(Commit commit, InFlightCommits.Flight flight) {
        List<TableIdentifier> names = new ArrayList<>(commit.changes().size());
        for (TableChange change : commit.changes()) {
            names.add(change.name());
        }

        if (names.size() > 1
                && names.stream()
                                .map(Names::key)
                                .map(ByteBuffer::wrap)
                                .distinct()
                                .count()
                        < names.size()) {
            throw new Refusal(Problem.UNPROCESSABLE, "Two of the transaction's names are the same in UTF-8");
        }
        long beganMillis = ledger.now();
        List<Step> attempts = new ArrayList<>();
        Stages stages = Stages.current();
        boolean borrows = names.size() > 1 && commit.caller().denial() == null;
        QueueTimeout timeout = new QueueTimeout(warehouse, waits, names.size() > 1);
        Builds builds = new Builds(locks, platform);
        Decision decision = untilDecided(() -> {
            if (borrows) {
                borrower.borrow(names, TIME_FOR_TRANSACTION, commit.caller());
            }
            stages.end(Stage.QUEUE);
            Attempt attempt = new Attempt(
                    commit, beganMillis, ledger, lanes, flight, censuses, secondNames, platform, this::newStep);
            if (!attempt.hasDistinctTables()) {
                return null;
            }
            Attempt.Outlook outlook = attempt.prepare(warehouse.parallel());
            stages.end(Stage.FETCH);
            boolean aside = timeout.standsAside(attempt.lanes());
            if (!aside && timeout.waitsOutPause(attempt.lanes())) {
                return null;
            }
            if (borrows && !aside) {
                // The loan must last until the step is decided. Otherwise the owners would take the tables back and
                // overtake it, with all that is queued behind it.
                borrower.borrow(names, timeout.expected(attempt.lanes()));
            }
            Writer writer = writerOf(commit, attempt, outlook);
            try (Turns.Pass pass = turns.pass(names, writer, outlook == Attempt.Outlook.DOOMED);
                    Step step = attempt.step()) {
                attempts.add(step);
                Decision intended = attempt.enqueue(builds, aside);
                if (intended == null) {
                    return null;
                }
                stages.end(Stage.DECIDE);
                if (attempt.lostRace()) {
                    pass.lost();
                } else {
                    pass.used();
                }
                if (aside) {
                    pass.leave();
                }
                Uploads shared = intended.tables().isEmpty() ? null : commit.sharedFiles();
                CompletableFuture<Verdict> sent =
                        step.send(ledger, commit.ticket().claim(intended.outcome()), shared);
                if (timeout.endsEarly(step, attempt.lanes(), shared, sent)) {
                    pass.leave();
                }
                Verdict verdict = step.settle(sent);
                timeout.ended(attempt.lanes());
                if (attempt.rebased() && verdict instanceof Verdict.Applied) {
                    rebased.increment();
                }
                if (verdict instanceof Verdict.Stale) {
                    commit.ticket().requireBasis(ledger.rows());
                }
                return commit.ticket().read(verdict, intended);
            }
        });
        discardLosers(commit, attempts, decision);
        return decision;
    }

    private Writer writerOf(Commit commit, Attempt attempt, Attempt.Outlook outlook) {
        Change first = commit.changes().getFirst().change();
        boolean isToOneTable = commit.changes().size() == 1;
        String list = isToOneTable ? first.revalidatedList() : null;
        return new Writer(
                commit.caller().client(),
                first.snapshotId(),
                outlook == Attempt.Outlook.MOVABLE,
                list != null,
                isToOneTable && first.onlyAppends(),
                outlook != Attempt.Outlook.MOVABLE && attempt.passesAppends(),
                list != null
                        && DataOperations.DELETE.equals(
                                first.additions().getFirst().summary().get(SnapshotInfo.OPERATION)),
                list == null ? null : () -> isThere(list));
    }

    /** Like {@link #committed}, but a version with a metadata file, which is written and recorded if need be. */
    public @Nullable TableState filed(long tableId) {
        return filed(tableId, null);
    }

    /** @param windows null if any file will do, and a new one keeps the window's rule as it is */
    private @Nullable TableState filed(long tableId, WindowRule.@Nullable Finder windows) {
        Lane lane = lanes.of(tableId);
        TableState table = lane.committed();
        if (table == null || hasCurrentFile(table, windows)) {
            return table;
        }
        NonBlocking.leave();
        return untilDecided(() -> {
            // The history is read before the lock is taken, so that appends go on while a long one is read.
            TableState latest = requireNonNullElse(lane.committed(), table);
            withWindows(lane.draftOn(latest), windows).readAheadInto(latest);
            try (Step step = newStep(new Transaction(ledger.rows()))) {
                return locked(lane, () -> enqueueFile(lane, step, windows)).get();
            }
        });
    }

    /** Like {@link #filed}, for a reader who may well come back. The file has the window that the table should have now. */
    public @Nullable TableState loaded(long tableId, WindowRule.Finder windows) {
        lanes.of(tableId).loads.noteLoad();
        return filed(tableId, windows);
    }

    /** Tries once to make a change of the catalog's own, which needs neither a key nor a turn. */
    public @Nullable TableState maintain(Changed table, Change change, List<Condition> basis) {
        Lane lane = lanes.of(table.tableId());
        try (Step step = newStep(new Transaction(ledger.rows()))) {
            basis.forEach(step.transaction()::require);
            return locked(lane, () -> enqueue(lane, lane.tip(), step, change, table.name()))
                    .get();
        }
    }

    /** A draft to look at, which will never be proposed. */
    public Draft preview(long tableId) {
        Lane lane = lanes.of(tableId);
        return lane.draft(lane.tip(), 0);
    }

    /** For the catalog's own changes, which read no storage. */
    <T> T locked(Lane lane, Supplier<T> work) {
        return requireNonNull(locks.holding(List.of(lane.tableId()), _ -> work.get()));
    }

    /** @param windows null if any file will do */
    public boolean hasCurrentFile(TableState table, WindowRule.@Nullable Finder windows) {
        Window window = table.head().window();
        return table.head().file() != null
                && hasRule(table, windows)
                && (windows == null || window == null || !window.isStale(ledger.now()));
    }

    private static boolean hasRule(TableState table, WindowRule.@Nullable Finder windows) {
        return windows == null || Objects.equals(table.head().windowRule(), windows.of(table.definition()));
    }

    private static Draft withWindows(Draft draft, WindowRule.@Nullable Finder windows) {
        if (windows != null) {
            draft.findWindowBy(windows);
        }
        return draft;
    }

    /** Loads that arrive together share one file, and a standard commit's file serves them too. */
    private Supplier<@Nullable TableState> enqueueFile(Lane lane, Step step, WindowRule.@Nullable Finder windows) {
        // The tip is read first, since a file that another node records meanwhile would otherwise get a needless
        // successor.
        Lane.Tip tip = lane.tip();
        TableState current = lane.committed();
        if (current == null) {
            throw new UnavailableException("The table has just been erased");
        }
        // A table that has lost its name must not get a window's file after its last, whole one.
        if (hasCurrentFile(current, Dropped.isDropped(ledger.rows(), lane.tableId()) ? null : windows)) {
            return () -> current;
        }
        Lane.Link link = lane.nextWithFile(current.head().version());
        return link != null
                ? () -> link.step().awaitDecision() && hasRule(requireNonNull(link.table()), windows)
                        ? link.table()
                        : null
                : enqueue(lane, tip, step, (draft, _) -> withWindows(draft, windows), null);
    }

    /**
     * Builds and queues a change to one table, and returns the rest of the work, to be done without the lock.
     *
     * @param name for the change's event, or null if it shows the table as it was
     */
    private Supplier<@Nullable TableState> enqueue(
            Lane lane, Lane.Tip tip, Step step, Change change, @Nullable TableIdentifier name) {
        Draft draft = lane.draft(tip, step.stamp());
        change.applyTo(draft, step.uploads());
        TableState table = draft.finish(change.needsFile(), step.uploads());
        step.transaction().edit(tip.rows().edits().all());
        if (name != null) {
            step.transaction()
                    .announce(Event.of(name, table.definition().metadata().uuid(), draft.effect()));
        }
        step.join(lane, tip, table);
        return () -> step.propose(ledger, null, null) instanceof Verdict.Applied ? table : null;
    }

    private CompletableFuture<Boolean> isThere(String file) {
        AtomicBoolean isMissing = new AtomicBoolean();
        return warehouse
                .parallel()
                .start(() -> isMissing.set(warehouse.lacks(file)))
                .thenApply(_ -> !isMissing.get());
    }

    /** Once the key is decided no other attempt can land, not even a delayed copy, so their files can go. */
    private static void discardLosers(Commit commit, List<Step> attempts, Decision decision) {
        if (decision.outcome() instanceof Outcome.Refused refused && refused.problem() == Problem.KEY_EXPIRED) {
            return;
        }
        long winner = decision.outcome() instanceof Outcome.Committed(Receipt receipt, String _) ? receipt.stamp() : 0;
        boolean hasWon = false;
        for (Step step : attempts) {
            if (step.stamp() == winner) {
                hasWon = true;
            } else {
                step.uploads().discard();
            }
        }
        if (!hasWon) {
            commit.sharedFiles().discard();
        }
    }

    /** Repeats an attempt for as long as it is overtaken, which it shows by null or by an exception. */
    public <T> T untilDecided(Supplier<@Nullable T> attempt) {
        long deadline = platform.nanoTime() + MAX_RETRY_TIME.toNanos();
        // At least twice, since the first may have spent all the time behind a step that then failed.
        for (int tries = 0; tries < 2 || platform.nanoTime() - deadline < 0; tries++) {
            try {
                T result = attempt.get();
                if (result != null) {
                    return result;
                }
            } catch (Census.Missing missing) {
                censuses.supply(missing);
                // A draft on an overtaken queue can miss a census that the table has, until that queue hears of it.
                platform.after(Duration.ofMillis(1)).join();
            } catch (Superseded | FileCheck.FailedLate _) {
                NonBlocking.leave();
                // Steps that are queued on that version have yet to hear of it.
                platform.after(Duration.ofMillis(1)).join();
            }
        }
        throw new UnavailableException(
                "Other commits keep getting to the table first, or failing ahead of this request");
    }

    Step newStep(Transaction transaction) {
        return new Step(platform.random().nextLong(1, MAX_STAMP), new Uploads(warehouse), transaction, waits);
    }
}
