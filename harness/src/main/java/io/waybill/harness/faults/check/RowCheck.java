package io.waybill.harness.faults.check;

import com.google.common.collect.ImmutableMultiset;
import io.waybill.harness.faults.history.Promise;
import io.waybill.harness.faults.history.Violation;
import io.waybill.harness.faults.history.Write;
import io.waybill.harness.faults.history.Write.Belief;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** Compares what writers believe with the final rows. No operation of the load removes a row. */
final class RowCheck {
    private RowCheck() {}

    static void check(Collection<Write> writes, FinalState state, Consumer<Violation> found) {
        for (Write write : writes) {
            List<Integer> copies = write.tables().stream()
                    .map(table -> state.rows().getOrDefault(table, ImmutableMultiset.of()))
                    .map(rows -> rows.count(write.row()))
                    .toList();
            boolean landed = copies.stream().anyMatch(count -> count > 0);
            if (copies.stream().anyMatch(count -> count > 1)) {
                found.accept(Promise.AT_MOST_ONCE.broken("%s has copies %s", write, copies));
            }
            if (landed && copies.contains(0)) {
                found.accept(Promise.WHOLE_TRANSACTIONS.broken("%s has copies %s", write, copies));
            }
            if (write.belief() == Belief.ACKNOWLEDGED && copies.contains(0)) {
                found.accept(Promise.DURABLE.broken("%s has copies %s", write, copies));
            }
            if (write.belief() == Belief.REFUSED && landed) {
                found.accept(Promise.REFUSAL_IS_FINAL.broken("%s has copies %s", write, copies));
            }
        }
    }
}
