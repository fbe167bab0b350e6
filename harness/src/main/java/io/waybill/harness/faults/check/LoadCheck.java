package io.waybill.harness.faults.check;

import static java.util.stream.Collectors.groupingBy;

import io.waybill.harness.faults.history.Call;
import io.waybill.harness.faults.history.Call.Kind;
import io.waybill.harness.faults.history.History;
import io.waybill.harness.faults.history.Promise;
import io.waybill.harness.faults.history.Violation;
import io.waybill.harness.faults.history.Write;
import io.waybill.harness.faults.history.Write.Belief;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A catalog that does nothing breaks no promise, so a run that saw too little fails. */
public final class LoadCheck {
    private static final int LEAST_A_FAULT = 20;

    private LoadCheck() {}

    /** @param writers the kinds of writer that must each have had a commit acknowledged */
    public static void check(History history, Set<String> writers, int faults, Consumer<Violation> found) {
        List<Write> acknowledged = history.writes().stream()
                .filter(write -> write.belief() == Belief.ACKNOWLEDGED)
                .toList();
        List<Call> changes = history.calls().stream()
                .filter(call -> call.kind() == Kind.CHANGE && call.settled())
                .toList();
        long loads = history.calls().stream()
                .filter(call -> call.kind() == Kind.LOAD && call.succeeded())
                .count();
        long repeats =
                changes.size() - changes.stream().map(Call::request).distinct().count();
        long least = (long) LEAST_A_FAULT * Math.max(1, faults);
        if (Math.min(acknowledged.size(), Math.min(loads, repeats)) < least) {
            found.accept(Promise.ENOUGH_LOAD.broken(
                    "%d commits, %d loads and %d repeats, where each should be %d or more",
                    acknowledged.size(), loads, repeats, least));
        }
        Set<String> seen =
                acknowledged.stream().collect(groupingBy(Write::writer)).keySet();
        writers.stream()
                .filter(writer -> !seen.contains(writer))
                .forEach(writer -> found.accept(Promise.ENOUGH_LOAD.broken("no commit by %s", writer)));
    }
}
