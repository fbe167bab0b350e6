package io.waybill.harness.faults.failover;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.RateLimiter;
import io.waybill.cli.ClusterPlan;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.harness.faults.history.History;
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
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Destroys every node of a cluster amid appends, drops and unregisters, and restores it from its archive. It then sends
 * every append again, so the answers to the keys show what was kept, and the tables must agree with them.
 */
final class Disaster {
    private static final int TABLES = 120;
    private static final int RESENDS_AT_ONCE = 64;

    /**
     * @param atRisk how many of the acknowledged appends were acknowledged in the last second
     * @param longest how long before the loss the earliest of the lost appends was acknowledged
     */
    record Loss(long acknowledged, long atRisk, long lost, Duration longest) {}

    private record Sent(int table, Message message, boolean acknowledged, long answeredNanos) {}

    private final Network network;
    private final Appends appends;
    private final Queue<Sent> sent = new ConcurrentLinkedQueue<>();
    private final Queue<String> removed = new ConcurrentLinkedQueue<>();
    private volatile boolean struck;

    private Disaster(Network network, String warehouse) {
        this.network = network;
        this.appends = new Appends(network, warehouse, TABLES);
    }

    static ClusterPlan plan(Path dir) {
        return LocalCluster.in(dir).config("check-data-files", "false");
    }

    /** Fails if a promise is broken, and otherwise says what was lost. */
    static Loss inflict(LocalCluster cluster, int rate, Duration load, Consumer<String> progress) {
        try (Tap tap = new Tap(new History())) {
            Network network = new Network(tap, cluster.uris(), 1);
            network.setLoss(0);
            Disaster disaster = new Disaster(network, cluster.warehouse());
            long lossNanos = disaster.strike(cluster, rate, load);
            cluster.restore(progress);
            return disaster.assess(lossNanos);
        }
    }

    /** Returns the moment of the loss. */
    private long strike(LocalCluster cluster, int rate, Duration load) {
        RateLimiter pace = RateLimiter.create(rate);
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            clients.execute(this::createAndRemoveTables);
            for (int i = 0; i < rate * load.toSeconds(); i++) {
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
            return lossNanos;
        }
    }

    private void createAndRemoveTables() {
        for (int table = TABLES; !struck; table++) {
            String path = Appends.pathOf(table);
            Message removal = table % 2 == 0 ? Message.of("DELETE", path) : Message.of("POST", path + "/unregister");
            if (succeeds(Appends.creationOf(table)) && succeeds(removal.keyed())) {
                removed.add(path);
            }
        }
    }

    private Loss assess(long lossNanos) {
        List<Sent> lost = sent.stream()
                .gather(Gatherers.mapConcurrent(RESENDS_AT_ONCE, this::ifLost))
                .flatMap(Optional::stream)
                .toList();
        Multiset<Integer> kept =
                HashMultiset.create(sent.stream().map(Sent::table).toList());
        lost.forEach(append -> kept.remove(append.table));
        IntStream.range(0, TABLES).forEach(table -> appends.requireRows(table, kept.count(table)));
        for (String path : removed) {
            if (network.settle(Message.of("GET", path)).status() != 404) {
                throw new Failure(path + " is back, though its removal was confirmed.");
            }
        }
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
                Duration.ofNanos(Math.max(0, ages.getMax())));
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
