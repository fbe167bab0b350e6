package io.waybill.server.routing;

import io.waybill.protocol.Ownership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;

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

    /** Refused work is offered again after about so long. */
    private static final double AWAY_MILLIS = 5000;

    /** A table that moves costs its heir as much as so many milliseconds of its work. */
    private static final double MOVE_MILLIS = 1000;

    private record Due(double millis, CompletableFuture<Long> future) {}

    final class Node {
        double cores = CORES;
        /** The work that each of them does, in those of a usual machine. */
        double speed = 1;
        /** The part of their time that the host takes, and that the node is charged for all the same. */
        double stolen;

        double storageMedianMillis = 25;
        /** What a slow disk, link or path to storage adds to a commit. */
        double extraMillis;
        /** The cores that a heavy table takes, whatever the node's weight. */
        double heavyTable;

        /** Its dry runs are admitted at once, and wait for cores later, in its loops and its kernel. */
        boolean hidesWaits;

        /** Others use whatever cores it leaves. */
        boolean neverIdle;

        boolean dead;
        boolean cutOff;
        LongPredicate pausedAt = _ -> false;

        int lowest = Integer.MAX_VALUE;
        int highest;
        /** How often its weight has begun to fall. */
        int falls;

        double queueMillis;
        /** The part of all work that is on its tables. */
        double part;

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

        int earned() {
            return share.earned();
        }

        void restart() {
            dead = false;
            share = new Share(new Canary(this::start));
            // It serves before it has heard from any other node.
            heard = List.of();
            tick();
            tick();
        }

        private double pace() {
            return speed * (1 - stolen);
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

        private void step(double allWork) {
            double offered = answers() ? (allWork * part + heavyTable) / pace() : 0;
            boolean runs = !dead && !pausedAt.test(now);
            double wanted = queueMillis + STEP_MILLIS * (offered / cores - (runs ? 1 : 0));
            queueMillis = Math.clamp(wanted, 0, LONGEST_QUEUE_MILLIS);
            backlog += retries && answers() ? Math.max(0, wanted - queueMillis) * cores * pace() : 0;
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
            double idle = neverIdle ? 0 : cores - used + Math.min(CORES - cores, GAPS);
            load = share.tick(
                    now * 1_000_000, !cutOff, new Meter.Reading(used, CORES, 1 - idle / CORES, stolen), heard);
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

    /** Whether work for which a queue has no room comes back. */
    boolean retries;
    /** That work, in milliseconds of a usual core. */
    double backlog;
    /** The part of all work whose table has got another owner, summed over each move in the latest run. */
    double moved;

    /** Each table's part of the work. Without any, work is divided exactly by weight and moves for nothing. */
    private double[] tables = {};

    private Node[] owners = {};
    private List<Integer> dealtBy = List.of();
    private final Random random;
    private final String namespace;
    private long now;

    /** Nodes that have served for half a minute, with half of their cores in use. */
    ClusterModel(int size, long seed) {
        random = new Random(seed);
        namespace = "seed" + seed;
        work = size * CORES / 2.0;
        Stream.generate(Node::new).limit(size).forEach(nodes::add);
        run(30);
    }

    /** Puts the work on tables, of which the one of each rank has a part that goes by this power of the rank. */
    void useTables(int count, double skew) {
        double sum = IntStream.rangeClosed(1, count)
                .mapToDouble(rank -> Math.pow(rank, -skew))
                .sum();
        tables = IntStream.rangeClosed(1, count)
                .mapToDouble(rank -> Math.pow(rank, -skew) / sum)
                .toArray();
        owners = new Node[count];
        dealtBy = List.of();
    }

    /** Each node's lowest and highest weight, and its falls, are those of the latest call. */
    void run(double seconds) {
        for (Node node : nodes) {
            node.lowest = node.weight();
            node.highest = node.weight();
            node.falls = 0;
        }
        moved = 0;
        for (long end = now + (long) (seconds * 1000); now < end; now += STEP_MILLIS) {
            deal();
            double returning = backlog / AWAY_MILLIS;
            backlog -= returning * STEP_MILLIS;
            for (Node node : nodes) {
                node.step(work + returning);
            }
        }
    }

    private void deal() {
        List<Integer> weights =
                nodes.stream().map(node -> node.answers() ? node.weight() : 0).toList();
        if (weights.equals(dealtBy)) {
            return;
        }
        dealtBy = weights;
        double sum = Math.max(1, weights.stream().mapToInt(weight -> weight).sum());
        List<String> ids =
                IntStream.range(0, nodes.size()).mapToObj(Integer::toString).toList();
        for (int i = 0; i < nodes.size(); i++) {
            nodes.get(i).part = tables.length == 0 ? weights.get(i) / sum : 0;
        }
        for (int i = 0; i < tables.length; i++) {
            String id = Ownership.ownerOf(
                    TableIdentifier.of(namespace, "t" + i), ids, it -> weights.get(Integer.parseInt(it)));
            Node owner = nodes.get(Integer.parseInt(id));
            owner.part += tables[i];
            if (owners[i] != null && !owners[i].equals(owner)) {
                moved += tables[i];
                owner.queueMillis += MOVE_MILLIS * work * tables[i] / (owner.cores * owner.pace());
            }
            owners[i] = owner;
        }
    }
}
