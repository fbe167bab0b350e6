package io.waybill.harness.bench.report;

import static io.waybill.harness.bench.workload.Workload.spell;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.waybill.harness.bench.check.PromiseCheck;
import io.waybill.harness.bench.log.Event;
import io.waybill.harness.bench.log.Event.Result;
import io.waybill.harness.bench.log.Findings;
import io.waybill.harness.bench.log.Reading;
import io.waybill.harness.bench.log.Reading.Use;
import io.waybill.harness.bench.log.RunFolder;
import io.waybill.harness.bench.log.RunFolder.Summary;
import io.waybill.harness.bench.report.Report.FaultRow;
import io.waybill.harness.bench.report.Report.Generator;
import io.waybill.harness.bench.report.Report.GroupRow;
import io.waybill.harness.bench.report.Tally.Figures;
import io.waybill.harness.bench.workload.Group;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Retry;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.harness.bench.workload.Workload.Fault;
import io.waybill.protocol.Ownership;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Adds up the shards' logs. */
public final class Reporter {

    private final Run run;
    private final Workload workload;
    private final Layout layout;
    private final List<Outage> outages;
    private final Timing timing;
    private final Tally overall;
    private final Tally realStock;
    private final List<Tally> groups;
    private final List<Tally> sets;
    private final Map<String, Tally> operations = new TreeMap<>();
    private final Timeline timeline;
    private final Map<Outage, Recovery> recoveries = new HashMap<>();
    private final Gaps gaps = new Gaps();
    private final Map<String, Gaps> gapsByOwner = new HashMap<>();
    private final Map<Integer, Gaps> gapsByTable = new TreeMap<>();
    private final Map<String, Tally> unaided = new TreeMap<>();
    private final List<Group> driven;
    private final Latencies startLag = new Latencies();
    private long gaveUpInWarmup;
    private long retryingGaveUp;

    private Reporter(Run run, List<Outage> outages) {
        this.run = run;
        this.workload = run.workload();
        this.layout = run.layout();
        this.outages = outages;
        this.driven = run.driven().groups();
        this.timing = new Timing(workload, outages);
        this.overall = new Tally(timing);
        this.realStock = new Tally(timing);
        this.groups = workload.groups().stream().map(_ -> new Tally(timing)).toList();
        this.timeline = new Timeline(workload.durationSeconds());
        this.sets = workload.sets().stream().map(_ -> new Tally(timing)).toList();
        double until = workload.durationSeconds();
        for (Outage outage : outages.reversed()) {
            recoveries.put(outage, new Recovery(outage.beganSeconds(), until));
            until = outage.beganSeconds();
        }
    }

    public static Report report(RunFolder folder, ClusterRecord cluster, PromiseCheck.Result check) {
        Reporter reporter = new Reporter(folder.run(), cluster.outages());
        folder.forEachEvent((event, _) -> reporter.add(event));
        return reporter.report(folder.summaries(), folder.machines(), cluster, check);
    }

    private void add(Event event) {
        Group group = driven.get(event.group());
        if (group.client().isUnaided()) {
            unaided.computeIfAbsent(spell(group.client()), _ -> new Tally(timing))
                    .add(event);
        } else if (event.realStock()) {
            realStock.add(event);
        } else {
            groups.get(event.group()).add(event);
        }
        if (!run.counts(event.group())) {
            return;
        }
        overall.add(event);
        retryingGaveUp += event.result() == Result.GAVE_UP && group.habits().retry() != Retry.NONE ? 1 : 0;
        timeline.add(event);
        recoveries.values().forEach(recovery -> recovery.add(event));
        sets.get(layout.setOf(event.effects().getFirst().table())).add(event);
        operations
                .computeIfAbsent(spell(event.operation()), _ -> new Tally(timing))
                .add(event);
        if (timing.isSteady(event.dueMicros())) {
            startLag.add(event.startedMicros() - event.dueMicros());
        }
        if (event.operation().isCommit()) {
            addCommit(event);
        }
    }

    private void addCommit(Event event) {
        gaveUpInWarmup += event.result() == Result.GAVE_UP && !timing.isTimed(event.dueMicros()) ? 1 : 0;
        gaps.add(event);
        if (!event.restarted()) {
            event.effects()
                    .forEach(effect -> gapsByTable
                            .computeIfAbsent(effect.table(), _ -> new Gaps())
                            .add(event));
        }
        if (!outages.isEmpty() && !outages.getFirst().nodes().isEmpty()) {
            String owner = Ownership.ownerOf(
                    layout.name(event.effects().getFirst().table()),
                    outages.getFirst().nodes());
            gapsByOwner.computeIfAbsent(owner, _ -> new Gaps()).add(event);
        }
    }

    private Report report(
            List<Summary> shards,
            Map<String, List<Reading>> readings,
            ClusterRecord cluster,
            PromiseCheck.Result check) {
        Findings breaches = check.breaches();
        Findings errors = new Findings();
        shards.forEach(shard -> shard.breaches().forEach(breaches::add));
        shards.forEach(shard -> shard.errors().forEach(errors::add));
        List<FaultRow> faults = outages.stream().map(this::row).toList();
        Generator generator = new Generator(
                shards.size(),
                shards.stream().mapToDouble(Summary::cores).sum(),
                startLag.percentile(99),
                shards.stream().mapToLong(shard -> shard.inFlight().limit()).sum(),
                shards.stream().mapToLong(shard -> shard.inFlight().held()).sum());
        List<MachineRow> machines = readings.entrySet().stream()
                .map(machine -> MachineRow.of(machine.getKey(), machine.getValue()))
                .toList();
        List<Limit> limits = Streams.concat(
                        Limit.of(generator),
                        Limit.of(run, cluster),
                        machines.stream().flatMap(Limit::of))
                .toList();
        Map<String, Use> services = new TreeMap<>();
        readings.values().stream()
                .flatMap(List::stream)
                .forEach(reading -> reading.services().forEach((name, use) -> services.merge(name, use, Use::plus)));
        Map<String, Long> waits = tableWaits(workload.warmupSeconds(), workload.durationSeconds());
        Map<String, Figures> bySet = new LinkedHashMap<>();
        IntStream.range(0, sets.size())
                .forEach(set ->
                        bySet.put(workload.sets().get(set).name(), sets.get(set).figures()));
        return new Report(
                run.name(),
                breaches.count(),
                retryingGaveUp,
                limits.stream().anyMatch(Limit::voids),
                cluster.elections(),
                longest(waits),
                faults.stream()
                        .mapToLong(FaultRow::longestGapMs)
                        .max()
                        .orElseGet(() -> gaps.longestMillis(workload.warmupSeconds(), workload.durationSeconds())),
                overall.figures(),
                gaveUpInWarmup,
                IntStream.range(0, groups.size()).mapToObj(this::row).toList(),
                bySet,
                Maps.transformValues(operations, Tally::figures),
                realStock.figures(),
                Maps.transformValues(unaided, Tally::figures),
                faults,
                breaches.list(),
                errors.list(),
                check.refusals().list(),
                shards.stream().mapToLong(Summary::loadsFollowed).sum(),
                generator,
                Maps.transformValues(services, use -> use.cpuSeconds() / timing.timedSeconds()),
                NodeCost.of(
                        services,
                        cluster,
                        timing.timedSeconds(),
                        overall.figures().commitsPerS()),
                machines,
                limits,
                Stream.concat(run.notes().stream(), shards.stream().flatMap(shard -> shard.notes().stream()))
                        .distinct()
                        .toList(),
                workload.warmupSeconds(),
                timeline.points(),
                waits);
    }

    private GroupRow row(int index) {
        Group group = workload.groups().get(index);
        Group.Client client = run.runsStock(group) ? Group.Client.STOCK : Group.Client.NATIVE;
        IntSummaryStatistics byWorker = IntStream.range(0, group.count())
                .map(groups.get(index)::commitsOf)
                .summaryStatistics();
        return new GroupRow(
                spell(group.engine()),
                spell(client),
                group.tables(),
                spell(group.habits().retry()),
                byWorker.getMin(),
                byWorker.getMax(),
                groups.get(index).figures());
    }

    /** One log orders every table, so all are affected, and those that the victim owns the most. Its return counts too. */
    private FaultRow row(Outage outage) {
        Fault fault = outage.fault();
        double from = outage.beganSeconds();
        double to = Timing.endOf(outage);
        long gap = outage.victims().stream()
                .map(victim -> gapsByOwner.getOrDefault(victim, gaps).longestMillis(from, to))
                .reduce(gaps.longestMillis(from, to), Math::max);
        return new FaultRow(
                from,
                fault.forSeconds(),
                spell(fault.action()),
                spell(fault.target()),
                String.join(",", outage.victims()),
                gap,
                longest(tableWaits(from, to)),
                requireNonNull(recoveries.get(outage)).windows());
    }

    private Map<String, Long> tableWaits(double fromSeconds, double toSeconds) {
        Map<String, Long> waits = new LinkedHashMap<>();
        gapsByTable.forEach(
                (table, its) -> waits.put(layout.name(table).name(), its.longestMillis(fromSeconds, toSeconds)));
        return waits;
    }

    private static long longest(Map<String, Long> waits) {
        return waits.values().stream().reduce(0L, Math::max);
    }
}
