package io.waybill.ledger.raft.flow;

import com.alipay.sofa.jraft.entity.LogId;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.RaftConfig;
import io.waybill.ledger.raft.engine.ApplyLag;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.engine.Leadership;
import io.waybill.ledger.raft.guard.LeapWatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes reads linearizable: a reader waits until this node has applied a {@link ReadIndex} that was asked for after the
 * read began. All who arrive during one question share the next. A reader may go on to use the ledger's time, so none
 * is served while a leap of this node's clock has yet to be weighed.
 */
public final class Reads {
    public static final String NO_LEASE =
            "This node cannot reach storage, which would say if a restored cluster has replaced this one";

    private static final long UNKNOWN = Long.MAX_VALUE;

    /** Readers who arrived together. */
    private final class Group {
        final CompletableFuture<Void> current = new CompletableFuture<>();
        final long startedAt = config.clock().nanoTime();
        long index = UNKNOWN;
    }

    private final RaftConfig config;
    private final Engine engine;
    private final ReadIndex readIndex;
    private final Leadership leadership;
    private final ApplyLag applyLag;
    private final BooleanSupplier leased;
    private final LeapWatch leaps;
    private final Pacer questions;
    private final Deque<Group> groups = new ArrayDeque<>();
    private @Nullable Group joinable;
    private volatile long askedTerm;
    private boolean asking;
    private @Nullable String closed;

    /** @param leased whether no other cluster can have replaced this one by now */
    public Reads(
            RaftConfig config,
            Engine engine,
            ReadIndex readIndex,
            Leadership leadership,
            ApplyLag applyLag,
            BooleanSupplier leased,
            LeapWatch leaps,
            Function<Runnable, Pacer> pace) {
        this.config = config;
        this.engine = engine;
        this.readIndex = readIndex;
        this.leadership = leadership;
        this.applyLag = applyLag;
        this.leased = leased;
        this.leaps = leaps;
        this.questions = pace.apply(this::ask);
    }

    public CompletableFuture<Void> sync() {
        CompletableFuture<Void> current = join();
        questions.request(1);
        return current.copy();
    }

    /** The store has moved on. If that is into a new term, its leader is asked without waiting for the old one. */
    void advanced() {
        release();
        if (applyLag.applied().getTerm() > askedTerm) {
            askAgain();
        }
    }

    /** Asks again after a failure, and fails those who have waited too long. */
    public void pulse() {
        synchronized (this) {
            joinable = null;
            while (!groups.isEmpty()
                    && config.clock().nanoTime() - groups.getFirst().startedAt
                            > config.patience().toNanos()) {
                Group late = groups.remove();
                boolean behind = late.index != UNKNOWN || (applyLag.isLong() && leadership.leaderInTouch() != null);
                String why = behind ? "This node did not catch up" : "No majority of the nodes answered";
                fail(
                        late,
                        leased.getAsBoolean()
                                ? why + " within " + config.patience().toSeconds() + " s"
                                : NO_LEASE);
            }
        }
        askAgain();
    }

    public synchronized void close(String reason) {
        closed = reason;
        groups.forEach(group -> fail(group, reason));
        groups.clear();
    }

    private synchronized CompletableFuture<Void> join() {
        if (closed != null) {
            return CompletableFuture.failedFuture(new UnavailableException(closed));
        }
        if (joinable == null) {
            joinable = new Group();
            groups.add(joinable);
        }
        return joinable.current;
    }

    private synchronized void askAgain() {
        if (!groups.isEmpty() && groups.getLast().index == UNKNOWN) {
            questions.request(1);
        }
    }

    private void ask() {
        long term = applyLag.applied().getTerm();
        Member leader = leadership.leaderOf(term);
        List<Group> askers = leader == null ? List.of() : gather(term);
        if (leader != null && !askers.isEmpty()) {
            var _ = readIndex.find(term, leader).thenAccept(committed -> answered(term, askers, committed));
        }
    }

    /** Those whom a question sent from now on will serve, unless one is already on its way to this term's leader. */
    private synchronized List<Group> gather(long term) {
        if ((asking && askedTerm >= term) || !leased.getAsBoolean() || leaps.hasLeapt()) {
            return List.of();
        }
        List<Group> askers = new ArrayList<>(groups);
        askers.removeIf(group -> group.index != UNKNOWN);
        if (!askers.isEmpty()) {
            asking = true;
            askedTerm = term;
            joinable = null;
        }
        return askers;
    }

    private void answered(long term, List<Group> askers, @Nullable LogId committed) {
        synchronized (this) {
            if (askedTerm == term) {
                asking = false;
            }
            if (committed == null) {
                return;
            }
            askers.forEach(group -> group.index = Math.min(group.index, committed.getIndex()));
        }
        engine.learnCommit(committed);
        askAgain();
        release();
    }

    private void release() {
        List<Group> served = new ArrayList<>();
        synchronized (this) {
            while (!groups.isEmpty()
                    && groups.getFirst().index <= applyLag.applied().getIndex()) {
                served.add(groups.remove());
            }
        }
        served.forEach(group -> group.current.complete(null));
    }

    private static void fail(Group group, String reason) {
        group.current.completeExceptionally(new UnavailableException(reason));
    }
}
