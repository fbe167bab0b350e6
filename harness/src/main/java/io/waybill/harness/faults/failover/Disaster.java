package io.waybill.harness.faults.failover;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.RateLimiter;
import io.waybill.cli.ClusterPlan;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.harness.faults.history.History;
import io.waybill.harness.faults.node.FaultyNode;
import io.waybill.harness.faults.node.PlantedBug;
import io.waybill.harness.faults.node.Switches;
import io.waybill.harness.faults.wire.Network;
import io.waybill.harness.faults.wire.Tap;
import io.waybill.harness.http.Answer;
import io.waybill.harness.http.Message;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Destroys every node of a cluster amid appends and {@link Removals}, and restores it from its archive. It then sends
 * every append again, so the answers to the keys show what was kept, and the tables must agree with them.
 */
final class Disaster {
    private static final int TABLES = 120;
    private static final int RESENDS_AT_ONCE = 64;
    private static final int REMOVALS_PER_SECOND = 50;

    /**
     * @param atRisk how many of the acknowledged appends were acknowledged in the last second
     * @param longest how long before the loss the earliest of the lost appends was acknowledged
     */
    record Loss(long acknowledged, long atRisk, long lost, Duration longest, Removals.Counts removed) {}

    private record Sent(int table, Message message, boolean acknowledged, long answeredNanos) {}

    private final Network network;
    private final Appends appends;
    private final Queue<Sent> sent = new ConcurrentLinkedQueue<>();
    private final Removals removals;
    private final LocalCluster cluster;
    private volatile boolean struck;

    private Disaster(Network network, LocalCluster cluster) {
        this.network = network;
        this.cluster = cluster;
        // Files in the warehouse's root would make every table's directory shared, and nothing would be deleted.
        this.appends = new Appends(network, cluster.warehouse() + "/files", TABLES);
        this.removals = new Removals(network, appends, cluster, TABLES);
    }

    /** The shortest retention lets a run of minutes see checkpoints, pruning and the deletions that wait for it. */
    static ClusterPlan plan(Path dir) {
        return FaultyNode.plan(dir, PlantedBug.NONE)
                .config("check-data-files", "false")
                .config("auth.admin-secret", UUID.randomUUID().toString())
                .config("archive.location", "s3://warehouse")
                .config("archive.retention", "1m");
    }

    /**
     * Fails if a promise is broken, and otherwise says what was lost.
     *
     * @param stall for how much of the load's end the archive takes no writes
     */
    static Loss inflict(LocalCluster cluster, int rate, Duration load, Duration stall, Consumer<String> progress) {
        try (Tap tap = new Tap(new History())) {
            tap.authorize(cluster.admin().token());
            Network network = new Network(tap, cluster.uris(), 1);
            network.setLoss(0);
            Disaster disaster = new Disaster(network, cluster);
            disaster.removals.awaitArchive();
            long lossNanos = disaster.strike(rate, load, stall);
            Removals.Counts removed = disaster.removals.count();
            Stopwatch sinceLoss = Stopwatch.createStarted();
            cluster.restore(line ->
                    progress.accept("%4d s  %s".formatted(sinceLoss.elapsed().toSeconds(), line)));
            tap.authorize(cluster.admin().token());
            disaster.removals.awaitArchive();
            progress.accept("%4d s  It has taken over, and confirms drops"
                    .formatted(sinceLoss.elapsed().toSeconds()));
            return disaster.assess(lossNanos, removed);
        }
    }

    /** Returns the moment of the loss. */
    private long strike(int rate, Duration load, Duration stall) {
        RateLimiter pace = RateLimiter.create(rate);
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            clients.execute(() -> untilStruck(removals::createAndRemoveATable));
            clients.execute(() -> untilStruck(removals::grantAndRevoke));
            clients.execute(() -> untilStruck(removals::appendToTheExpiringTable));
            for (int i = 0; i < rate * load.toSeconds(); i++) {
                if (i == rate * load.minus(stall).toSeconds()) {
                    stallArchive(true);
                }
                int table = i % TABLES;
                pace.acquire();
                clients.execute(() -> {
                    Message message = appends.to(table);
                    sent.add(new Sent(table, message, succeeds(message), System.nanoTime()));
                });
            }
            long lossNanos = System.nanoTime();
            try {
                cluster.nodes().parallelStream().forEach(LocalService::wipe);
            } finally {
                struck = true;
            }
            stallArchive(false);
            return lossNanos;
        }
    }

    private void untilStruck(Runnable step) {
        RateLimiter pace = RateLimiter.create(REMOVALS_PER_SECOND);
        while (!struck) {
            pace.acquire();
            step.run();
        }
    }

    private void stallArchive(boolean stalled) {
        cluster.nodes().forEach(node -> Switches.of(node).stallArchive(stalled));
    }

    private Loss assess(long lossNanos, Removals.Counts removed) {
        List<Sent> lost = sent.stream()
                .gather(Gatherers.mapConcurrent(RESENDS_AT_ONCE, this::ifLost))
                .flatMap(Optional::stream)
                .toList();
        Multiset<Integer> kept =
                HashMultiset.create(sent.stream().map(Sent::table).toList());
        lost.forEach(append -> kept.remove(append.table));
        IntStream.range(0, TABLES).forEach(table -> appends.requireRows(table, kept.count(table)));
        removals.verify();
        LongSummaryStatistics ages = lost.stream()
                .filter(Sent::acknowledged)
                .mapToLong(append -> lossNanos - append.answeredNanos)
                .summaryStatistics();
        return new Loss(
                sent.stream().filter(Sent::acknowledged).count(),
                sent.stream()
                        .filter(append -> append.acknowledged && lossNanos - append.answeredNanos < SECONDS.toNanos(1))
                        .count(),
                ages.getCount(),
                Duration.ofNanos(Math.max(0, ages.getMax())),
                removed);
    }

    private Optional<Sent> ifLost(Sent append) {
        Answer answer = network.settle(append.message);
        if (answer.status() != 422 && !(answer.succeeded() && answer.replayed())) {
            throw new Failure("A key from before the restore got neither a replay nor 422, but %d %s"
                    .formatted(answer.status(), answer.text()));
        }
        return answer.succeeded() ? Optional.empty() : Optional.of(append);
    }

    private boolean succeeds(Message message) {
        return network.send(network.anyNode(), message).succeeded();
    }
}
