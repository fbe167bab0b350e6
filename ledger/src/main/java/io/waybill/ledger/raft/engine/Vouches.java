package io.waybill.ledger.raft.engine;

import com.alipay.sofa.jraft.entity.PeerId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A leader's count of the syncs that voters have vouched for, under the {@link CommitGate}'s lock.
 *
 * <p>A sync counts only under the note that the leader knew when it appended the entry. So a voter that is not vouching at
 * some moment already holds every earlier entry that can still commit this way, and can tell a restarted voter its floor.
 */
public final class Vouches {
    /** In place of a note: the voter is not vouching, and would if it were asked. */
    public static final long CLOSED = 0;

    /** In place of a note: the voter is silent, cannot vouch for now, or is of a release that never does. */
    public static final long UNABLE = -1;

    private static final long NEVER = Long.MAX_VALUE;

    private final Map<PeerId, Long> notes = new HashMap<>();
    private final Map<PeerId, Long> vouched = new HashMap<>();
    private List<PeerId> voters = List.of();

    /** The first entry that was appended with all the present notes known. */
    private long from = NEVER;

    /** Forgets all that was heard, as for a new term or new voters. */
    void expect(List<PeerId> newVoters) {
        voters = newVoters;
        notes.clear();
        stopCounting();
    }

    /** @param synced the last entry that the reply acknowledges, or 0 */
    void hear(PeerId voter, long note, long synced) {
        if (voters.contains(voter)) {
            if (note != noteOf(voter)) {
                notes.put(voter, note);
                stopCounting();
            } else if (synced >= from) {
                vouched.merge(voter, synced, Math::max);
            }
        }
    }

    /** Called as an entry is appended, once every voter has marked this term and these voters. */
    void countFrom(long index) {
        if (from == NEVER && allReach(CLOSED + 1)) {
            from = index;
        }
    }

    boolean areAllAble() {
        return allReach(CLOSED);
    }

    boolean mayCommit(long index) {
        return index >= from;
    }

    /** The last entry that every voter has vouched for, or 0. */
    long byAll() {
        return voters.stream()
                .mapToLong(voter -> vouched.getOrDefault(voter, 0L))
                .min()
                .orElse(0);
    }

    /** A sole voter stays on marks, since no other disk could show that its own went back. */
    private boolean allReach(long least) {
        return voters.size() > 1 && voters.stream().allMatch(voter -> noteOf(voter) >= least);
    }

    private long noteOf(PeerId voter) {
        return notes.getOrDefault(voter, UNABLE);
    }

    private void stopCounting() {
        from = NEVER;
        vouched.clear();
    }
}
