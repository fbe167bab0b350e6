package io.waybill.harness.bench.workload;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.AbstractIterator;
import io.waybill.harness.bench.workload.Group.Phase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One group's Poisson arrivals, in order. Every process draws the same ones, and keeps those of its own workers. */
public final class Schedule extends AbstractIterator<Arrival> {
    /** How many numbers a group has for its operations, in all runs on the same tables. */
    public static final long OPERATIONS_PER_GROUP = 1_000_000_000_000L;

    private static final int SHIFT_STRIDE = 997;

    /** Many groups draw from the same millions of tables. */
    private static final LoadingCache<Skew, double[]> RANK_WEIGHTS = Caffeine.newBuilder()
            .weakValues()
            .build(skew -> cumulative(
                    IntStream.rangeClosed(1, skew.tables()).mapToDouble(rank -> Math.pow(rank, -skew.zipf()))));

    private record Skew(int tables, double zipf) {}

    private final Group group;
    private final int index;
    private final double endSeconds;
    private final double realShare;
    private final int[] tables;
    private final double[] rankWeights;
    private final List<Operation> operations;
    private final double[] operationWeights;
    private final SplittableRandom random;
    private long nextId;
    private int phase;
    private double seconds;

    public Schedule(Workload workload, int index, int[] tables, double realShare, long firstOperation) {
        this.group = workload.groups().get(index);
        this.index = index;
        this.endSeconds = workload.durationSeconds();
        this.realShare = realShare;
        this.tables = tables;
        this.rankWeights = RANK_WEIGHTS.get(new Skew(tables.length, group.zipf()));
        this.operations = List.copyOf(group.mix().keySet());
        this.operationWeights = cumulative(group.mix().values().stream().mapToDouble(Double::doubleValue));
        this.random = new SplittableRandom(new SplittableRandom(workload.seed()).nextLong() + index).split();
        this.nextId = (index + 1) * OPERATIONS_PER_GROUP + firstOperation;
    }

    @Override
    protected @Nullable Arrival computeNext() {
        if (!advance()) {
            return endOfData();
        }
        Operation operation = operations.get(draw(operationWeights));
        int worker = random.nextInt(group.count());
        return new Arrival(
                nextId++,
                index,
                random.nextDouble() < realShare ? Arrival.REAL_STOCK : worker,
                operation,
                drawTables(operation == Operation.MULTI_TABLE ? random.nextInt(2, 5) : 1),
                Workload.micros(seconds),
                random.nextLong());
    }

    /** A Poisson process has no memory, so a draw that passes its phase's end starts afresh in the next. */
    private boolean advance() {
        List<Phase> phases = group.rate();
        for (; phase < phases.size(); phase++) {
            double phaseEnd = phase + 1 < phases.size() ? phases.get(phase + 1).fromSeconds() : endSeconds;
            seconds += random.nextExponential() / phases.get(phase).perSecond();
            if (seconds < Math.min(phaseEnd, endSeconds)) {
                return true;
            }
            seconds = phaseEnd;
        }
        return false;
    }

    private List<Integer> drawTables(int wanted) {
        long shifts = group.shiftSeconds() == 0 ? 0 : (long) (seconds / group.shiftSeconds()) % tables.length;
        List<Integer> drawn = new ArrayList<>(wanted);
        for (int tries = 0; drawn.size() < Math.min(wanted, tables.length); tries++) {
            // Under a steep skew, drawing until the rank differs could take for ever.
            long rank = tries < 100 ? draw(rankWeights) : tries - 100;
            int table = tables[(int) ((rank + SHIFT_STRIDE * shifts) % tables.length)];
            if (!drawn.contains(table)) {
                drawn.add(table);
            }
        }
        return drawn;
    }

    private int draw(double[] cumulative) {
        int found = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
        return found < 0 ? -found - 1 : found;
    }

    private static double[] cumulative(DoubleStream weights) {
        double[] sums = weights.toArray();
        for (int i = 1; i < sums.length; i++) {
            sums[i] += sums[i - 1];
        }
        return sums;
    }
}
