package io.waybill.server.routing;

import static io.waybill.protocol.Ownership.FULL_WEIGHT;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The rule for this node's weight, which {@link Liveness} runs once a tick. A node whose {@link Canary} keeps taking much
 * longer than the median node's gives up its tables, and one that is prompt earns them back. So the median node and those
 * that are faster keep theirs, and trouble that all share moves nothing. See journal/slow-nodes.md.
 */
final class Share {
    /** A run is late if it takes this many times the median node's delay, and the margin besides. */
    private static final double LATE_FACTOR = 1.5;

    private static final Duration LATE_MARGIN = Duration.ofMillis(50);

    /** A late run is a strike and a prompt one takes back this much, so strikes mount once a third of the runs are late. */
    private static final double FORGIVEN = 0.5;

    private static final int FREE_STRIKES = 6;
    private static final int MOST_STRIKES = 16;
    /** Cuts deepen with each further strike, so that a node for which a little relief is enough loses little. */
    private static final double CUT_PER_STRIKE = 0.04;
    /** A cut below this weight takes all of it, since even a hundredth of the commits would set the p99. */
    private static final int LEAST_KEPT = 10;

    /** A node starts so small, because its code may not be compiled nor its tables cached. */
    private static final int FIRST_WEIGHT = 1;
    /** In a tick, a weight grows by this part of itself, up to the step. */
    private static final double GROWTH = 0.07;

    private static final double STEP = 0.5;

    /** After a cut, a node must be prompt for so many ticks before it grows. Each relapse doubles that. */
    private static final int SHORTEST_REST = 10;

    private static final int LONGEST_REST = 640;

    /** A node that is only busy keeps this weight, since its work would make any other node as busy. */
    static final int BUSY_WEIGHT = FULL_WEIGHT / 2;

    /** From this load on, a node's cores make it late in all that it does, also where no wait for one shows. */
    private static final double FULL = 0.75;

    /** A node that gets less of its cores than this is not busy but starved. */
    private static final double STARVED = 0.3;

    /** A node that is short of cores plans to fill this part of what it gets, so that its backlog drains. */
    private static final double PLANNED = 0.8;

    /** And it comes down to that by this part of its weight with each late run. */
    private static final double RELIEF = 0.1;

    /** For so many ticks after a node was full, its runs may be late from that. */
    private static final int AFTERMATH = 15;

    /** Nodes that have served for less are equally cold. They lag in turn, and moving tables would keep them cold. */
    private static final int COLD_SECONDS = 15;

    private final Canary canary;
    private double weight = FULL_WEIGHT;
    /** It outlasts the other nodes' answers, so that a node that is cut off comes back without tables. */
    private long limitNanos = Long.MAX_VALUE;

    private double strikes;
    private long servedTicks;
    private long ticksSinceCut = Long.MAX_VALUE / 2;
    private long ticksSinceFull = AFTERMATH;
    private double usedWhenFull;
    private boolean grewSinceCut = true;
    private int rest;
    private int restLeft;

    Share(Canary canary) {
        this.canary = canary;
    }

    /** @param others the reports of the nodes that answer */
    Load tick(long nanos, boolean serves, Meter.Reading cpu, Collection<Load> others) {
        canary.tick(nanos);
        ticksSinceCut++;
        List<Load> measured = others.stream()
                .filter(other -> other.seconds() > 0 && other.delayNanos() > 0)
                .toList();
        if (!others.isEmpty()) {
            limitNanos = measured.isEmpty()
                    ? Long.MAX_VALUE
                    : (long) (LATE_FACTOR * median(load(cpu), measured, Load::delayNanos)) + LATE_MARGIN.toNanos();
        }
        List<Boolean> verdicts = canary.judge(limitNanos);
        if (!others.isEmpty() && others.stream().allMatch(other -> other.seconds() <= COLD_SECONDS)) {
            weight = FULL_WEIGHT;
            strikes = 0;
        } else if (servedTicks == 0) {
            weight = others.isEmpty() ? weight : FIRST_WEIGHT;
        } else {
            double affordable = affordable(cpu, measured);
            boolean needed = isNeeded(others);
            verdicts.forEach(late -> {
                if (late) {
                    strike(affordable, needed);
                } else {
                    forgive(serves);
                }
            });
        }
        // A node may catch up before its first ping is answered, and cannot yet tell whether it has started late.
        servedTicks += serves && (servedTicks > 0 || !others.isEmpty()) ? 1 : 0;
        return load(cpu);
    }

    /**
     * The weight that this node's cores can carry, by how many the others use. It is 0 unless the node is
     * late because of how much work it does, as with a heavy table, after another's death, or while its host takes cores away.
     */
    private double affordable(Meter.Reading cpu, List<Load> others) {
        // A run waits for a core about five times, and only the first wait can be told from the others.
        boolean waitsForCores = 5 * canary.waitForCoreNanos() >= canary.delayNanos();
        if ((waitsForCores || cpu.load() >= FULL) && cpu.used() >= STARVED * cpu.available()) {
            ticksSinceFull = 0;
            usedWhenFull = cpu.used();
        } else if (++ticksSinceFull > AFTERMATH) {
            return 0;
        }
        // Their weights do not count, or nodes that are all full would undercut each other for ever.
        double usual = others.stream().mapToInt(Load::millicores).average().orElse(0) / 1000;
        return FULL_WEIGHT * Math.min(1, PLANNED * usedWhenFull / usual);
    }

    /**
     * Whether half of the nodes have given up most of their tables already. Those are idle and so set the median, by which
     * each of the rest would be late in turn, until one node had every table.
     */
    private static boolean isNeeded(Collection<Load> others) {
        return 2 * others.stream().filter(other -> other.weight() < BUSY_WEIGHT).count() > others.size();
    }

    private void strike(double affordable, boolean needed) {
        strikes = Math.min(strikes + 1, MOST_STRIKES);
        if (strikes > FREE_STRIKES && (affordable > 0 || needed)) {
            strikes = FREE_STRIKES;
            weight = affordable > 0 && weight > affordable
                    ? Math.max(affordable, weight * (1 - RELIEF))
                    : Math.max(weight - STEP, Math.min(weight, BUSY_WEIGHT));
        } else if (strikes > FREE_STRIKES) {
            cut();
        }
    }

    private void cut() {
        double left = weight * (1 - CUT_PER_STRIKE * (strikes - FREE_STRIKES));
        weight = left < LEAST_KEPT ? 0 : left;
        if (grewSinceCut) {
            rest = ticksSinceCut > 3 * LONGEST_REST ? SHORTEST_REST : Math.min(2 * rest, LONGEST_REST);
        }
        grewSinceCut = false;
        ticksSinceCut = 0;
        restLeft = rest;
    }

    private void forgive(boolean serves) {
        strikes = Math.max(0, strikes - FORGIVEN);
        if (strikes > 1 || !serves) {
            return;
        }
        if (restLeft > 0) {
            restLeft--;
        } else {
            weight = Math.clamp(weight + Math.min(weight * GROWTH, STEP), FIRST_WEIGHT, FULL_WEIGHT);
            grewSinceCut = true;
        }
    }

    private Load load(Meter.Reading cpu) {
        int seconds = (int) Math.ceilDiv(servedTicks * Canary.TICK.toMillis(), 1000);
        return new Load((int) weight, seconds, canary.delayNanos(), (int) (1000 * cpu.used()));
    }

    /** Of an even number it is the lower, so that the slower of two nodes is held to the faster. */
    private static long median(Load own, List<Load> others, ToLongFunction<Load> figure) {
        long[] all = Stream.concat(Stream.of(own), others.stream())
                .mapToLong(figure)
                .sorted()
                .toArray();
        return all[(all.length - 1) / 2];
    }
}
