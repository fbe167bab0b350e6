package io.waybill.server.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Nodes that run the real {@link Share} and {@link Canary} on a clock of their own, in steps of 5 ms. Each is a queue that
 * work reaches in proportion to its weight, in front of storage with a log-normal delay.
 */
final class ClusterModel {
    private static final int STEP_MILLIS = 5;
    private static final int CORES = 8;
    private static final double LONGEST_QUEUE_MILLIS = 2000;
    /** It puts the p99 at six times the median. */
    private static final double STORAGE_SIGMA = 0.77;

    private static final double GAPS = 1.5;

    private record Due(double millis, CompletableFuture<Long> future) {}

    final class Node {
        double cores = CORES;
        double storageMedianMillis = 25;
        /** What a slow disk, link or path to storage adds to a commit. */
        double extraMillis;
        /** The cores that a heavy table takes, whatever the node's weight. */
        double heavyTable;

        /** Its dry runs are admitted at once, and wait for cores later, in its loops and its kernel. */
        boolean hidesWaits;

        boolean dead;
        boolean cutOff;
        LongPredicate pausedAt = _ -> false;

        int lowest = Integer.MAX_VALUE;
        int highest;
        /** How often its weight has begun to fall. */
        int falls;

        double queueMillis;
        private double used;
        private boolean falling;
        private Share share = new Share(new Canary(this::start));
        private Load load = Load.NEW;
        private List<Load> heard = List.of();
        private long tickAt = random.nextInt(100);
        private final Queue<Due> due = new PriorityQueue<>(Comparator.comparingDouble(Due::millis));

        int weight() {
            return load.weight();
        }

        void restart() {
            dead = false;
            share = new Share(new Canary(this::start));
            // It serves before it has heard from any other node.
            heard = List.of();
            tick();
            tick();
        }

        private boolean answers() {
            return !dead && !cutOff;
        }

        private Canary.Run start() {
            Canary.Run run = new Canary.Run(new CompletableFuture<>(), new CompletableFuture<>());
            double storage = storageMedianMillis * Math.exp(STORAGE_SIGMA * random.nextGaussian());
            due.add(new Due(now + (hidesWaits ? 0 : queueMillis), run.admittedAt()));
            if (!cutOff) {
                due.add(new Due(now + queueMillis + storage + extraMillis, run.endedAt()));
            }
            return run;
        }

        private void step(double workPerWeight) {
            double offered = answers() ? workPerWeight * weight() + heavyTable : 0;
            boolean runs = !dead && !pausedAt.test(now);
            queueMillis =
                    Math.clamp(queueMillis + STEP_MILLIS * (offered / cores - (runs ? 1 : 0)), 0, LONGEST_QUEUE_MILLIS);
            used += ((!runs ? 0 : queueMillis > 0 ? cores : offered) - used) * STEP_MILLIS / 500;
            if (runs && now >= tickAt) {
                tick();
            }
            while (runs && !due.isEmpty() && due.peek().millis <= now) {
                due.remove().future.complete(now * 1_000_000);
            }
        }

        private void tick() {
            int before = weight();
            // What the node does not get is taken by others, but for the gaps that even a full machine has.
            double idle = cores - used + Math.min(CORES - cores, GAPS);
            load = share.tick(now * 1_000_000, !cutOff, new Meter.Reading(used, CORES, 1 - idle / CORES), heard);
            heard = ping();
            tickAt = now + Canary.TICK.toMillis();
            lowest = Math.min(lowest, weight());
            highest = Math.max(highest, weight());
            falls += weight() < before && !falling ? 1 : 0;
            falling = weight() == before ? falling : weight() < before;
        }

        private List<Load> ping() {
            return nodes.stream()
                    .filter(other -> other != this && other.answers() && !cutOff)
                    .map(other -> other.load.overdueBy((now - other.tickAt) * 1_000_000))
                    .toList();
        }
    }

    final List<Node> nodes = new ArrayList<>();
    /** The cores that the whole load takes. */
    double work;

    private final Random random;
    private long now;

    /** Nodes that have served for half a minute, with half of their cores in use. */
    ClusterModel(int size, long seed) {
        random = new Random(seed);
        work = size * CORES / 2.0;
        Stream.generate(Node::new).limit(size).forEach(nodes::add);
        run(30);
    }

    /** Each node's lowest and highest weight, and its falls, are those of the latest call. */
    void run(double seconds) {
        for (Node node : nodes) {
            node.lowest = node.weight();
            node.highest = node.weight();
            node.falls = 0;
        }
        for (long end = now + (long) (seconds * 1000); now < end; now += STEP_MILLIS) {
            int weights = 0;
            for (Node node : nodes) {
                weights += node.answers() ? node.weight() : 0;
            }
            for (Node node : nodes) {
                node.step(work / Math.max(1, weights));
            }
        }
    }
}
