package io.waybill.ledger.raft;

import org.jspecify.annotations.Nullable;

/**
 * What one node knows of the cluster at one moment.
 *
 * @param leader the leader's id, or null unless this node is in touch with one
 * @param problem why this node cannot serve, or null if it can
 * @param pending commands that this node has proposed and not yet seen decided
 */
public record RaftStatus(
        @Nullable String leader,
        Roster roster,
        long term,
        long commitIndex,
        long appliedIndex,
        int pending,
        @Nullable String problem) {
    /** A restarted voter skips terms in whole blocks of this many, so a term's last three digits still count elections. */
    public static final long BLOCK_OF_TERMS = 1000;

    public boolean ready() {
        return problem == null;
    }
}
