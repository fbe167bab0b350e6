package io.waybill.harness.bench;

import io.waybill.cli.Arguments;
import io.waybill.cli.Failure;
import io.waybill.harness.bench.log.Reading;
import io.waybill.harness.bench.log.RunFolder;
import io.waybill.harness.bench.meter.ClusterMeter;
import io.waybill.harness.bench.meter.MachineMeter;
import io.waybill.harness.bench.meter.OperatorFaults;
import io.waybill.harness.bench.meter.Service;
import io.waybill.harness.bench.report.ClusterRecord;
import io.waybill.harness.bench.report.Outage;
import io.waybill.harness.bench.setup.Warehouse;
import io.waybill.harness.bench.worker.RunClock;
import io.waybill.harness.bench.workload.Part;
import io.waybill.harness.bench.workload.Rehearsal;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.harness.bench.workload.WorkloadFile;
import io.waybill.server.http.CarrierWatchdog;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code waybill bench}. */
@Command(
        name = "bench",
        description = "Run a workload, check the promises and report.",
        subcommands = {WorkCommand.class, WatchCommand.class, ReportCommand.class})
public final class BenchCommand implements Callable<Integer> {
    @Parameters(paramLabel = "WORKLOAD", arity = "0..1", description = "A workload file, such as workloads/peak.json.")
    @Nullable
    Path file;

    @Option(
            names = "--scale",
            paramLabel = "F",
            description = "Multiplies tables, workers and rates, and below 1 the keys too.")
    double scale = 1;

    @Option(
            names = "--uri",
            paramLabel = "URI",
            split = ",",
            description = "A running catalog, Waybill or another. Default: a cluster of its own.")
    List<URI> uris = new ArrayList<>();

    @Mixin
    ModeOptions options = new ModeOptions();

    @Option(
            names = "--property",
            paramLabel = "KEY=VALUE",
            description = "An Iceberg client property, such as s3.endpoint.")
    Map<String, String> properties = new HashMap<>();

    @Option(
            names = "--processes",
            converter = Arguments.Positive.class,
            paramLabel = "N",
            description = "Worker processes. Default: two, and more at high rates.")
    int processes;

    @Option(names = "--worker-option", paramLabel = "OPTION", description = "An option for the worker processes' JVMs.")
    List<String> workerOptions = new ArrayList<>();

    @Mixin
    InFlightOption inFlight = new InFlightOption();

    @Option(
            names = "--meet",
            paramLabel = "ADDRESS",
            description = "Leads a run on several machines, whose processes come to http://this-host:port/password.")
    @Nullable
    URI meet;

    @Option(
            names = "--prepare",
            paramLabel = "FOLDER",
            description = "Only creates the tables, for shards whose files are copied by hand.")
    @Nullable
    Path prepareOnly;

    @Option(
            names = "--reuse",
            paramLabel = "NAMESPACE",
            description =
                    "Runs on the tables that an earlier run has left in this namespace, and creates any that are missing.")
    @Nullable
    String reuse;

    @Option(
            names = "--rehearse",
            paramLabel = "SECONDS",
            description = "How long to warm the JVMs up on other tables first. Default: 10 to 40, by the load.")
    @Nullable
    Double rehearse;

    @Mixin
    OwnCluster own = new OwnCluster();

    @Mixin
    Verdict verdict = new Verdict();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path source = validate();

        Workload workload = WorkloadFile.read(source, scale);
        String name =
                source.getFileName() + (scale == 1 ? "" : " at scale " + scale) + (options.strict ? ", strict" : "");
        Preparation preparation = new Preparation(
                name,
                workload,
                options.mode(),
                rehearse != null ? rehearse : Rehearsal.defaultSeconds(workload),
                uris.isEmpty(),
                meet != null,
                reuse,
                System.currentTimeMillis());
        if (prepareOnly != null) {
            RunFolder folder = new RunFolder(prepareOnly);
            folder.save(preparation.on(uris, properties));
            new Keeper(folder, Part.WHOLE).setUp(new Tracker("set up"));
            Warehouse.beginDelay(folder.run());
            Console.say("Copy " + prepareOnly + " to each machine, and run `waybill bench work` there.");
            return 0;
        }
        int count = processes > 0
                ? processes
                : options.closedLoop > 0 ? 2 : (int) Math.clamp(workload.peakRate() / 8000, 2, 16);
        try (var _ = new CarrierWatchdog();
                Scratch scratch = own.scratch()) {
            RunFolder folder = new RunFolder(scratch.path().resolve("run"));
            try (Participants all = meet != null
                    ? new Meeting(folder, count, meet)
                    : new Workers(folder, count, workerOptions, inFlight.limit)) {
                Run run =
                        uris.isEmpty() ? own.start(scratch, preparation, properties) : preparation.on(uris, properties);
                scratch.onClose(() -> Warehouse.endDelay(run));
                folder.save(run);
                all.setUp();
                Warehouse.beginDelay(run);
                return verdict.deliver(folder, drive(run, all), all::check);
            }
        }
    }

    private ClusterRecord drive(Run run, Participants all) throws IOException, InterruptedException {
        Console.say("Starting %,d workers in %d processes%s"
                .formatted(
                        run.workload().workerCount(), all.shards, run.rehearsal() == null ? "" : ", and rehearsing"));
        Instant start = all.start();
        RunClock clock = RunClock.startingAt(start);
        Console.say("Running for %.0f s from %s".formatted(run.workload().durationSeconds(), start));
        Supplier<List<Outage>> faults = uris.isEmpty() ? () -> own.inject(run, clock) : List::of;
        if (meet != null) {
            OperatorFaults operator = new OperatorFaults(run, clock);
            operator.schedule(start).forEach(Console::say);
            faults = operator::observe;
        }
        Supplier<List<Outage>> outages = faults;
        var cluster = inBackground(() -> ClusterMeter.measure(run, clock, outages));
        var machine = inBackground(() -> meet != null
                ? List.<Reading>of()
                : MachineMeter.measure(run, clock, uris.isEmpty() ? own.services() : Service.here(run), () -> 0));
        all.watch(clock);
        if (meet == null) {
            all.folder.save("localhost", machine.join());
        }
        return cluster.join();
    }

    private static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, Thread.ofPlatform().daemon()::start);
    }

    private Path validate() {
        if (file == null) {
            throw new Failure.Usage("Name a workload file, such as workloads/peak.json.");
        }
        if (!(scale > 0 && scale <= 1e6)) {
            throw new Failure.Usage("--scale must be a number above 0.");
        }
        if (rehearse != null && !(rehearse >= 0 && Double.isFinite(rehearse))) {
            throw new Failure.Usage("--rehearse must be a number, 0 or more.");
        }
        if (prepareOnly != null && uris.isEmpty()) {
            throw new Failure.Usage("--prepare needs --uri.");
        }
        if (reuse != null && (uris.isEmpty() || prepareOnly != null)) {
            throw new Failure.Usage("--reuse needs --uri, and no --prepare.");
        }
        if (meet != null && (uris.isEmpty() || processes == 0 || prepareOnly != null)) {
            throw new Failure.Usage("--meet needs --uri and --processes, and no --prepare.");
        }
        if (meet != null) {
            Attendance.requireAddress(meet);
        }
        verdict.requireWritable();
        return file;
    }
}
