package io.waybill.harness.bench;

import io.waybill.cli.Arguments;
import io.waybill.harness.bench.log.RunFolder;
import io.waybill.harness.bench.report.ClusterRecord;
import io.waybill.harness.bench.workload.Part;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The last step of a run whose files were copied by hand. */
@Command(name = "report", description = "Checks the promises and reports, once every shard's files are in the folder.")
final class ReportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FOLDER", description = "The run's folder, with the shard-* files of all machines.")
    Path path = Path.of("");

    @Option(
            names = "--clock-skew-ms",
            converter = Arguments.NotNegative.class,
            paramLabel = "MS",
            description = "How far the machines' clocks may differ. Default: ${DEFAULT-VALUE}.")
    int skewMillis = 50;

    @Mixin
    Verdict verdict = new Verdict();

    @Override
    public Integer call() throws IOException, InterruptedException {
        verdict.requireWritable();
        RunFolder folder = new RunFolder(path);
        Keeper keeper = new Keeper(folder, Part.WHOLE);
        return verdict.deliver(
                folder,
                ClusterRecord.NONE,
                () -> List.of(keeper.check(Duration.ofMillis(skewMillis), new Tracker("checked"))));
    }
}
