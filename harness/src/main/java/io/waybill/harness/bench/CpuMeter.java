package io.waybill.harness.bench;

import static io.waybill.harness.bench.workload.Workload.micros;

import io.waybill.harness.bench.worker.RunClock;
import io.waybill.harness.bench.workload.Workload;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Measures the cores that processes use during the timed part of a run. */
final class CpuMeter {
    private static final long EVERY_MICROS = 1_000_000;

    private CpuMeter() {}

    /** Reads every second, because a process that is killed takes its count with it. */
    static Map<String, Double> measure(Map<String, LongSupplier> pids, Workload workload, RunClock clock) {
        long from = micros(workload.warmupSeconds());
        long to = micros(workload.durationSeconds());
        Map<Long, Duration> readings = new HashMap<>();
        Map<String, Double> cores = new TreeMap<>();
        for (long at = from; at < to + EVERY_MICROS; at += EVERY_MICROS) {
            clock.sleepUntil(Math.min(at, to));
            boolean first = at == from;
            pids.forEach((name, pid) -> ProcessHandle.of(pid.getAsLong()).ifPresent(process -> {
                Duration before = readings.getOrDefault(process.pid(), Duration.ZERO);
                Duration now = process.info().totalCpuDuration().orElse(before);
                readings.put(process.pid(), now);
                cores.merge(name, first ? 0 : now.minus(before).toNanos() / 1e3 / (to - from), Double::sum);
            }));
        }
        return cores;
    }
}
