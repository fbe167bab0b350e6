package io.waybill.catalog.turns;

import com.google.common.collect.Comparators;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How long a loser has shown that it needs, and so how long its next turn is. A turn stalls the table's other writers,
 * so a writer that could not finish in one gets none.
 *
 * @param need how long its last attempt took, from its load to its commit
 * @param retries whether it has come back after a loss, which a writer whose change has become invalid does not
 * @param lastTurn which may have had no length
 */
record Pace(Duration need, boolean retries, @Nullable Grant lastTurn) {
    static final Pace UNKNOWN = new Pace(Duration.ZERO, false, null);
    static final Duration LONGEST = Duration.ofSeconds(5);

    /** The most that is risked on a writer which may never come back. */
    private static final Duration LONGEST_FIRST = Duration.ofSeconds(1);

    record Grant(Writer holder, long atNanos, Duration length, TurnKind kind) {}

    /**
     * A commit as it arrives.
     *
     * @param sinceLoad the time since its client's last load, which may have been another thread's
     */
    record Arrival(Writer writer, boolean isTransaction, long atNanos, Duration sinceLoad) {}

    /** What the writer is expected to take and a margin for slow storage, or zero if it would be too late anyway. */
    Duration nextTurn(Duration shortest, Revalidations.Forecast forecast) {
        Duration risked = retries ? LONGEST : LONGEST_FIRST;
        Duration expected = need.plus(forecast.reading());
        // A long validation grows with each attempt, so its first turn is its cheapest, and may be its only chance.
        boolean isRisky = need.compareTo(risked) > 0 && forecast.kind() != TurnKind.LONG_VALIDATION;
        if (isRisky || expected.compareTo(LONGEST) > 0) {
            return Duration.ZERO;
        }
        // Many reads vary less than a few.
        Duration ample = forecast.reading().compareTo(need) > 0
                ? expected.plus(expected.dividedBy(2))
                : Comparators.min(need.multipliedBy(2), risked).plus(forecast.reading());
        return Comparators.max(Comparators.min(shortest, risked), Comparators.min(ample, LONGEST));
    }

    Pace afterGrant(Writer holder, long nowNanos, Duration length, TurnKind kind) {
        return new Pace(need, retries, new Grant(holder, nowNanos, length, kind));
    }

    /**
     * The need is at least the turn that it had, since a writer may load several times for each attempt. A validating
     * retry is timed by its snapshot, and its long turn says nothing of its client's next commit.
     */
    Pace afterLoss(Arrival commit) {
        Duration least = lastTurn != null && lastTurn.kind == TurnKind.PLAIN ? lastTurn.length : Duration.ZERO;
        return new Pace(Comparators.max(took(commit), least), retries || lastTurn != null, null);
    }

    /** The last turn, if this commit was too late for it and would have been in time in the longest. */
    @Nullable
    Grant overrunBy(Arrival commit) {
        Duration took = took(commit);
        return lastTurn != null && took.compareTo(lastTurn.length) >= 0 && took.compareTo(LONGEST) < 0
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
