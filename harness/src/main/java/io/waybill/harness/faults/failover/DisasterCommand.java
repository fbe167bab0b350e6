package io.waybill.harness.faults.failover;

import io.waybill.cli.Arguments;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalCluster;
import io.waybill.harness.bench.setup.AgedKeys;
import io.waybill.harness.bench.setup.KeyStock;
import io.waybill.harness.bench.setup.Warehouse;
import io.waybill.harness.bench.workload.Workload.BlobLatency;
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
    private static final int TABLES_OF_OLD_KEYS = 30_000;

    @Option(names = "--rate", converter = Arguments.Positive.class, description = "Appends a second, over 120 tables.")
    int rate = 720;

    @Option(
            names = "--seconds",
            converter = Arguments.Positive.class,
            description = "How long the load runs before the loss.")
    int seconds = 30;

    @Option(
            names = "--stall",
            paramLabel = "SECONDS",
            description =
                    "For how long before the loss the archive takes no writes. 170 outlast an expiry and its deletions.")
    int stall;

    @Option(
            names = "--keys",
            description = "Older keys in the stores. A day has 350000000, which need 85 GB of disk here.")
    long keys;

    @Option(names = "--slow-blobs", description = "Storage takes 25 ms at the median, and 150 ms at p99.")
    boolean slowBlobs;

    @Override
    public Integer call() throws IOException {
        if (stall < 0 || stall >= seconds || keys < 0) {
            throw new Failure.Usage("--stall must be from 0 to less than --seconds, and --keys must be 0 or more.");
        }
        try (LocalCluster cluster =
                Disaster.plan(Files.createTempDirectory("waybill-disaster-")).build()) {
            System.out.println("The cluster is in " + cluster.dir() + ", which is deleted if all goes well.");
            start(cluster);
            Disaster.Loss loss = Disaster.inflict(
                    cluster, rate, Duration.ofSeconds(seconds), Duration.ofSeconds(stall), System.out::println);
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
            if (loss.longest().compareTo(MOST_LOST.plusSeconds(stall)) > 0) {
                throw new Failure("More than a second of commits is lost.");
            }
            System.out.printf(
                    "No key took effect twice. %d removals of tables, %d revocations and %d deletions of lists all held.%n",
                    loss.removed().tables(),
                    loss.removed().grants(),
                    loss.removed().lists());
            cluster.destroy();
        }
        return 0;
    }

    private void start(LocalCluster cluster) {
        if (keys > 0) {
            new KeyStock(new AgedKeys("yesterday", keys, System.currentTimeMillis(), TABLES_OF_OLD_KEYS))
                    .load(cluster, System.out::println);
        }
        cluster.start();
        if (slowBlobs) {
            new Warehouse(cluster.warehouse(), cluster.storageProperties()).delay(new BlobLatency(25, 150));
        }
    }
}
