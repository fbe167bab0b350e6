package io.waybill.harness.bench;

import io.waybill.cli.Failure;
import io.waybill.harness.bench.check.PromiseCheck;
import io.waybill.harness.bench.log.RunFolder;
import io.waybill.harness.bench.report.ClusterRecord;
import io.waybill.harness.bench.report.Html;
import io.waybill.harness.bench.report.Report;
import io.waybill.harness.bench.report.Reporter;
import io.waybill.harness.bench.report.Text;
import io.waybill.harness.bench.setup.Warehouse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How every run ends: the promise check, and the report in the forms asked for. */
final class Verdict {
    @Option(names = "--json", paramLabel = "OUT", description = "Writes the report as JSON.")
    @Nullable
    Path json;

    @Option(names = "--html", paramLabel = "OUT", description = "Writes a page with throughput and latency over time.")
    @Nullable
    Path html;

    /** Better to hear of a bad path now than after the run. */
    void requireWritable() {
        for (Path file : Arrays.asList(json, html)) {
            if (file != null
                    && (Files.isDirectory(file)
                            || !Files.isWritable(file.toAbsolutePath().getParent()))) {
                throw new Failure.Usage("Cannot write " + file + ": it must be a file in a folder that exists.");
            }
        }
    }

    interface Check {
        List<PromiseCheck.Found> run() throws IOException, InterruptedException;
    }

    /** Returns the exit status: 1 if a promise was broken, or else 3 if a worker that retries gave up. */
    int deliver(RunFolder folder, ClusterRecord cluster, Check check) throws IOException, InterruptedException {
        int shards = folder.summaries().size();
        Warehouse.endDelay(folder.run());
        Console.say("Checking every table against the logs of " + shards + " worker processes");
        Report report = Reporter.report(folder, cluster, PromiseCheck.conclude(folder, check.run()));
        Console.say("Checked");
        System.out.print("\n" + Text.of(report));
        if (json != null) {
            report.writeJson(json);
        }
        if (html != null) {
            Files.writeString(html, new Html(report).page());
        }
        return report.brokenPromises() > 0 ? 1 : report.retryingGaveUp() > 0 ? 3 : 0;
    }
}
