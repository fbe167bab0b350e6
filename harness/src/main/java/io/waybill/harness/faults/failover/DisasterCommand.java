package io.waybill.harness.faults.failover;

import io.waybill.cli.Arguments;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "disaster",
        showDefaultValues = true,
        description = "Lose every disk under load, restore the archive, and check what is left.")
public final class DisasterCommand implements Callable<Integer> {
    private static final Duration MOST_LOST = Duration.ofSeconds(1);

    @Option(names = "--rate", converter = Arguments.Positive.class, description = "Appends a second, over 120 tables.")
    int rate = 720;

    @Option(
            names = "--seconds",
            converter = Arguments.Positive.class,
            description = "How long the load runs before the loss.")
    int seconds = 30;

    @Override
    public Integer call() throws IOException {
        try (LocalCluster cluster =
                Disaster.plan(Files.createTempDirectory("waybill-disaster-")).start()) {
            System.out.println("The cluster is in " + cluster.dir() + ", which is deleted if all goes well.");
            Disaster.Loss loss = Disaster.inflict(cluster, rate, Duration.ofSeconds(seconds), System.out::println);
            System.out.printf(
                    "%d appends were acknowledged, %d in the last second. %d are lost, the earliest from %d ms before the loss.%n",
                    loss.acknowledged(),
                    loss.atRisk(),
                    loss.lost(),
                    loss.longest().toMillis());
            if (loss.atRisk() == 0) {
                throw new Failure(
                        "The run shows nothing, since the cluster had stopped answering in time. Lower --rate.");
            }
            if (loss.longest().compareTo(MOST_LOST) > 0) {
                throw new Failure("More than a second of commits is lost.");
            }
            System.out.println("No key took effect twice, and no confirmed drop or unregister was undone.");
            cluster.destroy();
        }
        return 0;
    }
}
