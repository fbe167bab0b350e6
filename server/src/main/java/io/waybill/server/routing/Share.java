package io.waybill.server.routing;

import static io.waybill.protocol.Ownership.FULL_WEIGHT;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The rule for this node's weight, which {@link Liveness} runs once a tick. A node whose {@link Canary} keeps taking much
 * longer than the median node's gives up its tables, and one that is prompt earns them back. So the median node and those
 * that are faster keep theirs, and trouble that all share moves nothing. See journal/slow-nodes.md. A node that is only busy
 * loses nothing that it has earned, and asks for the {@link Portion} of it that it can carry.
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
    /** In a tick, a weight grows by this part of itself, up to the step, or up to several while other nodes are fuller. */
    private static final double GROWTH = 0.07;

    private static final double STEP = 0.5;

    /** After a cut, a node must be prompt for so many ticks before it grows. Each relapse doubles that. */
    private static final int SHORTEST_REST = 10;

    private static final int LONGEST_REST = 640;

    /** A node with less has given up most of its tables. */
    static final int BUSY_WEIGHT = (int) (Portion.LEAST * FULL_WEIGHT);

    /** A node that gets less of its cores than this is not busy but starved. */
    private static final double STARVED = 0.3;

    /** For so long after a node was full, its runs may be late from that. It is a time, so that a pause uses it up. */
    private static final Duration AFTERMATH = Duration.ofMillis(1500);

    /** Nodes that have served for less are equally cold. They lag in turn, and moving tables would keep them cold. */
    private static final int COLD_SECONDS = 15;

    private final Canary canary;
    private final Portion portion = new Portion();
    private double earned = FULL_WEIGHT;
    /** It outlasts the other nodes' answers, so that a node that is cut off comes back without tables. */
    private long limitNanos = Long.MAX_VALUE;

    private double strikes;
    private long servedTicks;
    private long ticksSinceCut = Long.MAX_VALUE / 2;
    private long fullAt;
    private boolean isBusy;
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
        judgeCores(nanos, cpu);
        List<Load> measured = others.stream()
                .filter(other -> other.seconds() > 0 && other.delayNanos() > 0)
                .toList();
        if (!others.isEmpty()) {
            limitNanos = measured.isEmpty()
                    ? Long.MAX_VALUE
                    : (long) (LATE_FACTOR * medianDelay(measured)) + LATE_MARGIN.toNanos();
        }
        List<Boolean> verdicts = canary.judge(limitNanos);
        if (!others.isEmpty() && others.stream().allMatch(other -> other.seconds() <= COLD_SECONDS)) {
            earned = FULL_WEIGHT;
            strikes = 0;
        } else if (servedTicks == 0) {
            earned = others.isEmpty() ? earned : FIRST_WEIGHT;
        } else {
            boolean excused = isBusy || isNeeded(others);
            List<Load> gauged =
                    measured.stream().filter(other -> other.fullness() > 0).toList();
            Load own = load(cpu);
            verdicts.forEach(late -> {
                if (late) {
                    strike(excused);
                } else {
                    forgive(serves && !own.isShort(), Portion.spare(own.fullness(), gauged));
                }
            });
            portion.tick(own, gauged);
        }
        // A node may catch up before its first ping is answered, and cannot yet tell whether it has started late.
        servedTicks += serves && (servedTicks > 0 || !others.isEmpty()) ? 1 : 0;
        return load(cpu);
    }

    /** The weight that this node would have if its cores sufficed. */
    int earned() {
        return (int) earned;
    }

    /** A node is busy if it may be late for how much work it does: with a heavy table, after another's death, or on a weak machine. */
    private void judgeCores(long nanos, Meter.Reading cpu) {
        // A run waits for a core about five times, and only the first wait can be told from the others.
        boolean waitsForCores = 5 * canary.waitForCoreNanos() >= canary.delayNanos();
        boolean isFull = (waitsForCores || cpu.load() >= Portion.FULL) && cpu.used() >= STARVED * cpu.available();
        fullAt = isFull ? nanos : fullAt;
        isBusy = isFull || (isBusy && nanos - fullAt <= AFTERMATH.toNanos());
    }

    /** A busy node whose work waits has nothing to spare, whatever its cores show. */
    private double fullness(Meter.Reading cpu) {
        boolean waits = canary.waitForCoreNanos() >= LATE_MARGIN.toNanos() || strikes >= FREE_STRIKES;
        return waits && isBusy ? 1 : Math.min(Load.ALMOST_SHORT, Math.max(cpu.load(), cpu.used() / cpu.available()));
    }

    /**
     * Whether half of the nodes have given up most of their tables already. Those are idle and so set the median, by which
     * each of the rest would be late in turn, until one node had every table.
     */
    private static boolean isNeeded(Collection<Load> others) {
        return 2 * others.stream().filter(other -> other.weight() < BUSY_WEIGHT).count() > others.size();
    }

    private void strike(boolean excused) {
        strikes = Math.min(strikes + 1, excused ? FREE_STRIKES : MOST_STRIKES);
        if (strikes > FREE_STRIKES) {
            cut();
        }
    }

    private void cut() {
        double left = earned * (1 - CUT_PER_STRIKE * (strikes - FREE_STRIKES));
        earned = left < LEAST_KEPT ? 0 : left;
        if (grewSinceCut) {
            rest = ticksSinceCut > 3 * LONGEST_REST ? SHORTEST_REST : Math.min(2 * rest, LONGEST_REST);
        }
        grewSinceCut = false;
        ticksSinceCut = 0;
        restLeft = rest;
    }

    private void forgive(boolean mayGrow, double spare) {
        strikes = Math.max(0, strikes - FORGIVEN);
        if (strikes > 1 || !mayGrow) {
            return;
        }
        if (restLeft > 0) {
            restLeft--;
        } else {
            // A cold node cannot know what it can carry until it has tried, and a warm one is no worse than it was.
            double most = spare > 0 && seconds() > COLD_SECONDS ? FULL_WEIGHT : earned * GROWTH;
            double step = Math.min(most, STEP * Math.max(1, spare / Portion.LEVEL));
            earned = Math.clamp(earned + step, FIRST_WEIGHT, FULL_WEIGHT);
            grewSinceCut = true;
        }
    }

    private int seconds() {
        return (int) Math.ceilDiv(servedTicks * Canary.TICK.toMillis(), 1000);
    }

    private Load load(Meter.Reading cpu) {
        int weight = (int) Math.ceil(earned() * portion.get());
        return new Load(weight, seconds(), canary.delayNanos(), (int) (1000 * cpu.worked()), fullness(cpu));
    }

    /** Of an even number it is the lower, so that the slower of two nodes is held to the faster. */
    private long medianDelay(List<Load> others) {
        long[] all = LongStream.concat(
                        LongStream.of(canary.delayNanos()), others.stream().mapToLong(Load::delayNanos))
                .sorted()
                .toArray();
        return all[(all.length - 1) / 2];
    }
}
