package io.waybill.harness.bench;

import com.google.common.util.concurrent.Futures;
import com.sun.management.OperatingSystemMXBean;
import io.waybill.cli.Failure;
import io.waybill.harness.bench.log.EventLog;
import io.waybill.harness.bench.log.Findings;
import io.waybill.harness.bench.log.Progress;
import io.waybill.harness.bench.log.RunFolder;
import io.waybill.harness.bench.log.RunFolder.Summary;
import io.waybill.harness.bench.worker.Crew;
import io.waybill.harness.bench.worker.Pace;
import io.waybill.harness.bench.worker.RunClock;
import io.waybill.harness.bench.worker.Shard;
import io.waybill.harness.bench.workload.Part;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Workload;
import io.waybill.server.http.CarrierWatchdog;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** One worker process. A run on one machine starts these itself. */
@Command(name = "work", description = "Runs one shard of a prepared run, and leaves its log in the folder.")
final class WorkCommand implements Callable<Integer> {
    private static final Duration POST_EVERY = Duration.ofMillis(100);

    @Parameters(
            paramLabel = "PLACE",
            description = "The address that the run was given in --meet, or a copy of the folder that --prepare wrote.")
    String place = "";

    @Mixin
    InFlightOption inFlight = new InFlightOption();

    private @Nullable Attendance attendance;

    @Option(names = "--shard", required = true, paramLabel = "N", description = "This process's number, from 1.")
    int number;

    @Option(names = "--of", required = true, paramLabel = "COUNT", description = "How many processes there are.")
    int shards;

    @Option(
            names = "--start-at",
            paramLabel = "TIME",
            description =
                    "When all begin, such as 2030-01-31T12:00:00Z. Default: the time that appears in the folder's start.json.")
    @Nullable
    Instant startAt;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (number < 1 || number > shards) {
            throw new Failure.Usage("--shard must be from 1 to " + shards + ".");
        }

        // Iceberg logs a stack trace for each conflict, which under load would cost the generator its cores.
        System.setProperty("org.slf4j.simpleLogger.log.org.apache.iceberg.util.Tasks", "error");
        if (!place.contains("://")) {
            work(new RunFolder(Path.of(place)));
            return 0;
        }
        try (Attendance meeting = new Attendance(URI.create(place))) {
            attendance = meeting;
            try {
                takePart(meeting);
            } catch (IOException | RuntimeException e) {
                meeting.hand(file("failed"), "Shard " + number + " failed: " + e);
                throw e;
            }
        }
        return 0;
    }

    private void takePart(Attendance meeting) throws IOException, InterruptedException {
        Part part = new Part(number, shards);
        Keeper keeper = new Keeper(meeting.folder(), part);
        keeper.setUp(headway -> meeting.hand(file("set-up"), headway));
        meeting.await(Meeting.REHEARSE);
        work(meeting.folder());
        meeting.hand(file("events"));
        meeting.hand(file("json"));
        meeting.await(Meeting.CHECK);
        for (int shard = 1; shards > 1 && shard <= shards; shard++) {
            meeting.await(RunFolder.logName(shard, part));
        }
        meeting.hand(file("found"), keeper.check(Meeting.SKEW, headway -> meeting.hand(file("checked"), headway)));
    }

    private String file(String kind) {
        return "shard-" + number + "." + kind;
    }

    private void work(RunFolder folder) throws IOException, InterruptedException {
        Run run = folder.run();
        Findings breaches = new Findings();
        Summary summary;
        try (var _ = new CarrierWatchdog();
                Crew crew = new Crew(run, number, shards);
                EventLog log = folder.newLog(number);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            rehearse(run.rehearsal(), breaches);
            RunClock clock = awaitStart(folder);
            int closedLoop = run.mode().closedLoop();
            Shard shard = new Shard(
                    run,
                    crew,
                    clock,
                    closedLoop > 0 ? new Pace(Math.ceilDiv(closedLoop, shards), true) : Pace.open(inFlight.limit),
                    log::add,
                    breaches);
            var cores = CompletableFuture.supplyAsync(() -> cores(run.workload(), clock), threads);
            var metered = threads.submit(() -> meterMachine(clock));
            Thread running = Thread.ofPlatform().daemon().start(shard);
            while (!running.join(POST_EVERY)) {
                post(folder, shard.progress());
            }
            Futures.getUnchecked(metered);
            summary = new Summary(
                    run.namespace(),
                    shards,
                    (startAt != null ? startAt : folder.start().orElseThrow()).toEpochMilli(),
                    cores.join(),
                    shard.inFlight(),
                    shard.loadsFollowed(),
                    breaches.list(),
                    shard.errors().list(),
                    crew.notes());
        }
        folder.save(number, summary);
    }

    private void post(RunFolder folder, Progress progress) throws IOException, InterruptedException {
        folder.post(number, progress);
        if (attendance != null) {
            attendance.hand(file("progress"));
        }
    }

    /** On one machine, the process that leads the run does this. */
    private @Nullable Void meterMachine(RunClock clock) throws IOException, InterruptedException {
        if (attendance != null) {
            attendance.meter("load-" + number, clock, List.of());
        }
        return null;
    }

    private static double cores(Workload workload, RunClock clock) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        clock.sleepUntil(Workload.micros(workload.warmupSeconds()));
        long before = system.getProcessCpuTime();
        clock.sleepUntil(Workload.micros(workload.durationSeconds()));
        return (system.getProcessCpuTime() - before) / 1e9 / (workload.durationSeconds() - workload.warmupSeconds());
    }

    private void rehearse(@Nullable Run rehearsal, Findings breaches) {
        if (rehearsal != null) {
            try (Crew crew = new Crew(rehearsal, number, shards)) {
                // A few operations at a time leave cores to the compilers.
                Pace gentle = new Pace(Runtime.getRuntime().availableProcessors(), true);
                new Shard(rehearsal, crew, new RunClock(System.nanoTime()), gentle, _ -> {}, breaches).run();
            }
        }
    }

    private RunClock awaitStart(RunFolder folder) throws IOException, InterruptedException {
        post(folder, Progress.NONE);
        if (attendance != null) {
            return attendance.awaitStart();
        }
        if (startAt != null && startAt.isBefore(Instant.now())) {
            throw new Failure("The start time passed before this shard was ready. Choose a later one.");
        }
        while (startAt == null && folder.start().isEmpty()) {
            Thread.sleep(POST_EVERY);
        }
        return RunClock.startingAt(startAt != null ? startAt : folder.start().orElseThrow());
    }
}
