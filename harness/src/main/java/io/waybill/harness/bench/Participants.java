package io.waybill.harness.bench;

import io.waybill.harness.bench.check.PromiseCheck;
import io.waybill.harness.bench.log.Progress;
import io.waybill.harness.bench.log.RunFolder;
import io.waybill.harness.bench.worker.RunClock;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/** The processes that take part in a run. They and the one that leads it meet in the run's folder. */
abstract class Participants implements AutoCloseable {
    private static final int SECONDS_PER_LINE = 5;

    final RunFolder folder;
    final int shards;

    Participants(RunFolder folder, int shards) {
        this.folder = folder;
        this.shards = shards;
    }

    /** Returns once the tables are there. */
    abstract void setUp() throws IOException, InterruptedException;

    /** What was found in each part of the tables, once all have finished. */
    abstract List<PromiseCheck.Found> check() throws IOException, InterruptedException;

    /** Returns once all are ready, with how long they need to hear of the start. */
    abstract Duration gather() throws IOException, InterruptedException;

    abstract boolean anyRunning() throws InterruptedException;

    @Override
    public abstract void close();

    Instant start() throws IOException, InterruptedException {
        Duration notice = gather();
        folder.postStart(Instant.now().plus(notice));
        return folder.start().orElseThrow();
    }

    /** Shows progress until all have finished. */
    void watch(RunClock clock) throws InterruptedException {
        Progress before = Progress.NONE;
        for (int second = 1; anyRunning(); second++) {
            clock.sleepUntil(second * 1_000_000L);
            if (second % SECONDS_PER_LINE == 0) {
                Progress now = IntStream.rangeClosed(1, shards)
                        .mapToObj(shard -> folder.progress(shard).orElseThrow())
                        .reduce(Progress.NONE, Progress::plus);
                Console.say("%5d s %s".formatted(second, now.since(before, SECONDS_PER_LINE)));
                before = now;
            }
        }
    }
}
