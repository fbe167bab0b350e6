package io.waybill.harness.bench.workload;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Workers that behave alike. docs/reference/workloads.md describes each field. */
public record Group(
        Engine engine,
        int count,
        Client client,
        List<String> tables,
        double zipf,
        double shiftSeconds,
        List<Phase> rate,
        SortedMap<Operation, Double> mix,
        Habits habits,
        Output output) {

    public enum Engine {
        BATCH,
        STREAMING,
        SQL,
        ML,
        NOTEBOOK
    }

    public enum Client {
        STOCK,
        NATIVE,
        /** Iceberg 1.12 with its default retries, behind the proxy that we ship. Only samples have this or the next. */
        ICEBERG_DEFAULTS,
        /** The same without keys, which is how Iceberg 1.10 commits. */
        ICEBERG_KEYLESS;

        public boolean isUnaided() {
            return this == ICEBERG_DEFAULTS || this == ICEBERG_KEYLESS;
        }
    }

    public record Phase(double fromSeconds, double perSecond) {}

    /** The data files that a commit adds to each of its tables, and whether its manifest entries have column statistics. */
    public record Output(int files, boolean statistics) {
        public static final Output PLAIN = new Output(1, false);
        public static final int MOST_FILES = 1000;

        /** How many data files an operation adds. */
        public int filesOf(Operation operation) {
            return switch (operation) {
                case APPEND, OVERWRITE, MULTI_TABLE, UPSERT -> files;
                case COMPACTION -> 1;
                default -> 0;
            };
        }
    }

    /**
     * How a worker logs in and retries, and how often it loses a reply.
     *
     * @param principal empty for the one that set the run up
     */
    public record Habits(
            Retry retry,
            long timeoutMillis,
            double dropChance,
            double lateDuplicateSeconds,
            double restartChance,
            String principal) {
        /** For requests that are no part of the load, and should simply get through. */
        public static final Habits PATIENT = new Habits(Retry.EXPONENTIAL_JITTER, 120_000, 0, 0, 0, "");
    }

    public double peakRate() {
        return rate.stream().mapToDouble(Phase::perSecond).max().orElseThrow();
    }

    /** One more worker, who does a share of this group's rate with a client that nothing disturbs or helps. */
    Group sample(Client unaided, double share) {
        SortedMap<Operation, Double> operations = new TreeMap<>(mix);
        operations.keySet().removeIf(operation -> operation == Operation.OLD_RETRY || operation.isOnNamespace());
        operations.putIfAbsent(Operation.LOAD, Double.MIN_NORMAL);
        return new Group(
                engine,
                1,
                unaided,
                tables,
                zipf,
                shiftSeconds,
                scaled(share).rate(),
                operations,
                new Habits(Retry.NONE, habits.timeoutMillis(), 0, 0, 0, habits.principal()),
                output);
    }

    Group scaled(double factor) {
        List<Phase> phases = rate.stream()
                .map(phase -> new Phase(phase.fromSeconds(), phase.perSecond() * factor))
                .toList();
        return new Group(
                engine,
                Workload.scaled(count, factor),
                client,
                tables,
                zipf,
                shiftSeconds,
                phases,
                mix,
                habits,
                output);
    }
}
