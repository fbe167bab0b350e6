package io.waybill.harness.bench;

import com.sun.management.OperatingSystemMXBean;
import io.waybill.cli.Failure;
import io.waybill.cli.JavaProcess;
import io.waybill.harness.HarnessMain;
import io.waybill.harness.bench.check.PromiseCheck;
import io.waybill.harness.bench.log.RunFolder;
import io.waybill.harness.bench.workload.Part;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The worker processes of a run on this machine. */
final class Workers extends Participants {
    /** Processes on one machine differ only in when they read its clock. */
    private static final Duration SKEW = Duration.ofMillis(2);

    private final List<JavaProcess> processes;
    private final Keeper keeper;

    Workers(RunFolder folder, int count, List<String> jvmOptions, int inFlight) {
        super(folder, count);
        this.keeper = new Keeper(folder, Part.WHOLE);
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long heap = Math.clamp((memory >> 20) / 4 / count, 512, 12_288);
        int cores = Math.max(2, Runtime.getRuntime().availableProcessors() / 2 / count);
        List<String> options = new ArrayList<>(List.of(
                "-Xmx" + heap + "m",
                "-Xms" + heap / 2 + "m",
                // Under a backlog G1 would shrink the young generation, and copy every waiting operation's memory.
                "-Xmn" + heap / 3 + "m",
                "-Djdk.virtualThreadScheduler.parallelism=" + cores,
                "-XX:ParallelGCThreads=" + cores,
                "-XX:MaxGCPauseMillis=100",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"));
        options.addAll(jvmOptions);

        this.processes = IntStream.rangeClosed(1, count)
                .mapToObj(shard -> JavaProcess.tethered(
                        folder.path().resolve("shard-" + shard),
                        options,
                        HarnessMain.class,
                        "bench",
                        "work",
                        folder.path().toString(),
                        "--shard=" + shard,
                        "--of=" + count,
                        "--in-flight=" + inFlight))
                .toList();
    }

    @Override
    void setUp() throws IOException, InterruptedException {
        keeper.setUp(new Tracker("set up"));
    }

    @Override
    List<PromiseCheck.Found> check() throws IOException, InterruptedException {
        return List.of(keeper.check(SKEW, new Tracker("checked")));
    }

    @Override
    Duration gather() throws InterruptedException {
        processes.forEach(JavaProcess::start);
        for (int shard = 1; shard <= shards; shard++) {
            while (folder.progress(shard).isEmpty() && anyRunning()) {
                Thread.sleep(100);
            }
        }
        return Duration.ofSeconds(1);
    }

    @Override
    boolean anyRunning() throws InterruptedException {
        boolean any = false;
        for (JavaProcess process : processes) {
            if (process.isRunning()) {
                any = true;
            } else if (process.awaitStatus(Duration.ofSeconds(10)) != 0) {
                throw new Failure("A worker process failed." + process.logTail());
            }
        }
        return any;
    }

    @Override
    public void close() {
        processes.forEach(JavaProcess::kill);
    }
}
