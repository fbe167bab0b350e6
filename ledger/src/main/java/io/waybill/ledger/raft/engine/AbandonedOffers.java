package io.waybill.ledger.raft.engine;

import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.core.Replicator.State;
import com.alipay.sofa.jraft.util.ThreadId;
import java.util.Collection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When a follower refuses earlier entries after JRaft has offered it a checkpoint, JRaft withdraws the offer and forgets its
 * call, but still waits for the answer. The follower would get only heartbeats for the rest of the term
 * (journal/bugs/leader-waits-for-an-offer-that-it-withdrew.md).
 */
final class AbandonedOffers {
    private static final Logger LOG = LoggerFactory.getLogger(AbandonedOffers.class);
    private static final Internal<Replicator, State> STATE = Internal.of(Replicator.class, "state", State.class);
    private static final Internal<Replicator, Long> NEXT_INDEX = Internal.of(Replicator.class, "nextIndex", Long.class);
    private static final Internal<Replicator, ?> CALLS = Internal.of(Replicator.class, "inflights", Collection.class);
    private static final Internal<Replicator, ?> RETRY = Internal.of(Replicator.class, "blockTimer", Object.class);

    private AbandonedOffers() {}

    /** Starts afresh with a follower that the log no longer reaches, if neither a reply nor a timer will do so. */
    static void renew(ThreadId sender, long firstIndex) {
        if (!(sender.lock() instanceof Replicator replicator)) {
            return; // it has been stopped
        }
        boolean abandoned = NEXT_INDEX.get(replicator) <= firstIndex
                && STATE.get(replicator) != State.Replicate
                && ((Collection<?>) CALLS.get(replicator)).isEmpty()
                && RETRY.get(replicator) == null;
        if (abandoned) {
            LOG.info("Offering the checkpoint again: {}", replicator);
            STATE.set(replicator, State.Probe);
            Internal.call(replicator, "sendProbeRequest"); // which unlocks
        } else {
            sender.unlock();
        }
    }
}
