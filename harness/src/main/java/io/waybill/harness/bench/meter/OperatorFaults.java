package io.waybill.harness.bench.meter;

import static io.waybill.harness.bench.workload.Workload.micros;
import static io.waybill.harness.bench.workload.Workload.spell;
import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Lists;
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
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The faults that an operator applies. Each counts only if a node is seen to be out of service when it should, or, if it is only slowed, to give up its tables meanwhile. */
public record OperatorFaults(Run run, RunClock clock) {
    private static final long EVERY_MICROS = 100_000;
    private static final double TOLERANCE_SECONDS = 3;

    record Absence(double from, double to) {
        double seconds() {
            return to - from;
        }
    }

    /** @param zone empty if the node has none */
    record Watched(String id, String zone, List<Absence> absences) {}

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
        try (Courier courier = new Courier(Duration.ofSeconds(1));
                Courier patient = new Courier(Duration.ofSeconds(30))) {
            JsonNode nodes = ClusterMeter.ask(
                            patient, run.target().uris().getFirst(), ClusterMeter.get(run, "/v1/nodes"))
                    .json()
                    .path("nodes");
            Map<String, List<Watched>> watched = run.workload().faults().stream()
                    .map(OperatorFaults::checkFor)
                    .distinct()
                    .gather(Gatherers.mapConcurrent(
                            run.workload().faults().size(), check -> Map.entry(check, watchAll(courier, check, nodes))))
                    .collect(toMap(Map.Entry::getKey, Map.Entry::getValue));
            return run.workload().faults().stream()
                    .flatMap(fault -> outage(
                            fault,
                            run.workload().durationSeconds(),
                            watched.getOrDefault(checkFor(fault), List.of()),
                            nodes.findValuesAsText("id"))
                            .stream())
                    .toList();
        }
    }

    /** A node has no weight for a while after any outage, so its weight cannot show that an outage lasted. */
    private static String checkFor(Fault fault) {
        return fault.action().onlySlows() ? "/readyz?min-weight=1" : "/readyz";
    }

    private List<Watched> watchAll(Courier courier, String check, JsonNode nodes) {
        return run.target().uris().stream()
                .gather(Gatherers.mapConcurrent(run.target().uris().size(), uri -> watch(courier, uri, check, nodes)))
                .toList();
    }

    private Watched watch(Courier courier, URI uri, String check, JsonNode nodes) {
        JsonNode listed = nodes.valueStream()
                .filter(node -> node.path("uri").asText().equals(uri.toString()))
                .findAny()
                .orElse(MissingNode.getInstance());
        return new Watched(
                listed.path("id").asText(uri.getAuthority()),
                listed.path("zone").asText(),
                absences(courier, uri, check));
    }

    /** The node, or the zone, that was out for longest at the fault's time. A zone is out only if all its nodes are. */
    static Optional<Outage> outage(Fault fault, double runSeconds, List<Watched> watched, List<String> members) {
        Map<Watched, Absence> out = new HashMap<>();
        watched.forEach(node -> node.absences().stream()
                .filter(absence -> fits(absence, fault, runSeconds))
                .max(comparingDouble(Absence::seconds))
                .ifPresent(absence -> out.put(node, absence)));
        Collection<List<Watched>> suspects = fault.target().isZone()
                ? watched.stream()
                        .filter(node -> !node.zone().isEmpty())
                        .collect(groupingBy(Watched::zone))
                        .values()
                : Lists.partition(watched, 1);
        Function<List<Watched>, Stream<Absence>> absences =
                nodes -> nodes.stream().map(out::get);
        return suspects.stream()
                .filter(out.keySet()::containsAll)
                .max(comparingDouble(nodes ->
                        absences.apply(nodes).mapToDouble(Absence::seconds).sum()))
                .map(nodes -> new Outage(
                        fault,
                        fault.action().onlySlows()
                                ? fault.atSeconds()
                                : absences.apply(nodes)
                                        .mapToDouble(Absence::from)
                                        .min()
                                        .orElseThrow(),
                        nodes.stream().map(Watched::id).toList(),
                        members));
    }

    private static boolean fits(Absence absence, Fault fault, double runSeconds) {
        if (fault.action().onlySlows()) {
            return absence.from() >= fault.atSeconds() - TOLERANCE_SECONDS
                    && absence.from() < fault.atSeconds() + fault.forSeconds();
        }
        double end = Math.min(absence.from() + fault.forSeconds() * 0.8, runSeconds);
        return Math.abs(absence.from() - fault.atSeconds()) <= TOLERANCE_SECONDS && absence.to() >= end;
    }

    /** Each begins when the node was last seen ready. */
    private List<Absence> absences(Courier courier, URI node, String check) {
        List<Absence> absences = new ArrayList<>();
        long end = micros(run.workload().durationSeconds());
        long lastReady = 0;
        boolean absent = false;
        for (long at = 0; at < end; at = Math.max(at + EVERY_MICROS, clock.micros())) {
            clock.sleepUntil(at);
            boolean ready =
                    ClusterMeter.ask(courier, node, Message.of("GET", check)).succeeded();
            if (ready && absent) {
                absences.add(new Absence(lastReady / 1e6, at / 1e6));
            }
            lastReady = ready ? at : lastReady;
            absent = !ready;
        }
        if (absent) {
            absences.add(new Absence(lastReady / 1e6, end / 1e6));
        }
        return absences;
    }
}
