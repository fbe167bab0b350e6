package io.waybill.harness.faults;

import static java.util.Objects.requireNonNullElse;

import com.google.common.io.MoreFiles;
import io.waybill.cli.Arguments;
import io.waybill.cli.ClusterPlan;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.NodeClient;
import io.waybill.harness.faults.failover.DisasterCommand;
import io.waybill.harness.faults.failover.FailoverCommand;
import io.waybill.harness.faults.nemesis.Fault;
import io.waybill.harness.faults.node.FaultyNode;
import io.waybill.harness.faults.node.PlantedBug;
import io.waybill.harness.faults.region.CopyCommand;
import io.waybill.harness.faults.region.RegionCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "faults",
        subcommands = {FailoverCommand.class, DisasterCommand.class, RegionCommand.class, CopyCommand.class},
        showDefaultValues = true,
        description = "Break a cluster under load, and check every promise.")
public final class FaultsCommand implements Callable<Integer> {
    @Option(names = "--seed", description = "Draws the faults, their victims and the operations.")
    long seed = 1;

    @Option(
            names = "--faults",
            converter = Arguments.Positive.class,
            description = "How many faults to inflict. Default: as many as there are kinds.")
    @Nullable
    Integer faults;

    @Option(names = "--nodes", description = "How many nodes: 3 or 5, or with zones any number.")
    int nodes = 3;

    @Option(names = "--zones", description = "Over how many zones they are dealt: 0, or at least 3.")
    int zones;

    @Option(
            names = "--rate",
            converter = Arguments.Positive.class,
            description = "Operations a second, of which about 60%% are changes.")
    int rate = 100;

    @Option(
            names = "--only",
            split = ",",
            paramLabel = "FAULT",
            description = "The kinds of fault to draw from: ${COMPLETION-CANDIDATES}.")
    @Nullable
    List<Fault> kinds;

    @Option(names = "--plant", description = "Starts the nodes with a bug: ${COMPLETION-CANDIDATES}.")
    PlantedBug bug = PlantedBug.NONE;

    @Option(names = "--uri", split = ",", description = "Every node of a running cluster, to load and check only.")
    List<URI> uris = List.of();

    @Option(
            names = "--seconds",
            converter = Arguments.Positive.class,
            description = "How long to load the cluster at --uri.")
    int seconds = 60;

    @Option(names = "--dir", description = "Where the data, the logs and a failed run's history are kept.")
    @Nullable
    Path parent;

    @Option(names = "--port", description = "The first of the cluster's hundred ports; 0 takes any that are free.")
    int port;

    @Option(
            names = "--cramped",
            description =
                    "Checkpoints every few seconds and caches next to nothing, so that faults also meet log truncation, catch-up from a checkpoint and eviction.")
    boolean cramped;

    @Option(names = "--vouching", description = "Runs the nodes with raft.mark-every-commit=false.")
    boolean vouching;

    @Override
    public Integer call() throws IOException {
        if (zones == 0 && nodes != 3 && nodes != 5) {
            throw new Failure.Usage("--nodes must be 3 or 5, unless there are --zones.");
        }
        if (zones != 0 && (zones < 3 || zones > nodes)) {
            throw new Failure.Usage("--zones must be from 3 to the number of nodes, so that one can be lost.");
        }
        uris.forEach(node -> new NodeClient(List.of(node), Duration.ofSeconds(30)).get("/v1/nodes"));
        Path dir = parent == null
                ? Files.createTempDirectory("waybill-faults-")
                : Files.createTempDirectory(Files.createDirectories(parent), "seed" + seed + "-");
        FaultRun run = new FaultRun(seed, rate, new PrintWriter(System.out, true, System.out.charset()));
        Report report;
        if (uris.isEmpty()) {

            try (LocalCluster cluster = plan(dir).start()) {
                List<Fault> all = Fault.kinds(zones > 0);
                report = run.inflict(
                        cluster,
                        Fault.deal(requireNonNullElse(kinds, all), requireNonNullElse(faults, all.size()), seed));
            }
        } else {
            report = run.watch(uris, Duration.ofSeconds(seconds));
        }
        System.out.println(report);
        if (report.violations().isEmpty()) {
            MoreFiles.deleteRecursively(dir);
            return 0;
        }
        report.save(dir.resolve("history.jsonl"));
        System.out.println("The history and the logs are in " + dir + ".");
        return 1;
    }

    private ClusterPlan plan(Path dir) {
        ClusterPlan plan = FaultRun.plan(dir, bug).nodes(nodes).zones(zones);
        if (cramped) {
            plan.jvmOptions("-D" + FaultyNode.CHECKPOINT_BYTES + "=300000").config("cache.size", "256KB");
        }
        if (vouching) {
            plan.config("raft.mark-every-commit", "false");
        }
        return port == 0 ? plan : plan.port(port);
    }
}
