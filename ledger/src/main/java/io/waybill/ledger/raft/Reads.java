package io.waybill.ledger.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.entity.LogId;
import io.waybill.ledger.Packer;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Unpacker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes reads linearizable with no lease: a reader waits until this node has applied what the leader had committed
 * after the read began, and a majority has confirmed that leader. All who arrive during one question share the next.
 */
final class Reads {
    private static final long QUESTION_TIMEOUT_MILLIS = 500;
    private static final long UNKNOWN = Long.MAX_VALUE;

    /** Readers who arrived together. */
    private static final class Group {
        final CompletableFuture<Void> current = new CompletableFuture<>();
        final long startedAt = System.nanoTime();
        long index = UNKNOWN;
    }

    private final RaftConfig config;
    private final Engine engine;
    private final Network network;
    private final Leadership leadership;
    private final Backlog backlog;
    private final Coalescer<LogId> confirmations = new Coalescer<>(this::confirm);
    private final Deque<Group> groups = new ArrayDeque<>();
    private @Nullable Group joinable;
    private volatile long askedTerm;
    private boolean asking;
    private @Nullable String closed;

    Reads(RaftConfig config, Engine engine, Network network, Leadership leadership, Backlog backlog) {
        this.config = config;
        this.engine = engine;
        this.network = network;
        this.leadership = leadership;
        this.backlog = backlog;
    }

    void serve(Dispatcher dispatcher) {
        dispatcher.answer(
                Topic.READ_INDEX,
                (_, _) -> confirmations
                        .get()
                        .thenApply(id -> LogIds.write(id, new Packer()).pack()));
    }

    CompletableFuture<Void> sync() {
        CompletableFuture<Void> current = join();
        ask();
        return current.copy();
    }

    /** The store has moved on. If that is into a new term, its leader is asked without waiting for the old one. */
    void advanced() {
        release();
        if (backlog.applied().getTerm() > askedTerm) {
            ask();
        }
    }

    /** Asks again after a failure, and fails those who have waited too long. */
    void pulse() {
        synchronized (this) {
            joinable = null;
            while (!groups.isEmpty() && System.nanoTime() - groups.getFirst().startedAt > config.patience.toNanos()) {
                Group late = groups.remove();
                boolean behind = late.index != UNKNOWN || (backlog.isLong() && leadership.leaderInTouch() != null);
                String why = behind ? "This node did not catch up" : "No majority of the nodes answered";
                fail(late, why + " within " + config.patience.toSeconds() + " s");
            }
        }
        ask();
    }

    synchronized void close(String reason) {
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

    private void ask() {
        long term = backlog.applied().getTerm();
        Member leader = leadership.leaderOf(term);
        List<Group> askers = leader == null ? List.of() : gather(term);
        if (leader == null || askers.isEmpty()) {
            return;
        }
        CompletableFuture<LogId> answer = leader.equals(config.self)
                ? confirmations.get()
                : network.call(leader, Topic.READ_INDEX, new byte[0], QUESTION_TIMEOUT_MILLIS)
                        .thenApply(reply -> LogIds.read(new Unpacker(reply)));
        var _ = answer.whenComplete((id, _) -> answered(term, askers, id));
    }

    /** Those whom a question sent from now on will serve, unless one is already on its way to this term's leader. */
    private synchronized List<Group> gather(long term) {
        if (asking && askedTerm >= term) {
            return List.of();
        }
        List<Group> askers =
                groups.stream().filter(group -> group.index == UNKNOWN).toList();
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
        ask();
        release();
    }

    private void release() {
        List<Group> served = new ArrayList<>();
        synchronized (this) {
            while (!groups.isEmpty()
                    && groups.getFirst().index <= backlog.applied().getIndex()) {
                served.add(groups.remove());
            }
        }
        served.forEach(group -> group.current.complete(null));
    }

    /** Runs on the leader. It answers only after its term's first tick, so that readers see the present time too. */
    private CompletableFuture<LogId> confirm() {
        long term = leadership.termLed();
        if (term == 0 || term != backlog.applied().getTerm()) {
            return CompletableFuture.failedFuture(new UnavailableException("This node does not lead"));
        }
        return engine.confirmCommit(term).orTimeout(QUESTION_TIMEOUT_MILLIS, MILLISECONDS);
    }

    private static void fail(Group group, String reason) {
        group.current.completeExceptionally(new UnavailableException(reason));
    }
}
