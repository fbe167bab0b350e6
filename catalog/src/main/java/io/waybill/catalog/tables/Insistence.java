package io.waybill.catalog.tables;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.waybill.catalog.keys.Decision;
import io.waybill.catalog.keys.Outcome;
import io.waybill.tables.Refusal;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Tells a stale plan from a deliberate one that makes the same request. After a 409 a client loads the table and plans
 * again, so only the deliberate one comes back. Forgetting a refusal costs its client one more.
 */
final class Insistence {
    private static final int MAX_REMEMBERED = 1000;
    /** Iceberg's library tries five times. Threads share connections, so a count by sender would be no surer. */
    private static final int REFUSALS = 3;

    private final Cache<String, Integer> refusalsByReason = Caffeine.newBuilder()
            .maximumSize(MAX_REMEMBERED)
            .executor(Runnable::run)
            .build();

    Doubts doubts() {
        return new Doubts();
    }

    /** One request's. It is given refusals whose reasons name the snapshots at stake, and throws those that stand. */
    final class Doubts implements Consumer<Refusal> {
        private final Set<String> raised = ConcurrentHashMap.newKeySet();

        private Doubts() {}

        @Override
        public void accept(Refusal doubt) {
            if (refusalsByReason.asMap().getOrDefault(doubt.reason(), 0) < REFUSALS) {
                raised.add(doubt.reason());
                throw doubt;
            }
        }

        /** Only a refusal that is recorded counts, since until then the same request can be sent again. */
        Decision decided(Decision decision) {
            if (decision.outcome() instanceof Outcome.Refused refused && raised.contains(refused.message())) {
                refusalsByReason.asMap().merge(refused.message(), 1, Integer::sum);
            }
            return decision;
        }
    }
}
