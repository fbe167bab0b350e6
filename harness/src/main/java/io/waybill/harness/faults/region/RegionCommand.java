package io.waybill.harness.faults.region;

import com.google.common.io.MoreFiles;
import io.waybill.cli.Arguments;
import io.waybill.cli.ClusterPlan;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalCluster;
import io.waybill.harness.bench.setup.AgedKeys;
import io.waybill.harness.bench.setup.KeyStock;
import io.waybill.harness.faults.region.RegionRecord.Commit;
import io.waybill.harness.faults.region.RegionRecord.GivenUp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.iceberg.util.JsonUtil;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "region",
        showDefaultValues = true,
        description = "Lose a region under load, promote its standby, and check what the clients recorded.")
public final class RegionCommand implements Callable<Integer> {
    private static final Duration TIME_TO_SERVE = Duration.ofMinutes(1);
    private static final int TABLES_OF_OLD_KEYS = 30_000;
    private static final int MOST_SHOWN = 20;

    @Option(names = "--rate", converter = Arguments.Positive.class, description = "Commits a second, over 80 tables.")
    int rate = 200;

    @Option(
            names = "--seconds",
            converter = Arguments.Positive.class,
            description = "How long the load runs before the loss.")
    int seconds = 40;

    @Option(
            names = "--lag",
            paramLabel = "SECONDS",
            converter = Arguments.Positive.class,
            description = "The longest that a file takes to replicate.")
    int lag = 8;

    @Option(names = "--old-region", description = "What becomes of it: ${COMPLETION-CANDIDATES}.")
    RegionLoss.Kind kind = RegionLoss.Kind.LOST;

    @Option(names = "--nodes", converter = Arguments.Positive.class, description = "In each region.")
    int nodes = 3;

    @Option(names = "--keys", converter = Arguments.NotNegative.class, description = "Older keys in the stores.")
    int keys;

    @Option(names = "--seed", description = "Draws the commits and the lags.")
    long seed = 1;

    @Option(names = "--port", description = "The first of three hundred ports; 0 takes any that are free.")
    int port;

    @Override
    public Integer call() throws IOException {
        Path dir = Files.createTempDirectory("waybill-region-");
        System.out.println("The regions are in " + dir + ", which is deleted if all goes well.");
        ClusterPlan east = plan(dir, "east", 0);
        if (keys > 0) {
            new KeyStock(new AgedKeys("yesterday", keys, System.currentTimeMillis(), TABLES_OF_OLD_KEYS))
                    .load(east.build(), System.out::println);
        }
        RegionLoss.Result result;
        try (Regions regions = new Regions(east, plan(dir, "west", 1), List.copyOf(Clients.BUCKETS.values()))) {
            result = new RegionLoss(regions, System.out::println)
                    .inflict(
                            kind,
                            rate,
                            Duration.ofSeconds(seconds),
                            Copier.lagsUpTo(Duration.ofSeconds(lag), seed),
                            plan(dir, "drill", 2),
                            seed);
        }
        RegionRecord record = result.record();
        JsonUtil.mapper().writeValue(dir.resolve("record.json").toFile(), record);
        describe(record);
        List<String> violations = RegionCheck.violationsIn(record);
        violations.stream().limit(MOST_SHOWN).forEach(System.out::println);
        if (!violations.isEmpty()) {
            throw new Failure("Broken promises: %d. The clients' record is record.json.".formatted(violations.size()));
        } else if (record.givenUp().stream().allMatch(GivenUp::isPastAGap)) {
            throw new Failure("The run shows too little, since no commit lacked a file. Raise --lag or --rate.");
        } else if (result.timeToServe().compareTo(TIME_TO_SERVE) > 0) {
            throw new Failure("Every answer was right, but the standby took over a minute to serve.");
        }
        System.out.println("Every promise held.");
        MoreFiles.deleteRecursively(dir);
        return 0;
    }

    private ClusterPlan plan(Path dir, String name, int block) {
        ClusterPlan plan = LocalCluster.in(dir.resolve(name)).nodes(nodes).jvmOptions("-Xmx1g");
        return port == 0 ? plan : plan.port(port + 100 * block);
    }

    private static void describe(RegionRecord record) {
        List<Commit> acknowledged =
                record.commits().stream().filter(it -> it.status() == 200).toList();
        System.out.printf(
                "%d commits were acknowledged, and %d of those are kept. The report names %d: %d lack a file, and %d lie past a gap.%n",
                acknowledged.size(),
                acknowledged.stream().filter(Commit::wasReplayed).count(),
                record.givenUp().stream().map(GivenUp::id).distinct().count(),
                record.givenUp().stream()
                        .filter(it -> !it.lacks().isEmpty())
                        .map(GivenUp::id)
                        .distinct()
                        .count(),
                record.givenUp().stream()
                        .filter(GivenUp::isPastAGap)
                        .map(GivenUp::id)
                        .distinct()
                        .count());
    }
}
