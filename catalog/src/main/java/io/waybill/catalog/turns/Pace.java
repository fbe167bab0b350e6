package io.waybill.catalog.turns;

import com.google.common.collect.Comparators;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How long a loser has shown that it needs, and so how long its next turn is. A turn stalls the table's other writers,
 * so a writer that could not finish in one gets none.
 *
 * @param need how long its last attempt took, from its load to its commit
 * @param proven whether it has come back after a loss, which a writer whose change has become invalid does not. One that
 *     validates must also have {@linkplain Revalidations kept up} with its table.
 * @param lastTurn which may have had no length
 */
record Pace(Duration need, boolean proven, @Nullable Grant lastTurn) {
    static final Pace UNKNOWN = new Pace(Duration.ZERO, false, null);
    static final Duration LONGEST = Duration.ofSeconds(5);

    /** The most that is risked on a writer which may never come back, or is falling behind its table. */
    static final Duration LONGEST_SHORT = Duration.ofSeconds(1);

    record Grant(Writer holder, long atNanos, Duration length, TurnKind kind) {}

    /**
     * A commit as it arrives.
     *
     * @param sinceLoad the time since its client's last load, which may have been another thread's
     * @param keepsUp whether it is a validating retry that took little longer than an earlier attempt
     */
    record Arrival(Writer writer, boolean isTransaction, long atNanos, Duration sinceLoad, boolean keepsUp) {}

    /** What the writer needs and as much again for slow storage, or zero if it would be too late anyway. */
    Duration nextTurn(Duration shortest) {
        Duration risked = proven ? LONGEST : LONGEST_SHORT;
        return need.compareTo(risked) > 0
                ? Duration.ZERO
                : Comparators.min(Comparators.max(shortest, need.multipliedBy(2)), risked);
    }

    TurnKind nextKind(Writer writer) {
        if (writer.revalidates() && !proven) {
            return TurnKind.UNPROVEN;
        }
        return need.compareTo(LONGEST_SHORT) > 0 ? TurnKind.LONG : TurnKind.SHORT;
    }

    Pace afterGrant(Writer holder, long nowNanos, Duration length, TurnKind kind) {
        return new Pace(need, proven, new Grant(holder, nowNanos, length, kind));
    }

    /**
     * A commit that validates is known by its snapshot, so its client's other commits say nothing of it. Another's need is
     * at least the turn that it had, since a writer may load several times for each attempt.
     */
    Pace afterLoss(Arrival commit) {
        if (commit.writer.revalidates()) {
            return new Pace(commit.sinceLoad, commit.keepsUp, null);
        }
        Duration least = lastTurn != null && !lastTurn.holder.revalidates() ? lastTurn.length : Duration.ZERO;
        return new Pace(Comparators.max(took(commit), least), proven || lastTurn != null, null);
    }

    /**
     * The last turn, if this commit was too late for it and would be in time in the longest. That is not known of one that
     * validates, which has more to read each time.
     */
    @Nullable
    Grant overrunBy(Arrival commit) {
        Duration took = took(commit);
        return lastTurn != null
                        && !commit.writer.revalidates()
                        && took.compareTo(lastTurn.length) >= 0
                        && took.compareTo(LONGEST) < 0
                ? lastTurn
                : null;
    }

    /** A transaction loads as it goes, so it began with its turn. A retry that is known by its snapshot began no later. */
    private Duration took(Arrival commit) {
        if (lastTurn == null) {
            return commit.sinceLoad;
        }
        Duration sinceTurn = Duration.ofNanos(commit.atNanos - lastTurn.atNanos);
        if (commit.isTransaction) {
            return sinceTurn;
        }
        Long snapshotId = commit.writer.snapshotId();
        return snapshotId != null && snapshotId.equals(lastTurn.holder.snapshotId())
                ? Comparators.max(sinceTurn, commit.sinceLoad)
                : commit.sinceLoad;
    }
}
