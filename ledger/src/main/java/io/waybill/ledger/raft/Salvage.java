package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.entity.LogId;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.engine.ForkAlarm;
import io.waybill.ledger.raft.flow.LogTail;
import io.waybill.ledger.raft.guard.Marks;
import io.waybill.ledger.raft.guard.Repair;
import io.waybill.ledger.store.Backups;
import io.waybill.ledger.store.Store;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Saves what one node holds as a backup, when no majority is left to say what was committed. */
record Salvage(
        Member self, Store store, Engine engine, Marks marks, TermEnds termEnds, ForkAlarm forkAlarm, Repair repair) {
    private static final String OUTVOTED = " Its data differs from that of most voters, so it may be wrong.";

    /**
     * What storage says of this node's log.
     *
     * @param committed the last entry that is known to be committed
     * @param keep the last entry that is worth keeping
     */
    private record Evidence(long committed, long keep, String remark) {}

    void save(Path target) {
        long firstIndex = engine.firstIndex();
        Backups.saveChanged(store, target, copy -> {
            long term = engine.term();
            // A checkpoint may have replaced the log's first entries since the copy was made.
            long held = Math.max(copy.appliedIndex(), firstIndex - 1);
            Evidence evidence = evidence(held);
            long committed = LogTail.applyTo(copy, engine, held, evidence.committed());
            Instant wholeUntil = Instant.ofEpochMilli(copy.timeMillis());
            long last = LogTail.applyTo(copy, engine, committed, evidence.keep());
            checkState(engine.term() == term, "An election began meanwhile, and may have changed the log. Try again");
            checkState(copy.timeMillis() > 0, "Node %s holds nothing to save", self.id());
            return ("Saved from node %s alone, with its log up to entry %d. Commits after %s may be missing, and its last"
                            + " ones may never have been acknowledged. %s%s")
                    .formatted(self.id(), last, wholeUntil, evidence.remark(), repair.wasOutvoted() ? OUTVOTED : "");
        });
    }

    private Evidence evidence(long held) {
        long last = engine.lastEntry().getIndex();
        if (forkAlarm.hasSounded()) {
            return new Evidence(held, last, "It holds entries that its cluster has lost, and none that came instead.");
        }
        List<LogId> stored;
        long committed;
        boolean dropped;
        try {
            stored = marks.allStored();
            committed = lastCommitted(held, last, stored);
            // Only a term's noted end shows that a later leader did without the rest. Their files may then be deleted.
            dropped = committed < last && termEnds.of(engine.termAt(committed + 1)) > 0;
        } catch (RuntimeException e) {
            return new Evidence(
                    held, last, "Storage did not say how far the log went, nor which entries a later leader dropped.");
        }
        LogId furthest = stored.stream().max(Comparator.naturalOrder()).orElseGet(LogId::new);
        long keep = dropped ? committed : last;
        return new Evidence(
                committed,
                keep,
                furthest.getIndex() > keep
                        ? "Storage shows that the log went on to entry %d at least.".formatted(furthest.getIndex())
                        : "Storage shows no later entry, though it can lag by three seconds.");
    }

    /** An entry is committed if one that is no earlier was committed in the same term. */
    private long lastCommitted(long held, long last, List<LogId> stored) {
        Map<Long, Long> committedInTerm = new HashMap<>();
        for (long index = last; index > held; index--) {
            long reach = committedInTerm.computeIfAbsent(
                    engine.termAt(index),
                    term -> stored.stream()
                            .filter(mark -> mark.getTerm() == term)
                            .mapToLong(LogId::getIndex)
                            .reduce(termEnds.of(term), Math::max));
            if (index <= reach) {
                return index;
            }
        }
        return held;
    }
}
