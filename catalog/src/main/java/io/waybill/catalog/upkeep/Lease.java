package io.waybill.catalog.upkeep;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Which upkeep process works on one table, and when it may commit. It lives in the memory of the table's owner, since every
 * compaction is validated and two at once only waste work. Times are milliseconds on any one clock.
 *
 * <p>The holder rewrites files first, and then asks for its <em>turn</em>. That begins when no statement seems to be running,
 * which on a busy table is just as one ends. The loads that may begin the next one wait until the holder has committed.
 * Spark's load after its commit is such a one, since Spark goes on with that table for 30 s.
 */
final class Lease {
    static final Duration LIFETIME = Duration.ofSeconds(15);

    /** How long a turn may keep a request waiting. */
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(5);

    /** If no statement has ended in so many of the longest, the loads that keep a holder waiting are taken for queries. */
    private static final int PATIENCE = 3;

    /** If statements overlap for so many of the longest, the next end of one costs the others theirs. That is under 1 in 20. */
    private static final int PATIENCE_WITH_OVERLAPS = 5;

    /** On a table in use, files that have been compacted are moved again once in so many of the longest statements. */
    private static final int SETTLING = 14;

    /** A holder that waits for its turn asks more often than this. */
    private static final long READINESS_MILLIS = 3000;

    /** Why a holder has no turn. */
    enum Wait {
        NONE,
        WORKER,
        PAUSE,
        STATEMENT,
        SPACING
    }

    record Holder(String worker, String client, String progress) {}

    private final Traffic traffic;
    private long longestStatement;
    private boolean isPaused;

    private @Nullable Holder holder;
    private long renewedAt;

    /** The client of the last holder, whose loads are nobody's statement. */
    private String ownClient = "";

    private long readySince;
    private long readyUntil = Long.MIN_VALUE;
    private boolean movesSettled;

    /** Completes when the turn ends. Null unless one has begun. */
    private @Nullable CompletableFuture<Void> turn;

    private long turnAt;
    private long settledAt;
    private long statementEndedAt = Traffic.NEVER;
    private long insistedAt = Traffic.NEVER;

    Lease(long now, long changedAt, long longestStatement) {
        this.traffic = new Traffic(now, changedAt, longestStatement);
        this.longestStatement = longestStatement;
        this.renewedAt = now;
        this.turnAt = traffic.isBlind(now) ? now : Traffic.NEVER;
        this.settledAt = now - SETTLING * longestStatement;
    }

    /** Tells it what the table's rows now say. */
    synchronized void heed(long longestStatement, boolean isPaused) {
        this.longestStatement = longestStatement;
        this.isPaused = isPaused;
        traffic.expect(longestStatement);
    }

    synchronized @Nullable Holder holder(long now) {
        if (now - renewedAt > LIFETIME.toMillis()) {
            release();
        }
        return holder;
    }

    /**
     * Takes or renews the lease, unless another worker has it. After a change of owner two may have begun a round, and then it
     * goes to the first that is ready.
     */
    synchronized boolean take(Holder taker, boolean isReady, long now) {
        Holder current = holder(now);
        if (current != null && !current.worker.equals(taker.worker) && (!isReady || readyUntil != Long.MIN_VALUE)) {
            return false;
        }
        holder = taker;
        ownClient = taker.client;
        renewedAt = now;
        return true;
    }

    synchronized void releaseIfHeldBy(String worker) {
        if (holder != null && holder.worker.equals(worker)) {
            release();
        }
    }

    synchronized boolean isForgotten(long now) {
        return now - renewedAt > Traffic.MEMORY.toMillis();
    }

    /** Whether a round that begins now may take files that have been compacted before. */
    synchronized boolean mayMoveSettled(long now) {
        return !traffic.isInUse(now) || now - settledAt >= SETTLING * longestStatement;
    }

    /** How long it is at least until the next turn. A round that began much earlier would leave the newest files. */
    synchronized long spacingLeft(long now) {
        return traffic.isInUse(now) || traffic.isBlind(now) ? Math.max(0, turnAt + longestStatement - now) : 0;
    }

    /**
     * Says that the holder could commit at once. It has its turn if this returns {@code NONE}.
     *
     * @param insists whether other commits keep overtaking it, so that they must wait too
     */
    synchronized Wait askForTurn(boolean movesSettled, boolean insists, long now) {
        if (isPaused && turn != null) {
            endTurn();
        }
        insistedAt = insists ? now : Traffic.NEVER;
        if (turn == null) {
            readySince = readyUntil == Long.MIN_VALUE ? now : readySince;
            readyUntil = now + READINESS_MILLIS;
            this.movesSettled = movesSettled;
            offerTurn(now, false);
        }
        return waitAt(now);
    }

    synchronized Wait waitAt(long now) {
        return waitAt(now, false);
    }

    private Wait waitAt(long now, boolean statementHasEnded) {
        if (turn != null) {
            return Wait.NONE;
        }
        if (isPaused) {
            return Wait.PAUSE;
        }
        if (spacingLeft(now) > 0) {
            return Wait.SPACING;
        }
        long waited = now < readyUntil ? now - readySince : 0;
        boolean isPatient = statementHasEnded
                ? waited < PATIENCE_WITH_OVERLAPS * longestStatement
                : Math.min(waited, now - statementEndedAt) < PATIENCE * longestStatement;
        return isPatient && traffic.mayHaveStatement(now) ? Wait.STATEMENT : Wait.NONE;
    }

    /** What a request must wait for, and for how long at most. */
    record Hold(CompletableFuture<Void> end, Duration limit) {}

    /** Notes a load. Returns null unless it has to wait. */
    synchronized @Nullable Hold loading(String client, long now) {
        if (client.equals(ownClient)) {
            return null;
        }
        traffic.loaded(client, now);
        long left = turnAt + LONGEST_HOLD.toMillis() - now;
        return turn != null && left > 0 && traffic.isSuspect(client, now)
                ? new Hold(turn, Duration.ofMillis(left))
                : null;
    }

    /** Returns null unless the commit has to wait. The holder's commit passes appends. */
    synchronized @Nullable Hold committing(String client, Traffic.Commit commit, long now) {
        long left = insistedAt + LONGEST_HOLD.toMillis() - now;
        return turn != null && left > 0 && commit != Traffic.Commit.APPEND && !client.equals(ownClient)
                ? new Hold(turn, Duration.ofMillis(left))
                : null;
    }

    /** The end of the holder's turn, or null if it has none. */
    synchronized @Nullable CompletableFuture<Void> turn(long now) {
        return holder(now) == null ? null : turn;
    }

    synchronized void committed(String client, Traffic.Commit commit, long now) {
        if (client.equals(ownClient)) {
            endTurn();
            return;
        }
        traffic.committed(client, commit, now);
        if (commit == Traffic.Commit.STATEMENT) {
            statementEndedAt = now;
            offerTurn(now, true);
        }
    }

    /** A client has ended its pause, and so the statement for which it took it. */
    synchronized void resumed(String client, long now) {
        traffic.unloaded(client);
        offerTurn(now, true);
    }

    private void release() {
        holder = null;
        endTurn();
    }

    private void offerTurn(long now, boolean statementHasEnded) {
        if (turn == null && now < readyUntil && waitAt(now, statementHasEnded) == Wait.NONE) {
            turn = new CompletableFuture<>();
            turnAt = now;
            settledAt = movesSettled ? now : settledAt;
        }
    }

    private void endTurn() {
        readyUntil = Long.MIN_VALUE;
        if (turn != null) {
            turn.complete(null);
            turn = null;
        }
    }
}
