package io.waybill.harness.bench.report;

import io.waybill.harness.bench.workload.Workload.Fault;
import java.util.List;

/**
 * A fault as it was injected.
 *
 * @param nodes all of the cluster's, among which its tables are shared out
 */
public record Outage(Fault fault, double beganSeconds, List<String> victims, List<String> nodes) {}
