package io.waybill.harness.bench;

import static java.util.Objects.requireNonNull;

import io.waybill.cli.ClusterPlan;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalCluster;
import io.waybill.harness.bench.meter.Service;
import io.waybill.harness.bench.report.Outage;
import io.waybill.harness.bench.setup.KeyStock;
import io.waybill.harness.bench.worker.RunClock;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.harness.bench.workload.Workload.Fault;
import io.waybill.harness.faults.node.FaultyNode;
import io.waybill.harness.faults.node.PlantedBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The local cluster that a run starts when no {@code --uri} is given. */
final class OwnCluster {
    private static final String ADMIN_SECRET = "auth.admin-secret";

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "Where the run keeps its data until it ends. Default: ${DEFAULT-VALUE}.")
    Path dir = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--keep", description = "Keeps that data, and the logs.")
    boolean keep;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "The size of its own cluster. Default: ${DEFAULT-VALUE}.")
    int nodes = 3;

    @Option(
            names = "--zones",
            paramLabel = "N",
            description = "Over how many zones those nodes are dealt. Default: none.")
    int zones;

    @Option(names = "--config", paramLabel = "KEY=VALUE", description = "A setting for those nodes.")
    Map<String, String> config = new HashMap<>();

    @Option(names = "--node-option", paramLabel = "OPTION", description = "An option for those nodes' JVMs.")
    List<String> jvmOptions = new ArrayList<>();

    private @Nullable LocalCluster cluster;

    Scratch scratch() throws IOException {
        return new Scratch(dir, keep);
    }

    Run start(Scratch scratch, Preparation preparation, Map<String, String> properties) throws IOException {
        preparation.workload().faults().forEach(fault -> requireVictims(fault.target()));
        if (!KeyStock.fitsWithArchive(preparation.workload(), nodes, scratch.path())
                && config.putIfAbsent("archive.location", "off") == null) {
            Console.say("The nodes keep no archive, since the disk has no room for its copy of the keys");
        }
        if (!preparation.workload().principals().isEmpty()) {
            config.putIfAbsent(ADMIN_SECRET, UUID.randomUUID().toString());
        }
        if (config.containsKey(ADMIN_SECRET)) {
            // No worker renews its token.
            config.putIfAbsent("auth.token-lifetime", "48h");
        }
        cluster =
                plan(scratch.path().resolve("cluster"), preparation.workload()).build();
        scratch.onClose(cluster::close);
        preparation.loadKeys(cluster);
        Console.say("Starting " + nodes + " nodes in " + cluster.dir());
        cluster.start();
        Map<String, String> access = new HashMap<>(properties);
        if (config.containsKey(ADMIN_SECRET)) {
            access.putIfAbsent("token", cluster.admin().token());
        }
        return preparation.on(cluster.uris(), access);
    }

    /** Returns once the run is over and the cluster has a leader. */
    List<Outage> inject(Run run, RunClock clock) {
        return new Faults(requireNonNull(cluster), run.layout(), Console::say).inject(run.workload(), clock);
    }

    List<Service> services() {
        LocalCluster running = requireNonNull(cluster);
        return Stream.concat(
                        Stream.of(new Service("blob", false, running.blob().process()::pid)),
                        running.nodes().stream().map(node -> new Service(node.id(), true, node.process()::pid)))
                .toList();
    }

    private void requireVictims(Fault.Target target) {
        if (target.isZone() && Math.min(nodes, zones) < 3) {
            throw new Failure.Usage("The workload loses a zone, so --zones and --nodes must be 3 or more.");
        }
        if (target == Fault.Target.NON_VOTER && nodes <= ClusterPlan.usualVoters(nodes)) {
            throw new Failure.Usage("The workload loses a non-voter, so --nodes must be 4, or more than 5.");
        }
    }

    /** Production nodes, unless a fault needs the harness's. */
    private ClusterPlan plan(Path folder, Workload workload) {
        Set<Fault.Action> switched = Set.of(Fault.Action.PARTITION, Fault.Action.SLOW_STORAGE, Fault.Action.SLOW_DISK);
        boolean faulty = workload.faults().stream().map(Fault::action).anyMatch(switched::contains);
        ClusterPlan plan = faulty ? FaultyNode.plan(folder, PlantedBug.NONE) : LocalCluster.in(folder);
        config.forEach(plan::config);
        return plan.nodes(nodes).zones(zones).jvmOptions(jvmOptions.toArray(String[]::new));
    }
}
