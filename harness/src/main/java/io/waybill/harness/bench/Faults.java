package io.waybill.harness.bench;

import static io.waybill.harness.bench.workload.Workload.micros;
import static io.waybill.harness.bench.workload.Workload.spell;

import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.harness.bench.report.Outage;
import io.waybill.harness.bench.worker.RunClock;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.harness.bench.workload.Workload.Fault;
import io.waybill.harness.faults.node.Slowdown;
import io.waybill.harness.faults.node.Switches;
import io.waybill.protocol.Ownership;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Injects a workload's faults into a local cluster, each at its time. */
record Faults(LocalCluster cluster, Layout layout, Consumer<String> say) {
    /** The victim is chosen this much ahead, so that asking for the leader does not make the fault late. */
    private static final long LOOK_AHEAD_MICROS = 200_000;

    List<Outage> inject(Workload workload, RunClock clock) {
        double endSeconds = workload.durationSeconds();
        List<Outage> outages = new ArrayList<>();
        for (Fault fault : workload.faults()) {
            clock.sleepUntil(micros(fault.atSeconds()) - LOOK_AHEAD_MICROS);
            List<LocalService> victims = victims(fault.target());
            clock.sleepUntil(micros(fault.atSeconds()));
            double began = clock.micros() / 1e6;
            Runnable end = begin(fault.action(), victims);
            String names = String.join(", ", ids(victims));
            say.accept("%s of the %s, %s".formatted(spell(fault.action()), spell(fault.target()), names));
            outages.add(new Outage(fault, began, ids(victims), ids(cluster.nodes())));
            clock.sleepUntil(micros(Math.min(began + fault.forSeconds(), endSeconds)));
            end.run();
            say.accept(names + (victims.size() == 1 ? " is back" : " are back"));
        }
        clock.sleepUntil(micros(endSeconds));
        cluster.leader();
        return outages;
    }

    private List<LocalService> victims(Fault.Target target) {
        LocalService leader = cluster.leader();
        return switch (target) {
            case LEADER -> List.of(leader);
            case FOLLOWER -> List.of(mostFelt(except(List.of(leader))));
            case NON_VOTER -> List.of(mostFelt(except(cluster.founders())));
            case LEADER_ZONE -> cluster.zoneAround(leader);
            case FOLLOWER_ZONE -> cluster.zoneAround(mostFelt(except(cluster.zoneAround(leader))));
        };
    }

    /** The owner of the first table is the one whose loss is felt most. */
    private LocalService mostFelt(List<LocalService> candidates) {
        return cluster.node(Ownership.ownerOf(layout.name(0), ids(candidates)));
    }

    /** Returns what ends the fault. */
    private Runnable begin(Fault.Action action, List<LocalService> victims) {
        return switch (action) {
            case KILL -> onEach(victims, LocalService::kill, LocalService::start);
            case STOP -> onEach(victims, LocalService::stop, LocalService::start);
            case WIPE -> onEach(victims, LocalService::wipe, LocalService::start);
            case REMOVE -> onEach(victims, this::remove, this::add);
            case PAUSE -> onEach(victims, LocalService::pause, LocalService::resume);
            case PARTITION -> {
                Switches.split(victims, except(victims));
                yield () -> Switches.block(cluster.nodes(), List.of());
            }
            case STUTTER -> slowDown(victims, Slowdown.STUTTER);
            case STARVE -> slowDown(victims, Slowdown.STARVE);
            case SLOW_STORAGE -> slowDown(victims, Slowdown.SLOW_STORAGE);
            case SLOW_DISK -> slowDown(victims, Slowdown.SLOW_DISK);
        };
    }

    private void remove(LocalService node) {
        node.stop();
        cluster.admin().delete("/v1/admin/members/" + node.id());
        node.wipe();
    }

    private void add(LocalService node) {
        node.start();
        cluster.admin().post("/v1/admin/members", Map.of("member", cluster.member(node)));
    }

    private Runnable slowDown(List<LocalService> victims, Slowdown how) {
        return atOnce(victims, victim -> how.begin(cluster, victim));
    }

    private static Runnable onEach(
            List<LocalService> victims, Consumer<LocalService> fault, Consumer<LocalService> end) {
        return atOnce(victims, victim -> {
            fault.accept(victim);
            return () -> end.accept(victim);
        });
    }

    private static Runnable atOnce(List<LocalService> victims, Function<LocalService, Runnable> begin) {
        List<Runnable> ends = victims.stream()
                .gather(Gatherers.mapConcurrent(victims.size(), begin))
                .toList();
        return () -> ends.forEach(Runnable::run);
    }

    private List<LocalService> except(List<LocalService> some) {
        return cluster.nodes().stream().filter(node -> !some.contains(node)).toList();
    }

    private static List<String> ids(List<LocalService> nodes) {
        return nodes.stream().map(LocalService::id).toList();
    }
}
