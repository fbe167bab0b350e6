package io.waybill.harness.bench.report;

import com.google.common.collect.Maps;
import io.waybill.harness.bench.log.Reading.Use;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What all nodes together used in the timed part of a run. "Per commit" includes the loads that ran beside it. */
record NodeCost(
        double cpuCores,
        double toClientsMbPerS,
        double toStorageMbPerS,
        double toNodesMbPerS,
        Map<String, Double> storageRequestsPerS,
        double cpuMsPerCommit,
        double bytesPerCommit,
        double storageRequestsPerCommit,
        Map<String, Double> countsPerCommit) {
    /** Null if no node's machine was read, or nothing landed. */
    static @Nullable NodeCost of(Map<String, Use> services, ClusterRecord cluster, double seconds, double commitsPerS) {
        Use all = services.values().stream().filter(Use::node).reduce(Use::plus).orElse(null);
        if (all == null || commitsPerS == 0) {
            return null;
        }
        Map<String, Double> requests =
                new TreeMap<>(Maps.transformValues(cluster.storageCounts(), count -> count / seconds));
        requests.remove(ClusterRecord.REFUSED);
        double commits = commitsPerS * seconds;
        return new NodeCost(
                all.cpuSeconds() / seconds,
                all.toClients() / 1e6 / seconds,
                all.toStorage() / 1e6 / seconds,
                all.toNodes() / 1e6 / seconds,
                requests,
                all.cpuSeconds() * 1000 / commits,
                (all.toClients() + all.toStorage() + all.toNodes()) / commits,
                requests.values().stream().mapToDouble(Double::doubleValue).sum() / commitsPerS,
                new TreeMap<>(Maps.transformValues(
                        Objects.requireNonNullElse(cluster.nodeCounts(), Map.<String, Double>of()),
                        count -> count / commits)));
    }
}
