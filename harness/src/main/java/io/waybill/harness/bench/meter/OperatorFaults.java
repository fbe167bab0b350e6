package io.waybill.harness.bench.meter;

import static io.waybill.harness.bench.workload.Workload.micros;
import static io.waybill.harness.bench.workload.Workload.spell;

import io.waybill.harness.bench.report.Outage;
import io.waybill.harness.bench.worker.RunClock;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Workload.Fault;
import io.waybill.harness.http.Courier;
import io.waybill.harness.http.Message;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/** The faults that an operator applies. Each counts only if a node is seen to be out of service when it should, or, if it is only slowed, to give up its tables meanwhile. */
public record OperatorFaults(Run run, RunClock clock) {
    private static final long EVERY_MICROS = 100_000;
    private static final double TOLERANCE_SECONDS = 3;

    private record Absence(URI node, double from, double to) {}

    /** A line for each thing that the operator has to do. */
    public List<String> schedule(Instant start) {
        return run.workload().faults().stream()
                .map(fault -> "Fault: %s the %s at %s, and bring it back at %s"
                        .formatted(
                                spell(fault.action()),
                                spell(fault.target()),
                                start.plusMillis((long) (fault.atSeconds() * 1000)),
                                start.plusMillis((long) ((fault.atSeconds() + fault.forSeconds()) * 1000))))
                .toList();
    }

    public List<Outage> observe() {
        if (run.workload().faults().isEmpty()) {
            return List.of();
        }
        try (Courier courier = new Courier(Duration.ofSeconds(1))) {
            Map<String, String> ids = new HashMap<>();
            ClusterMeter.ask(courier, run.target().uris().getFirst(), Message.of("GET", "/v1/nodes"))
                    .json()
                    .path("nodes")
                    .forEach(node ->
                            ids.put(node.path("uri").asText(), node.path("id").asText()));
            List<Absence> absences = run.target().uris().stream()
                    .gather(Gatherers.mapConcurrent(run.target().uris().size(), node -> absences(courier, node)))
                    .flatMap(List::stream)
                    .toList();
            return run.workload().faults().stream()
                    .flatMap(fault -> absences.stream()
                            .filter(absence -> fits(absence, fault))
                            .max(Comparator.comparingDouble(absence -> absence.to() - absence.from()))
                            .map(absence -> new Outage(
                                    fault,
                                    fault.action().onlySlows() ? fault.atSeconds() : absence.from(),
                                    ids.getOrDefault(
                                            absence.node().toString(),
                                            absence.node().getAuthority()),
                                    List.copyOf(ids.values())))
                            .stream())
                    .toList();
        }
    }

    private boolean fits(Absence absence, Fault fault) {
        if (fault.action().onlySlows()) {
            return absence.from() >= fault.atSeconds() - TOLERANCE_SECONDS
                    && absence.from() < fault.atSeconds() + fault.forSeconds();
        }
        double end = Math.min(
                absence.from() + fault.forSeconds() * 0.8, run.workload().durationSeconds());
        return Math.abs(absence.from() - fault.atSeconds()) <= TOLERANCE_SECONDS && absence.to() >= end;
    }

    /** Each begins when the node was last seen ready. */
    private List<Absence> absences(Courier courier, URI node) {
        List<Absence> absences = new ArrayList<>();
        long end = micros(run.workload().durationSeconds());
        long lastReady = 0;
        boolean absent = false;
        for (long at = 0; at < end; at = Math.max(at + EVERY_MICROS, clock.micros())) {
            clock.sleepUntil(at);
            boolean ready = ClusterMeter.ask(courier, node, Message.of("GET", "/readyz?min-weight=1"))
                    .succeeded();
            if (ready && absent) {
                absences.add(new Absence(node, lastReady / 1e6, at / 1e6));
            }
            lastReady = ready ? at : lastReady;
            absent = !ready;
        }
        if (absent) {
            absences.add(new Absence(node, lastReady / 1e6, end / 1e6));
        }
        return absences;
    }
}
