package io.waybill.harness.bench.workload;

import io.waybill.harness.bench.workload.Group.Habits;
import io.waybill.harness.bench.workload.Group.Phase;
import io.waybill.harness.bench.workload.Workload.BlobLatency;
import io.waybill.harness.bench.workload.Workload.Range;
import io.waybill.harness.bench.workload.Workload.TableSet;
import java.util.List;

/**
 * A workload's operations on a few tables of their own, before the run. A catalog and its engines meet their peak with
 * their code compiled; five cold JVMs that meet it at once starve their compilers and never catch up.
 */
public final class Rehearsal {

    private static final double FULL_RATE = 8_000;

    private Rehearsal() {}

    /** The heavier the load, the more it needs. */
    public static double defaultSeconds(Workload workload) {
        return Math.round(10 + 30 * Math.min(1, workload.peakRate() / FULL_RATE));
    }

    public static Workload of(Workload workload, double seconds) {
        TableSet tables = new TableSet(
                "rehearsal",
                500,
                new Range(30, 30),
                new Range(20, 20),
                workload.sets().stream().mapToInt(TableSet::format).max().orElseThrow(),
                workload.sets().stream().anyMatch(TableSet::nested),
                1);
        double rate = Math.max(1_500, workload.peakRate()) / workload.groups().size();
        List<Group> groups = workload.groups().stream()
                .map(group -> new Group(
                        group.engine(),
                        16,
                        group.client(),
                        List.of(tables.name()),
                        0.5,
                        1,
                        List.of(new Phase(0, rate / group.output().files())),
                        group.mix(),
                        new Habits(
                                Retry.IMMEDIATE,
                                10_000,
                                0.01,
                                0.1,
                                0,
                                group.habits().principal()),
                        group.output()))
                .toList();
        return new Workload(workload.seed(), seconds, 0, BlobLatency.NONE, 0, List.of(tables), groups, List.of());
    }
}
