package io.waybill.ledger.raft.engine;

import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.RaftConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who leads, as far as this node has heard. It only directs messages: a wrong belief costs time. */
public final class Leadership {
    record Reign(long term, Member leader) {}

    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

    private final RaftConfig config;
    private volatile @Nullable Reign reign;
    private volatile boolean leading;
    private volatile long heardAt;
    private volatile long leaderCommitIndex;

    public Leadership(RaftConfig config) {
        this.config = config;
    }

    public synchronized void heard(long term, String leader, long commitIndex) {
        Reign theirs = new Reign(term, Peers.member(leader));
        if (term >= term() && !theirs.equals(reign)) { // a term has a second leader if a vote was forgotten
            begin(theirs);
        }
        if (term == term()) {
            heardAt = config.clock().nanoTime();
            leaderCommitIndex = commitIndex;
        }
    }

    public synchronized void startLeading(long term) {
        if (term > term()) {
            begin(new Reign(term, config.self()));
        }
        leading = term == term();
    }

    public synchronized void stopLeading() {
        leading = false;
        heardAt = config.clock().nanoTime() - 2 * config.electionTimeout().toNanos();
    }

    /** The latest term that is known to have had a leader, or 0. */
    public long term() {
        Reign now = reign;
        return now == null ? 0 : now.term;
    }

    /** The term that this node leads, or 0. */
    public synchronized long termLed() {
        return leading ? term() : 0;
    }

    /** The leader of a term, if that term is the latest. */
    @Nullable
    public Member leaderOf(long term) {
        Reign now = reign;
        return now != null && now.term == term ? now.leader : null;
    }

    /** The leader, if this node is it or has just heard from it. */
    @Nullable
    public Member leaderInTouch() {
        boolean inTouch = leading
                || config.clock().nanoTime() - heardAt
                        < 2 * config.electionTimeout().toNanos();
        return inTouch ? leaderOf(term()) : null;
    }

    long leaderCommitIndex() {
        return leaderCommitIndex;
    }

    private void begin(Reign next) {
        LOG.info("Node {} sees {} lead term {}", config.self().id(), next.leader.id(), next.term);
        reign = next;
        leading = false;
    }
}
