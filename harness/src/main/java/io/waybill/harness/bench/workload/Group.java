package io.waybill.harness.bench.workload;

import java.util.List;
import java.util.SortedMap;

/** Workers that behave alike. docs/workloads.md describes each field. */
public record Group(
        Engine engine,
        int count,
        Client client,
        List<String> tables,
        double zipf,
        double shiftSeconds,
        List<Phase> rate,
        SortedMap<Operation, Double> mix,
        Habits habits) {

    public enum Engine {
        BATCH,
        STREAMING,
        SQL,
        ML,
        NOTEBOOK
    }

    public enum Client {
        STOCK,
        NATIVE
    }

    public record Phase(double fromSeconds, double perSecond) {}

    /** How a worker retries, and how often it loses a reply. */
    public record Habits(
            Retry retry, long timeoutMillis, double dropChance, double lateDuplicateSeconds, double restartChance) {
        /** For requests that are no part of the load, and should simply get through. */
        public static final Habits PATIENT = new Habits(Retry.EXPONENTIAL_JITTER, 120_000, 0, 0, 0);
    }

    public double peakRate() {
        return rate.stream().mapToDouble(Phase::perSecond).max().orElseThrow();
    }

    Group scaled(double factor) {
        List<Phase> phases = rate.stream()
                .map(phase -> new Phase(phase.fromSeconds(), phase.perSecond() * factor))
                .toList();
        return new Group(
                engine, Workload.scaled(count, factor), client, tables, zipf, shiftSeconds, phases, mix, habits);
    }
}
