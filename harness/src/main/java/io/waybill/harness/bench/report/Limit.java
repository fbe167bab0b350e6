package io.waybill.harness.bench.report;

import com.google.common.collect.Streams;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import io.waybill.harness.bench.workload.Run;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Something besides the catalog that held a run back. docs/reference/workloads.md has these rules as a table.
 *
 * @param voids whether the run's figures are void for it. What a slow or wasteful catalog brings about voids nothing
 */
record Limit(String what, String evidence, boolean voids) {
    private static final double LATE_START_MILLIS = 20;
    private static final double SLOW_TRIP_MILLIS = 50;
    private static final double SLOW_WRITE_MILLIS = 100;
    private static final double STOLEN_SHARE = 0.1;
    private static final double FULL_SHARE = 0.25;

    static Stream<Limit> of(Report.Generator generator) {
        Double lag = generator.startLagP99Ms();
        return Stream.concat(
                when(
                        generator.heldBack() > 0,
                        "generator",
                        false,
                        "%,d operations waited for its limit of %,d in flight",
                        generator.heldBack(),
                        generator.inFlightLimit()),
                when(
                        lag != null && lag > LATE_START_MILLIS,
                        "generator",
                        false,
                        "1%% of operations started %.0f ms late or more, which is part of their times",
                        lag));
    }

    static Stream<Limit> of(MachineRow machine) {
        String name = machine.name();
        return Streams.concat(
                when(
                        machine.stolen() > STOLEN_SHARE,
                        "host",
                        machine.hasNode(),
                        "the host took %.0f%% of the cores of %s",
                        100 * machine.stolen(),
                        name),
                when(
                        machine.fullShare() > FULL_SHARE,
                        "machine",
                        !machine.hasNode(),
                        "%s was out of CPU in %.0f%% of the seconds",
                        name,
                        100 * machine.fullShare()),
                when(
                        machine.roundTripMs() > SLOW_TRIP_MILLIS || machine.droppedPackets() > 0,
                        "link",
                        false,
                        "%s sent %.0f MB/s, dropped %,d packets, and had a round trip of %.0f ms or more in half of the seconds",
                        name,
                        machine.sentMbPerS(),
                        machine.droppedPackets(),
                        machine.roundTripMs()));
    }

    static Stream<Limit> of(Run run, ClusterRecord cluster) {
        long refused = cluster.storageCounts().getOrDefault(ClusterRecord.REFUSED, 0L);
        int unseen = run.operated()
                ? run.workload().faults().size() - cluster.outages().size()
                : 0;
        return Streams.concat(
                when(
                        cluster.blobWriteP99Millis()
                                > 2 * run.workload().blobLatency().p99Millis() + SLOW_WRITE_MILLIS,
                        "blob service",
                        false,
                        "a small write took %.0f ms at p99",
                        cluster.blobWriteP99Millis()),
                when(refused > 0, "blob service", false, "it refused %,d connections", refused),
                when(unseen > 0, "operator", true, "%d of the faults were not seen at their times", unseen));
    }

    @FormatMethod
    private static Stream<Limit> when(
            boolean found, String what, boolean voids, @FormatString String evidence, @Nullable Object... values) {
        return found ? Stream.of(new Limit(what, String.format(Locale.ROOT, evidence, values), voids)) : Stream.empty();
    }
}
