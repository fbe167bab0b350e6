package io.waybill.harness.bench.report;

import java.util.List;
import java.util.Map;

/** What only the owner of a cluster can know about a run: its faults, and the cores that each process used. */
public record ClusterRecord(List<Outage> outages, Map<String, Double> cores) {
    public static final ClusterRecord NONE = new ClusterRecord(List.of(), Map.of());
}
