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

    record Grant(Writer holder, long atNanos, Duration length) {}

    /**
     * A commit as it arrives.
     *
     * @param sinceLoad the time since its client's last load, which may have been another thread's
     */
    record Arrival(Writer writer, boolean isTransaction, long atNanos, Duration sinceLoad) {}

    /** Twice the need, to allow for slow storage, or zero if the writer would be too late anyway. */
    Duration nextTurn(Duration shortest) {
        Duration longest = retries ? LONGEST : LONGEST_FIRST;
        return need.compareTo(longest) > 0
                ? Duration.ZERO
                : Comparators.min(Comparators.max(shortest, need.multipliedBy(2)), longest);
    }

    Pace afterGrant(Writer holder, long nowNanos, Duration length) {
        return new Pace(need, retries, new Grant(holder, nowNanos, length));
    }

    /** The need is at least the turn that it had, since a writer may load several times for each attempt. */
    Pace afterLoss(Arrival commit) {
        return lastTurn == null
                ? new Pace(took(commit), retries, null)
                : new Pace(Comparators.max(took(commit), lastTurn.length), true, null);
    }

    /** The length of the last turn, if this commit was too late for it and would have been in time in the longest. */
    Duration overrunBy(Arrival commit) {
        Duration took = took(commit);
        return lastTurn != null && took.compareTo(lastTurn.length) >= 0 && took.compareTo(LONGEST) < 0
                ? lastTurn.length
                : Duration.ZERO;
    }

    /** A retry that is known by its snapshot began with its turn. So did a transaction, which loads as it goes. */
    private Duration took(Arrival commit) {
        Long snapshotId = commit.writer.snapshotId();
        return lastTurn != null
                        && (commit.isTransaction
                                || (snapshotId != null && snapshotId.equals(lastTurn.holder.snapshotId())))
                ? Duration.ofNanos(commit.atNanos - lastTurn.atNanos)
                : commit.sinceLoad;
    }
}
