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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A report as a table for the terminal. */
public final class Text {
    private static final String ROW = "%-32s %8s %8s %7s %7s %7s %7s %7s %7s %5s %7s %7s %7s %7s %7s";

    private final List<String> lines = new ArrayList<>();

    private Text() {}

    public static String of(Report report) {
        Text text = new Text();
        text.table(report);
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
        line("");
        report.tableSets().forEach((name, figures) -> row("tables " + name, figures));
        line("");
        report.operations().forEach(this::row);
        line("");
    }

    private void row(String label, Figures figures) {
        Spread commits = figures.oldRetries().count() > 0 && figures.commits().count() == 0
                ? figures.oldRetries()
                : figures.commits();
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

    private void summary(Report report) {
        report.faults()
                .forEach(fault -> line(
                        "At %.1f s, %s of the %s (%s): longest gap %d ms.",
                        fault.atS(), fault.action(), fault.target(), fault.node(), fault.longestGapMs()));
        if (report.faults().isEmpty()) {
            line("Longest gap between acknowledgments: %d ms.", report.longestGapMs());
        }
        if (report.gaveUpInWarmup() > 0) {
            line("%d more commits gave up during warm-up.", report.gaveUpInWarmup());
        }
        Report.Generator generator = report.generator();
        line(
                "The generator used %.1f cores in %d processes, and started operations within %s ms at p99.",
                generator.cpuCores(), generator.processes(), number(generator.startLagP99Ms()));
        if (!report.clusterCpuCores().isEmpty()) {
            line(
                    "Cores used by the cluster: %s.",
                    Joiner.on(", ")
                            .withKeyValueSeparator(" ")
                            .join(Maps.transformValues(report.clusterCpuCores(), Text::number)));
        }
        report.notes().forEach(note -> line("Note: %s", note));
        report.errors().forEach(error -> finding("Failed, and counted as given up", error));
        report.breaches().forEach(breach -> finding("BROKEN", breach));
        line("Broken promises: %d.", report.brokenPromises());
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
