package io.waybill.harness.faults.check;

import io.waybill.harness.faults.history.Call;
import io.waybill.harness.faults.history.Call.Kind;
import io.waybill.harness.faults.history.Cut;
import io.waybill.harness.faults.history.Promise;
import io.waybill.harness.faults.history.Violation;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Checks what nodes answered while they could not reach a majority. */
public final class MinorityCheck {
    /** How long a node in a minority may keep a client waiting. */
    public static final Duration BOUND = Duration.ofSeconds(15);

    private MinorityCheck() {}

    static void check(Collection<Call> calls, Collection<Cut> cuts, Consumer<Violation> found) {
        Map<String, Call> firstCopies = new HashMap<>();
        calls.forEach(call -> firstCopies.merge(call.request(), call, (a, b) -> a.sent() <= b.sent() ? a : b));
        long bound = BOUND.toNanos() / 1000;
        for (Cut cut : cuts) {
            for (Call call : calls) {
                if (!call.node().equals(cut.node()) || call.sent() <= cut.from()) {
                    continue;
                }
                // Repeating an outcome that was decided before the cut accepts nothing.
                boolean replay = call.kind() != Kind.LOAD
                        && firstCopies.getOrDefault(call.request(), call).sent() <= cut.from();
                if (call.ended() < cut.to() && (call.succeeded() || call.refused()) && !replay) {
                    found.accept(Promise.MINORITY_REFUSES.broken("%s during %s", call, cut));
                }
                if (Math.min(call.ended(), cut.to()) - call.sent() > bound) {
                    found.accept(Promise.BOUNDED_REFUSAL.broken("%s during %s", call, cut));
                }
            }
        }
    }
}
