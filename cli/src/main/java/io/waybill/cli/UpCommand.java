package io.waybill.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "up", description = "Start a cluster on this machine, or those of its nodes that are not running.")
final class UpCommand implements Callable<Integer> {
    static final int DEFAULT_PORT = 8181;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private ClusterDirectory dir = new ClusterDirectory();

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes. Default: 3, or those it has.")
    private @Nullable Integer nodes;

    @Option(names = "--zones", paramLabel = "N", description = "Over how many zones. Default: none, or those it has.")
    private @Nullable Integer zones;

    @Option(names = "--port", description = "The first of 100 ports. Default: 8181, or the one it has.")
    private @Nullable Integer port;

    @Option(names = "--detach", description = "Return once it is ready, and leave it running.")
    private boolean detach;

    @Option(names = "--restore", description = "Rebuild the nodes from the archive, once their directories are gone.")
    private boolean restore;

    @Override
    public Integer call() throws InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        LocalCluster cluster = restore ? plan().build() : plan().start();
        if (restore) {
            cluster.restore(out::println).toText().lines().map(Terminal::safe).forEach(out::println);
        }
        cluster.upkeep().start();
        List<LocalService> members =
                cluster.nodes().stream().filter(LocalService::isRunning).toList();
        for (LocalService node : members) {
            out.printf(
                    "%-5s %s  pid %d%n", node.id(), node.uri(), node.process().pid());
        }
        out.printf(
                "%nIceberg catalog  %1$s%nConsole          %1$s/console/%n",
                members.getFirst().uri());
        out.printf("Data and logs    %s%n%n", cluster.dir());
        if (detach) {
            out.println("Ready. Stop it with: waybill down --dir " + cluster.dir());
        } else {
            out.println("Ready. Ctrl-C stops it and keeps the data.");
            Runtime.getRuntime().addShutdownHook(new Thread(cluster::stop));
            while (cluster.blob().isRunning() || cluster.nodes().stream().anyMatch(LocalService::isRunning)) {
                Thread.sleep(500);
            }
        }
        return 0;
    }

    private ClusterPlan plan() {
        boolean isNew = ClusterFile.read(dir.path).isEmpty();
        ClusterPlan plan = LocalCluster.in(dir.path);
        if (port != null || isNew) {
            plan.port(port == null ? DEFAULT_PORT : port);
        }
        if (nodes != null) {
            plan.nodes(nodes);
        }
        if (zones != null) {
            plan.zones(zones);
        }
        plan.config("secrets.keys", secretsKey());
        return detach ? plan.detached() : plan;
    }

    /** It lies beside the nodes' directories, so that a restore still has it. */
    private String secretsKey() {
        Path file = dir.path.resolve("secrets.key");
        try {
            if (Files.notExists(file)) {
                Files.createDirectories(dir.path);
                Files.writeString(file, UUID.randomUUID().toString() + UUID.randomUUID());
            }
            return Files.readString(file).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
