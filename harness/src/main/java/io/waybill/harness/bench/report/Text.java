package io.waybill.harness.bench.report;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.FormatMethod;
import io.waybill.harness.bench.log.Findings.Finding;
import io.waybill.harness.bench.report.Latencies.Spread;
import io.waybill.harness.bench.report.Tally.Figures;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A report as a table for the terminal. */
public final class Text {
    private static final String ROW = "%-32s %8s %8s %7s %7s %7s %7s %7s %7s %5s %7s %7s %7s %7s %7s";

    private final List<String> lines = new ArrayList<>();

    private Text() {}

    public static String of(Report report) {
        Text text = new Text();
        text.table(report);
        text.waits(report);
        text.costs(report);
        text.summary(report);
        return text.lines.stream()
                .map(line -> CharMatcher.javaIsoControl().replaceFrom(line, ' ').stripTrailing())
                .collect(Collectors.joining("\n", "", "\n"));
    }

    private void table(Report report) {
        line(
                ROW, "", "commits", "offered", "commit", "", "", "steady", "gave", "", "", "reply", "loads", "load", "",
                "");
        line(
                ROW,
                "times in ms",
                "/s",
                "/s",
                "p50",
                "p99",
                "max",
                "append",
                "up",
                "invalid",
                "tries",
                "bytes",
                "/s",
                "p50",
                "p99",
                "max");
        row("all", report.overall());
        line("");
        report.groups().forEach(group -> row(group.label(), group.figures()));
        row("real stock clients", report.realStockClients());
        report.unaidedClients().forEach((client, figures) -> row("unaided " + client, figures));
        line("");
        report.tableSets().forEach((name, figures) -> row("tables " + name, figures));
        line("");
        report.operations().forEach(this::row);
        line("");
    }

    private void row(String label, Figures figures) {
        Spread commits = Stream.of(figures.commits(), figures.oldRetries(), figures.namespaceOperations())
                .filter(spread -> spread.count() > 0)
                .findFirst()
                .orElse(figures.commits());
        Spread loads = figures.loads();
        line(
                ROW,
                Ascii.truncate(label, 32, "~"),
                number(figures.commitsPerS()),
                number(figures.offeredCommitsPerS()),
                number(commits.p50Ms()),
                number(commits.p99Ms()),
                number(commits.maxMs()),
                number(figures.steadyAppendP99Ms()),
                figures.gaveUp(),
                figures.refusedAsInvalid(),
                figures.attemptsPerCommit() == null
                        ? "-"
                        : String.format(Locale.ROOT, "%.2f", figures.attemptsPerCommit()),
                number(figures.replyBytesPerCommit()),
                number(figures.loadsPerS()),
                number(loads.p50Ms()),
                number(loads.p99Ms()),
                number(loads.maxMs()));
    }

    private void fault(Report.FaultRow fault) {
        line(
                "At %.1f s, %s of the %s (%s): longest gap %d ms, and %d ms on one table.",
                fault.atS(),
                fault.action(),
                fault.target(),
                fault.node(),
                fault.longestGapMs(),
                fault.longestTableWaitMs());
        windows("due from s", fault, window -> Integer.toString(window.fromS()));
        windows("commit p99", fault, window -> number(window.commitP99Ms()));
        windows("append p99", fault, window -> number(window.appendP99Ms()));
        windows("load p99", fault, window -> number(window.loadP99Ms()));
    }

    private void windows(String label, Report.FaultRow fault, Function<Recovery.Window, String> figure) {
        line(
                "  %-10s%s",
                label,
                fault.windows().stream().map(figure).map("%6s"::formatted).collect(Collectors.joining()));
    }

    private void waits(Report report) {
        report.faults().forEach(this::fault);
        if (report.faults().isEmpty()) {
            line("Longest gap between acknowledgments: %d ms.", report.longestGapMs());
        } else {
            line(
                    "Append p99: %s ms outside faults, %s ms through them.",
                    number(report.overall().appendP99OutsideFaultsMs()),
                    number(report.overall().appendP99ThroughFaultsMs()));
        }
        line(
                "Tables' longest waits: %s.",
                report.tableWaitsMs().entrySet().stream()
                        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                        .limit(3)
                        .map(wait -> wait.getKey() + " " + wait.getValue() + " ms")
                        .collect(Collectors.joining(", ")));
        if (report.elections() != null) {
            line("Elections: %d.", report.elections());
        }
        if (report.gaveUpInWarmup() > 0) {
            line("%d more commits gave up during warm-up.", report.gaveUpInWarmup());
        }
    }

    private void costs(Report report) {
        Report.Generator generator = report.generator();
        line(
                "The generator used %.1f cores in %d processes, allowed %,d operations in flight, and started them within %s ms at p99.",
                generator.cpuCores(),
                generator.processes(),
                generator.inFlightLimit(),
                number(generator.startLagP99Ms()));
        if (!report.clusterCpuCores().isEmpty()) {
            line(
                    "Cores used by the cluster: %s.",
                    Joiner.on(", ")
                            .withKeyValueSeparator(" ")
                            .join(Maps.transformValues(report.clusterCpuCores(), Text::number)));
        }
        NodeCost nodes = report.nodes();
        if (nodes != null) {
            line(
                    "The nodes used %.1f cores, and sent %.1f MB/s to clients, %.1f to storage and %.1f to each other.",
                    nodes.cpuCores(), nodes.toClientsMbPerS(), nodes.toStorageMbPerS(), nodes.toNodesMbPerS());
            line(
                    "For each commit, with the loads beside it, that is %.2f ms, %.1f KB and %.1f requests to storage.",
                    nodes.cpuMsPerCommit(), nodes.bytesPerCommit() / 1000, nodes.storageRequestsPerCommit());
            if (!nodes.countsPerCommit().isEmpty()) {
                line(
                        "By their own counts: %s.",
                        Joiner.on(", ")
                                .withKeyValueSeparator(" ")
                                .join(Maps.transformValues(nodes.countsPerCommit(), Text::number)));
            }
        }
        report.limits()
                .forEach(limit -> line(
                        "%s the %s: %s.",
                        limit.voids() ? "VOID, because of" : "Limited by", limit.what(), limit.evidence()));
    }

    private void summary(Report report) {
        report.notes().forEach(note -> line("Note: %s", note));
        report.refusals().forEach(cause -> line("Refused as invalid: %s, %d times.", cause.kind(), cause.count()));
        report.errors().forEach(error -> finding("Failed, and counted as given up", error));
        report.breaches().forEach(breach -> finding("BROKEN", breach));
        if (report.retryingGaveUp() > 0) {
            line("GAVE UP: %d operations of workers that retry.", report.retryingGaveUp());
        }
        line(
                "Broken promises: %d. Loads followed to their files: %d.",
                report.brokenPromises(), report.loadsFollowed());
    }

    private void finding(String heading, Finding finding) {
        line("%s: %s, %d times", heading, finding.kind(), finding.count());
        finding.examples().forEach(example -> line("    %s", example));
    }

    @FormatMethod
    private void line(String format, Object... values) {
        lines.add(String.format(Locale.ROOT, format, values));
    }

    private static String number(@Nullable Double value) {
        if (value == null || value == 0) {
            return "-";
        }
        return value.isInfinite() ? "never" : String.format(Locale.ROOT, value < 100 ? "%.1f" : "%.0f", value);
    }
}
