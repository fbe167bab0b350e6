package io.waybill.ledger.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Gap;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.engine.Engine;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Refuses the unseen keys that another cluster may have decided in the {@link Gap}. It does so by conditions, and not by a
 * rule of the store, so that nodes of every release give an entry the same verdict.
 */
record LostKeys(Rows rows, Function<Command, CompletableFuture<Verdict>> log) {

    /** Lists the keys that are dated past a gap, and forgets those that it now covers. */
    static List<Edit> listing(Collection<UUID> early, Gap gap) {
        List<Edit> edits = new ArrayList<>();
        edits.add(new Edit.DeleteRange(rowOf(new UUID(0, 0)), rowOf(new UUID(gap.keysMillis() << 16, 0))));
        early.stream().filter(key -> !gap.covers(key)).forEach(key -> edits.add(new Edit.Put(rowOf(key), new byte[0])));
        return edits;
    }

    CompletableFuture<Verdict> propose(Command command, UUID key) {
        Gap gap = Gap.in(rows);
        if (gap.covers(key) || (gap.keysMillis() != 0 && rows.get(rowOf(key)) != null)) {
            // The gap has a row, so this takes no effect. It still finds the record of a key that this cluster decided.
            Condition never = new Condition.Absent(gap.put().key());
            return log.apply(new Command(command.claim(), List.of(never), List.of()))
                    .thenApply(verdict -> verdict instanceof Verdict.Stale ? new Verdict.Expired() : verdict);
        }
        // This node may lag, and the gap may grow while the command is on its way.
        List<Condition> conditions = new ArrayList<>(command.conditions());
        conditions.add(gap.isUnchanged());
        return log.apply(new Command(command.claim(), conditions, command.edits()))
                .thenCompose(verdict -> verdict instanceof Verdict.Stale && !gap.equals(Gap.in(rows))
                        ? completedFuture(command).thenComposeAsync(again -> propose(again, key), Engine.THREADS)
                        : completedFuture(verdict));
    }

    private static byte[] rowOf(UUID key) {
        return Gap.prefix()
                .tag('k')
                .fixed(key.getMostSignificantBits())
                .fixed(key.getLeastSignificantBits())
                .pack();
    }
}
