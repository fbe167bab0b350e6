package io.waybill.harness.bench;

import io.waybill.cli.Arguments;
import io.waybill.harness.bench.workload.Mode;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that change how a workload is driven. */
final class ModeOptions {
    @Option(names = "--strict", description = "Turns rebase off on the tables.")
    boolean strict;

    @Option(
            names = "--defaults",
            description =
                    "Gives no consent to rebase but the hot tables' profile, and has stock workers send their engines' summaries.")
    boolean defaults;

    @Option(
            names = "--closed-loop",
            converter = Arguments.Positive.class,
            paramLabel = "N",
            description = "Measures capacity: keeps at most N operations under way, and times each from its start.")
    int closedLoop;

    @Option(names = "--one-each", description = "A worker skips what falls due while it has an operation under way.")
    boolean oneEach;

    @Option(names = "--real-stock", description = "Makes every stock worker Iceberg's own client.")
    boolean realStock;

    @Option(
            names = "--rewrite-ms",
            converter = Arguments.NotNegative.class,
            paramLabel = "MS",
            description = "Makes each attempt at a compaction take this long between its last load and its commit.")
    int rewriteMillis;

    @Option(
            names = "--table-property",
            paramLabel = "KEY=VALUE",
            description = "A property for every table, such as waybill.expire.enabled=true.")
    Map<String, String> tableProperties = new HashMap<>();

    Mode mode() {
        return new Mode(strict, defaults, closedLoop, oneEach, realStock, rewriteMillis, tableProperties);
    }
}
