package io.waybill.client.transport;

import static org.apache.iceberg.util.PropertyUtil.propertyAsLong;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Says how long to wait for a node, and when to send a call again. */
public interface RetryPolicy {
    /** How long a healthy node may take over one attempt. A failed node is left much sooner. */
    Duration timeout();

    /** The wait before resending a call that has failed this many times, or null to give up. */
    @Nullable
    Duration pause(Call call, int failures, Duration elapsed);

    /** Whether a commit that lost is rebuilt as the table's {@code commit.retry.*} properties say, or thrown. */
    default boolean retriesConflicts() {
        return true;
    }

    static RetryPolicy of(Map<String, String> properties) {
        return new Persistent(
                Duration.ofMillis(propertyAsLong(properties, "rest.client.socket-timeout-ms", 10_000)),
                Duration.ofMillis(propertyAsLong(properties, "waybill.read-deadline-ms", 30_000)),
                Duration.ofMillis(propertyAsLong(properties, "waybill.commit-deadline-ms", 1_800_000)));
    }

    /** Resends at once, then with jitter, and stays eager for the seconds that a failover takes. */
    record Persistent(Duration timeout, Duration readDeadline, Duration commitDeadline) implements RetryPolicy {
        @Override
        public @Nullable Duration pause(Call call, int failures, Duration elapsed) {
            if (elapsed.compareTo(call.isChange() ? commitDeadline : readDeadline) >= 0) {
                return null;
            }
            long mostMillis = failures == 1 ? 1 : Math.min(50 + elapsed.toMillis() / 10, 2_000);
            return Duration.ofMillis(ThreadLocalRandom.current().nextLong(mostMillis));
        }
    }
}
