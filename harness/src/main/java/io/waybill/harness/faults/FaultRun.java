package io.waybill.harness.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.cli.Await;
import io.waybill.cli.ClusterPlan;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.harness.faults.check.Checker;
import io.waybill.harness.faults.check.LoadCheck;
import io.waybill.harness.faults.history.History;
import io.waybill.harness.faults.history.Promise;
import io.waybill.harness.faults.history.Violation;
import io.waybill.harness.faults.load.Load;
import io.waybill.harness.faults.nemesis.Fault;
import io.waybill.harness.faults.nemesis.Stage;
import io.waybill.harness.faults.node.FaultyNode;
import io.waybill.harness.faults.node.PlantedBug;
import io.waybill.harness.faults.wire.Network;
import io.waybill.harness.faults.wire.Proxy;
import io.waybill.harness.faults.wire.Tap;
import io.waybill.harness.http.Answer;
import io.waybill.harness.http.Message;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One run: load, faults, a last round of retries, and the check. */
record FaultRun(long seed, int rate, PrintWriter progress) {
    /** A short run may end before a stock expiry has found anything that the catalog's has left, so its load goes on. */
    private static final Duration EXPIRY_WAIT = Duration.ofMinutes(3);

    /** Nodes that restart every few seconds would spend most of their CPU on the optimizing compiler. */
    static ClusterPlan plan(Path dir, PlantedBug bug) {
        return FaultyNode.plan(dir, bug).jvmOptions("-XX:TieredStopAtLevel=1", "-Xmx1g");
    }

    Report inflict(LocalCluster cluster, List<Fault> faults) {
        return run(cluster.uris(), faults.size(), (network, history) -> {
            Stage stage = new Stage(cluster, network, history, seed);
            stage.awaitRecovery();
            for (int i = 0; i < faults.size(); i++) {
                Fault fault = faults.get(i);
                progress.printf(
                        "%tT %7.1f s  %4d/%d  %-24s",
                        LocalTime.now(ZoneId.systemDefault()), History.now() / 1e6, i + 1, faults.size(), fault);
                int before = history.writes().size();
                try {
                    fault.inflict(stage);
                    stage.awaitRecovery();
                } catch (Failure e) {
                    cluster.nodes().forEach(FaultRun::replaceIfForked);
                    throw e;
                }
                progress.printf("%5d writes%n", history.writes().size() - before);
            }
        });
    }

    /** For a cluster whose faults come from elsewhere. They must be over by the end. */
    Report watch(List<URI> nodes, Duration time) {
        return run(nodes, (int) time.toSeconds() / 5, (_, _) -> sleepUninterruptibly(time));
    }

    private Report run(List<URI> nodes, int faultCount, BiConsumer<Network, History> faults) {
        History history = new History();
        try (Tap tap = new Tap(history)) {
            Network network = new Network(tap, nodes, seed);
            try (Proxy proxy = new Proxy(network)) {
                Load load = new Load(network, proxy, history, seed, rate);
                boolean recovered = false;
                try {
                    faults.accept(network, history);
                    recovered = true;
                } catch (Failure e) {
                    progress.println(e.getMessage());
                    history.violations().add(Promise.RECOVERS.broken("%s", e.getMessage()));
                }
                History.Mark afterFaults = history.mark();
                if (recovered
                        && !Await.until(EXPIRY_WAIT, () -> load.racingExpiries().contains(Load.REMOVED_SNAPSHOTS))) {
                    history.violations()
                            .add(Promise.ENOUGH_LOAD.broken("no stock expiry took snapshots beside the catalog's"));
                }
                History.Mark afterWait = history.mark();
                progress.println("Repeating the requests in doubt, and reading the tables.");
                load.stop();
                // With no majority, each of thousands of requests in doubt would be repeated for a minute.
                if (!network.settle(Message.of("GET", "/v1/namespaces")).settled()) {
                    history.violations().add(Promise.RECOVERS.broken("no node answers, so nothing else was checked"));
                    return new Report(
                            history, List.copyOf(history.violations()), load.failures(), load.racingExpiries());
                }
                network.finish();
                List<Violation> violations = Checker.check(history, load.readTables(proxy));
                // That wait had no faults, so it says nothing of how much lands under them.
                LoadCheck.check(history.without(afterFaults, afterWait), Load.WRITERS, faultCount, violations::add);
                compareReplicas(network, violations::add);
                return new Report(history, violations, load.failures(), load.racingExpiries());
            }
        }
    }

    /** The run has failed already. Without these nodes the tables could not be read, to show what was lost. */
    private static void replaceIfForked(LocalService node) {
        if (Files.exists(node.data().resolve("raft/forked"))) {
            node.kill();
            try {
                Files.move(node.data(), Path.of(node.data() + "-forked"));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            node.start();
        }
    }

    private static void compareReplicas(Network network, Consumer<Violation> found) {
        Answer answer = network.settle(Message.of("GET", "/v1/admin/hashes"));
        JsonNode hashes = answer.json();
        if (hashes.size() != network.nodes().size()
                || hashes.valueStream().distinct().count() != 1) {
            found.accept(Promise.REPLICAS_AGREE.broken("%s", answer.text()));
        }
    }
}
