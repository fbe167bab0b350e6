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
 */
final class Lease {
    static final Duration LIFETIME = Duration.ofSeconds(15);

    /** How long a turn may keep a load waiting. */
    static final Duration LONGEST_HOLD = Duration.ofSeconds(5);

    /** A holder that is ready waits for so many of the longest statements, and then commits whatever seems to be running. */
    static final int PATIENCE = 3;

    /** On a table in use, files that have been compacted are moved again once in so many of the longest statements. */
    static final int SETTLING = 14;

    /** A holder that waits for its turn asks more often than this. */
    private static final long READINESS_MILLIS = 3000;

    /** Why a holder has no turn. */
    enum Wait {
        NONE,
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

    Lease(long now, long changedAt, long longestStatement) {
        this.traffic = new Traffic(now, changedAt, longestStatement);
        this.longestStatement = longestStatement;
        this.renewedAt = now;
        this.turnAt = now;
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

    /** Takes or renews the lease, unless another worker has it. */
    synchronized boolean take(Holder taker, long now) {
        Holder current = holder(now);
        if (current != null && !current.worker.equals(taker.worker)) {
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

    /** Says that the holder could commit at once. It has its turn if this returns {@code NONE}. */
    synchronized Wait askForTurn(boolean movesSettled, long now) {
        if (turn == null) {
            readySince = now < readyUntil ? readySince : now;
            readyUntil = now + READINESS_MILLIS;
            this.movesSettled = movesSettled;
            offerTurn(now);
        }
        return waitAt(now);
    }

    synchronized Wait waitAt(long now) {
        if (turn != null) {
            return Wait.NONE;
        }
        if (isPaused) {
            return Wait.PAUSE;
        }
        if (spacingLeft(now) > 0) {
            return Wait.SPACING;
        }
        boolean isOverdue = now < readyUntil && now - readySince >= PATIENCE * longestStatement;
        return !isOverdue && traffic.mayHaveStatement(now) ? Wait.STATEMENT : Wait.NONE;
    }

    /** What a load must wait for, and for how long at most. */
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

    /** The end of the holder's turn, or null if it has none. */
    synchronized @Nullable CompletableFuture<Void> turn(long now) {
        return holder(now) == null ? null : turn;
    }

    synchronized void committed(String client, boolean endsStatement, long now) {
        if (client.equals(ownClient)) {
            endTurn();
        } else if (endsStatement) {
            traffic.endedStatement(client, now);
            offerTurn(now);
        } else {
            traffic.wrote(client, now);
        }
    }

    /** A client has ended its pause, and so the statement for which it took it. */
    synchronized void resumed(String client, long now) {
        traffic.unloaded(client);
        offerTurn(now);
    }

    private void release() {
        holder = null;
        endTurn();
    }

    private void offerTurn(long now) {
        if (turn == null && now < readyUntil && waitAt(now) == Wait.NONE) {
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
