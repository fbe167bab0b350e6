package io.waybill.server.routing;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Probes one node, once a tick. Patience is counted in ticks and not in time, so that a node that was itself paused
 * does not wake to find everyone dead.
 */
final class FailureDetector {
    /** Ticks for which a probe may go unanswered. */
    private static final int PATIENCE = 4;
    /** Ticks for which a node may lag behind others that serve. Cold nodes do so in turn, and moving tables keeps them cold. */
    private static final int LAG_PATIENCE = 15;
    /** What a tick without any read counts for while many nodes lag, since an overloaded store stalls for seconds. */
    private static final double SHARED_LAG_TICK = 0.25;
    /** Overloaded nodes lag in turn and not all at once, so a lag is remembered for this many ticks. */
    private static final int LAG_MEMORY = 300;

    enum State {
        /** It can read from the ledger. */
        SERVING,
        /** It can read from the ledger, but has not reached storage just now. */
        WITHOUT_STORAGE,
        /** Its reads from the ledger succeed, but only after a probe's patience has run out. */
        BEHIND,
        /** It runs, but has no leader or has not caught up. */
        WAITING,
        /** It is dead, frozen, cut off or stopping. */
        GONE;

        boolean serves() {
            return this == SERVING || this == WITHOUT_STORAGE;
        }

        /** Whether it should be given requests. */
        boolean isFit(boolean lagIsShared) {
            return serves() || (this == BEHIND && lagIsShared);
        }
    }

    private final Supplier<CompletableFuture<State>> probe;
    private final State whenSilent;
    private final State whenLate;
    private final AtomicInteger ticksSinceLateAnswer = new AtomicInteger(LAG_PATIENCE);
    private CompletableFuture<State> pending;
    private State state;
    private int silentTicks;
    private double laggingTicks = LAG_PATIENCE;
    private int ticksSinceLag = LAG_MEMORY;

    /** @param whenLate the state of a node that keeps answering probes after they were given up */
    FailureDetector(Supplier<CompletableFuture<State>> probe, State whenSilent, State whenLate) {
        this.probe = probe;
        this.whenSilent = whenSilent;
        this.whenLate = whenLate;
        this.state = whenSilent;
        this.pending = probe.get();
    }

    /** Returns the node's state. */
    State tick() {
        int sinceLateAnswer = ticksSinceLateAnswer.updateAndGet(ticks -> Math.min(ticks + 1, LAG_PATIENCE));
        if (!pending.isDone() && ++silentTicks < PATIENCE) {
            return state;
        }
        if (pending.state() == Future.State.SUCCESS) {
            state = pending.resultNow();
            ticksSinceLateAnswer.set(LAG_PATIENCE);
        } else {
            state = sinceLateAnswer < LAG_PATIENCE ? whenLate : whenSilent;
            var _ = pending.thenRun(() -> ticksSinceLateAnswer.set(0));
        }
        silentTicks = 0;
        pending = probe.get();
        return state;
    }

    /** Whether it counts as gone, and is not merely so far away that its answers come late. */
    boolean isOutOfReach() {
        return state == State.GONE && ticksSinceLateAnswer.get() >= LAG_PATIENCE;
    }

    boolean hasLaggedLately() {
        return ticksSinceLag < LAG_MEMORY;
    }

    /**
     * Whether the node should own tables. During an election all nodes wait, and nothing is gained by moving any, so
     * waiting counts against a node only while another serves.
     *
     * @param lagIsShared whether being behind is excused, because so many nodes have lagged
     */
    boolean judge(boolean anotherServes, boolean lagIsShared) {
        if (state.isFit(lagIsShared)) {
            laggingTicks = 0;
        } else if (anotherServes) {
            laggingTicks = state == State.GONE
                    ? LAG_PATIENCE
                    : Math.min(laggingTicks + (lagIsShared ? SHARED_LAG_TICK : 1), LAG_PATIENCE);
        }
        // Neither the moment after an election nor a node's wait to become an owner says anything about the load.
        boolean stalls = anotherServes && laggingTicks >= PATIENCE && laggingTicks < LAG_PATIENCE;
        ticksSinceLag = state == State.BEHIND || stalls ? 0 : Math.min(ticksSinceLag + 1, LAG_MEMORY);
        return state != State.GONE && (!anotherServes || laggingTicks < LAG_PATIENCE);
    }
}
