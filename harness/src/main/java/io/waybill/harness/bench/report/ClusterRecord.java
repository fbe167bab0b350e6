package io.waybill.harness.bench.report;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the process that leads a run saw of the cluster.
 *
 * @param elections by how much the nodes' Raft term rose, or null if they did not tell
 * @param storageCounts the nodes' requests in the timed part by method, and {@link #REFUSED} connections
 * @param nodeCounts what the nodes counted of their own work in the timed part, or null if one restarted or did not tell
 * @param blobWriteP99Millis of a small write to the slowest blob service
 */
public record ClusterRecord(
        List<Outage> outages,
        @Nullable Long elections,
        Map<String, Long> storageCounts,
        @Nullable Map<String, Double> nodeCounts,
        double blobWriteP99Millis) {
    public static final String REFUSED = "refused";
    public static final ClusterRecord NONE = new ClusterRecord(List.of(), null, Map.of(), null, 0);
}
