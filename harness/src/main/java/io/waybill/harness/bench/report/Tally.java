package io.waybill.harness.bench.report;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.harness.bench.log.Event;
import io.waybill.harness.bench.log.Event.Result;
import io.waybill.harness.bench.report.Latencies.Spread;
import io.waybill.harness.bench.workload.Operation;
import org.jspecify.annotations.Nullable;

/** The figures of one slice of a run: a group, a table set, an operation or all of it. */
final class Tally {
    /** Rates count what ended in the timed part of the run. The rest is about what was due in it. */
    record Figures(
            double commitsPerS,
            double offeredCommitsPerS,
            double loadsPerS,
            long gaveUp,
            long refusedAsInvalid,
            long failedLoads,
            @Nullable Double steadyAppendP99Ms,
            @Nullable Double appendP99OutsideFaultsMs,
            @Nullable Double appendP99ThroughFaultsMs,
            @Nullable Double attemptsPerCommit,
            @Nullable Double replyBytesPerCommit,
            Spread commits,
            Spread commitsOutsideFaults,
            Spread commitsThroughFaults,
            Spread loads,
            Spread oldRetries,
            Spread namespaceOperations) {}

    private static final class Split {
        final Latencies outside = new Latencies();
        final Latencies through = new Latencies();

        void add(Event event, boolean inFault) {
            (inFault ? through : outside).add(event);
        }
    }

    private final Timing timing;
    private final Latencies commits = new Latencies();
    private final Latencies steadyAppends = new Latencies();
    private final Split splitCommits = new Split();
    private final Split splitAppends = new Split();
    private final Latencies loads = new Latencies();
    private final Latencies oldRetries = new Latencies();
    private final Latencies namespaceOperations = new Latencies();
    private final Multiset<Integer> acknowledgedByWorker = HashMultiset.create();
    private long loaded;
    private long offered;
    private long refused;
    private long attempts;
    private long replyBytes;

    Tally(Timing timing) {
        this.timing = timing;
    }

    void add(Event event) {
        Operation operation = event.operation();
        if (event.done() && timing.isTimed(event.endedMicros())) {
            acknowledgedByWorker.add(event.worker(), operation.isCommit() ? 1 : 0);
            loaded += operation == Operation.LOAD ? 1 : 0;
        }
        if (!timing.isTimed(event.dueMicros())) {
            return;
        }
        switch (operation) {
            case LOAD -> loads.add(event);
            case OLD_RETRY -> oldRetries.add(event);
            case LIST, CREATE, DROP -> namespaceOperations.add(event);
            default -> addCommit(event);
        }
    }

    private void addCommit(Event event) {
        commits.add(event);
        offered++;
        boolean inFault = timing.isInFault(event.dueMicros());
        splitCommits.add(event, inFault);
        if (event.operation() == Operation.APPEND) {
            splitAppends.add(event, inFault);
        }
        refused += event.result() == Result.REFUSED ? 1 : 0;
        attempts += event.attempts();
        replyBytes += event.replyBytes();
        if (event.operation() == Operation.APPEND && timing.isSteady(event.dueMicros())) {
            steadyAppends.add(event);
        }
    }

    int commitsOf(int worker) {
        return acknowledgedByWorker.count(worker);
    }

    Figures figures() {
        return new Figures(
                acknowledgedByWorker.size() / timing.timedSeconds(),
                offered / timing.timedSeconds(),
                loaded / timing.timedSeconds(),
                commits.gaveUp(),
                refused,
                loads.gaveUp(),
                steadyAppends.percentile(99),
                splitAppends.outside.percentile(99),
                splitAppends.through.percentile(99),
                offered == 0 ? null : (double) attempts / offered,
                offered == 0 ? null : (double) replyBytes / offered,
                commits.spread(),
                splitCommits.outside.spread(),
                splitCommits.through.spread(),
                loads.spread(),
                oldRetries.spread(),
                namespaceOperations.spread());
    }
}
