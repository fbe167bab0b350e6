package io.waybill.ledger.raft;

import io.waybill.ledger.raft.guard.MarkListing;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the clusters that ran in the place of one that was stopped, and left no list of successors: any that 60f72f1d made,
 * and any that was restored from a backup and never took over. Every release writes background marks for as long as it
 * runs, and storage dates them all by one clock. So a stand-in's last mark is later than the stopped cluster's.
 */
final class StandIns {
    private static final Logger LOG = LoggerFactory.getLogger(StandIns.class);

    /** Clusters that stop together can differ by this much, since an idle one writes once a second and storage rounds. */
    private static final long TOLERANCE_MILLIS = Duration.ofSeconds(3).toMillis();

    private StandIns() {}

    /**
     * By id, the time of each one's last mark. Call it before this node writes a mark. A cluster that still runs is a
     * neighbour, such as a drill, and does not count.
     */
    static Map<String, Long> of(String own, RaftConfig config, Predicate<String> mayHaveServed) {
        try {
            return find(own, config.marks(), config.clock(), mayHaveServed);
        } catch (RuntimeException e) {
            // Nodes need no right to list in order to serve.
            LOG.warn(
                    "Cannot list the marks, which show whether another cluster ran in this one's place: {}",
                    e.toString());
            return Map.of();
        }
    }

    private static Map<String, Long> find(
            String own, MarkStore storage, MachineClock clock, Predicate<String> mayHaveServed) {
        OptionalLong stopped = storage.lastWriteIn(own + "/");
        if (stopped.isEmpty() || Math.abs(clock.wallMillis() - stopped.getAsLong()) <= TOLERANCE_MILLIS) {
            return Map.of();
        }
        Map<String, Long> later = new HashMap<>();
        MarkListing.backgroundMarksIn(storage).stream()
                .map(name -> name.substring(0, name.indexOf('/')))
                .distinct()
                .filter(other -> !other.equals(own) && mayHaveServed.test(other))
                .forEach(other -> storage.lastWriteIn(other + "/").ifPresent(last -> later.put(other, last)));
        later.values().removeIf(last -> last <= stopped.getAsLong() + TOLERANCE_MILLIS);
        if (!later.isEmpty()) {
            clock.sleep(TakeoverFence.SIGN_OF_LIFE_WAIT);
            later.entrySet()
                    .removeIf(other -> storage.lastWriteIn(other.getKey() + "/").orElse(0) > other.getValue());
        }
        return later;
    }
}
