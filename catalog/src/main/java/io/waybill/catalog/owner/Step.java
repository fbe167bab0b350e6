package io.waybill.catalog.owner;

import com.google.common.collect.Iterables;
import io.waybill.catalog.Waits;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Command;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import io.waybill.tables.Invariant;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.TableState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a commit, once it is queued: it waits for its files and for its turn at the log, and proposes. The
 * request's thread runs it, and closes it so that no failure leaves the steps behind it waiting.
 *
 * <p>Its command requires the very version that it was built on, of each of its tables, and is proposed only once every
 * file that it names is in storage.
 */
final class Step implements AutoCloseable {
    private static final int TRIES_FOR_SLOTS = 5;
    private static final ScopedValue<Queue<Runnable>> RELEASES = ScopedValue.newInstance();

    private final long stamp;
    private final Uploads uploads;
    private final Transaction transaction;
    private final Waits waits;
    private final List<QueueSlots> taken = new ArrayList<>();
    private final List<CompletableFuture<Boolean>> predecessorsProposed = new ArrayList<>();
    private final List<Place> places = new ArrayList<>(1);
    private final CompletableFuture<Boolean> proposed = new CompletableFuture<>();
    private final CompletableFuture<Boolean> applied = new CompletableFuture<>();

    /** Where it stands in one lane, and on which version. */
    private record Place(Lane lane, Lane.Link link, Head base) {}

    Step(long stamp, Uploads uploads, Transaction transaction, Waits waits) {
        this.waits = waits;
        this.stamp = stamp;
        this.uploads = uploads;
        this.transaction = transaction;
    }

    long stamp() {
        return stamp;
    }

    Uploads uploads() {
        return uploads;
    }

    Transaction transaction() {
        return transaction;
    }

    /**
     * Takes a slot in each lane, and waits while one is full. If that queue stalls, the step gives back its other slots
     * and begins again with the full lane, since waiting transactions would otherwise fill a healthy table's queue. Its
     * patience doubles each time, for queues that are only slow.
     */
    void takeSlots(List<Lane> lanes, Duration stall) {
        List<Lane> order = new ArrayList<>(lanes);
        for (int tries = 0; tries < TRIES_FOR_SLOTS; tries++) {
            while (taken.size() < order.size()
                    && order.get(taken.size())
                            .slots
                            .take(taken.isEmpty() ? Waits.LONGEST : stall.multipliedBy(1L << tries))) {
                taken.add(order.get(taken.size()).slots);
            }
            if (taken.size() == order.size()) {
                return;
            }
            if (taken.isEmpty()) {
                break;
            }
            Collections.swap(order, 0, taken.size());
            giveSlotsBack();
        }
        throw new UnavailableException("The table's queue of commits stays full");
    }

    /** Joins a lane behind its tip, with the version that it makes there, or with no edits if it makes none. */
    void join(Lane lane, Lane.Tip tip, @Nullable TableState made) {
        TableState base = tip.table();
        Head head = base == null ? Head.NONE : base.head();
        for (Place place : places) {
            Invariant.check(!place.lane.equals(lane), "A step must join table %d only once", lane.tableId());
        }
        Invariant.check(
                made == null || (made.id() == lane.tableId() && made.head().stamp() == stamp),
                "A step must queue only a version that it made for table %d",
                lane.tableId());
        Invariant.check(
                made == null || base == null || made.head().version() == head.version() + 1,
                "A step must build directly on the version that it requires of table %d",
                lane.tableId());
        transaction.require(head.isCurrent(lane.tableId()));

        if (tip.after() != null) {
            predecessorsProposed.add(tip.after().proposed);
        }
        Lane.Link link = made == null
                ? new Lane.Link(this, base, null)
                : new Lane.Link(this, made, tip.rows().edits());
        places.add(new Place(lane, link, head));
        lane.enqueue(link, tip);
    }

    /** Has the log decide it. See {@link #send}. */
    Verdict propose(Ledger ledger, Command.@Nullable Claim claim, @Nullable Uploads sharedFiles) {
        return settle(send(ledger, claim, sharedFiles));
    }

    /**
     * Proposes it as soon as it can be, on whichever thread makes that so, which may be an event loop. Its predecessors need only have been proposed:
     * the log keeps their order, and if one of them fails, so does this step's condition.
     *
     * @param sharedFiles what the request wrote before this attempt, if the attempt needs it
     */
    CompletableFuture<Verdict> send(Ledger ledger, Command.@Nullable Claim claim, @Nullable Uploads sharedFiles) {
        Stages stages = Stages.current();
        Command command = transaction.command(claim);
        return needs(sharedFiles)
                .whenComplete((_, _) -> stages.end(Stages.Stage.UPLOAD))
                .thenComposeAsync(_ -> submit(ledger, command), waits.platform().onBehalfOfCaller());
    }

    /** Waits for the verdict on what was sent, and leaves the lanes. */
    Verdict settle(CompletableFuture<Verdict> sent) {
        Verdict verdict = new Verdict.Stale();
        try {
            verdict = Parallel.await(sent);
            return verdict;
        } finally {
            Stages.current().end(Stages.Stage.LOG);
            leave(verdict instanceof Verdict.Applied);
        }
    }

    /** Leaves its lanes. It can still be proposed, and lands if nothing else has been built on its tables since. */
    void giveWay() {
        leave(false);
    }

    boolean hasGivenWay() {
        return applied.isDone();
    }

    @Override
    public void close() {
        leave(false);
    }

    private void leave(boolean landed) {
        if (applied.isDone()) {
            return;
        }
        for (Place place : places) {
            if (landed) {
                place.lane.settle(place.link);
            } else if (proposed.getNow(false)) {
                place.lane.abandon(place.link);
            } else {
                // No step behind an unproposed one is proposed. If those stayed, each retry would queue behind the next
                // to
                // fail.
                place.lane.abandonFrom(place.link);
            }
        }
        release(landed);
        applied.complete(landed);
        giveSlotsBack();
    }

    private void giveSlotsBack() {
        taken.forEach(QueueSlots::giveBack);
        taken.clear();
    }

    /**
     * Completes once the step's files are in storage, and each step that it was built on has been proposed or has left.
     */
    CompletableFuture<Void> needs(@Nullable Uploads sharedFiles) {
        List<CompletableFuture<?>> needs = new ArrayList<>(predecessorsProposed);
        needs.add(uploads.written());
        if (sharedFiles != null) {
            needs.add(sharedFiles.written());
        }
        return CompletableFuture.allOf(needs.toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<Verdict> submit(Ledger ledger, Command command) {
        if (Iterables.any(predecessorsProposed, it -> !it.join()) || wouldUndoAQueue()) {
            return CompletableFuture.completedFuture(new Verdict.Stale());
        }
        Invariant.check(uploads.areWritten(), "A version's files must be in storage before it is proposed");
        CompletableFuture<Verdict> verdict = ledger.propose(command);
        release(true);
        return verdict;
    }

    private boolean wouldUndoAQueue() {
        return hasGivenWay() && !places.stream().allMatch(it -> it.lane.endsAt(it.base));
    }

    /**
     * Tells the steps behind this one whether it was proposed. Each of those releases the next, so the releases run in
     * a loop, where recursion through a long queue would overflow the stack.
     */
    private void release(boolean isProposed) {
        if (proposed.getNumberOfDependents() == 0) {
            proposed.complete(isProposed);
            return;
        }
        Runnable release = () -> proposed.complete(isProposed);
        if (RELEASES.isBound()) {
            RELEASES.get().add(release);
            return;
        }
        Queue<Runnable> releases = new ArrayDeque<>(List.of(release));
        ScopedValue.where(RELEASES, releases).run(() -> {
            while (!releases.isEmpty()) {
                releases.remove().run();
            }
        });
    }

    /** Returns whether it is known to have been applied. */
    boolean awaitDecision() {
        waits.whileWanted(Waits.LONGEST, applied, "the table's metadata file");
        return applied.join();
    }
}
