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
import java.util.function.Consumer;

/** Injects a workload's faults into a local cluster, each at its time. */
record Faults(LocalCluster cluster, Layout layout, Consumer<String> say) {
    /** The victim is chosen this much ahead, so that asking for the leader does not make the fault late. */
    private static final long LOOK_AHEAD_MICROS = 200_000;

    List<Outage> inject(Workload workload, RunClock clock) {
        double endSeconds = workload.durationSeconds();
        List<String> ids = cluster.nodes().stream().map(LocalService::id).toList();
        List<Outage> outages = new ArrayList<>();
        for (Fault fault : workload.faults()) {
            clock.sleepUntil(micros(fault.atSeconds()) - LOOK_AHEAD_MICROS);
            LocalService victim = victim(fault.target(), ids);
            clock.sleepUntil(micros(fault.atSeconds()));
            double began = clock.micros() / 1e6;
            Runnable end = begin(fault.action(), victim);
            say.accept("%s of the %s, %s".formatted(spell(fault.action()), spell(fault.target()), victim));
            outages.add(new Outage(fault, began, victim.id(), ids));
            clock.sleepUntil(micros(Math.min(began + fault.forSeconds(), endSeconds)));
            end.run();
            say.accept(victim + " is back");
        }
        clock.sleepUntil(micros(endSeconds));
        cluster.leader();
        return outages;
    }

    /** Of the followers, the owner of the first table is the one whose loss is felt most. */
    private LocalService victim(Fault.Target target, List<String> ids) {
        LocalService leader = cluster.leader();
        List<String> followers =
                ids.stream().filter(id -> !id.equals(leader.id())).toList();
        return target == Fault.Target.LEADER ? leader : cluster.node(Ownership.ownerOf(layout.name(0), followers));
    }

    /** Returns what ends the fault. */
    private Runnable begin(Fault.Action action, LocalService victim) {
        return switch (action) {
            case KILL -> begin(victim::kill, victim::start);
            case STOP -> begin(victim::stop, victim::start);
            case WIPE -> begin(victim::wipe, victim::start);
            case PAUSE -> begin(victim::pause, victim::resume);
            case PARTITION -> begin(() -> cutOff(victim), () -> Switches.block(cluster.nodes(), List.of()));
            case STUTTER -> Slowdown.STUTTER.begin(cluster, victim);
            case STARVE -> Slowdown.STARVE.begin(cluster, victim);
            case SLOW_STORAGE -> Slowdown.SLOW_STORAGE.begin(cluster, victim);
            case SLOW_DISK -> Slowdown.SLOW_DISK.begin(cluster, victim);
        };
    }

    private static Runnable begin(Runnable fault, Runnable end) {
        fault.run();
        return end;
    }

    private void cutOff(LocalService victim) {
        Switches.split(
                List.of(victim),
                cluster.nodes().stream().filter(node -> !node.equals(victim)).toList());
    }
}
