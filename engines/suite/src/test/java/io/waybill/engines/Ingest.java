package io.waybill.engines;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;

/** Sixty appends a second to partition 1 of a table, each on a thread of its own, until it is closed. Nobody reads their files. */
final class Ingest implements AutoCloseable {
    static final int PER_SECOND = 60;

    private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos() / PER_SECOND;
    private static final int PER_WINDOW = 5 * PER_SECOND;

    private final Table table;
    private final ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor();
    private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
    /** How many milliseconds each commit took, in the order in which they were due. */
    private final List<Future<Long>> appends = new ArrayList<>();

    Ingest(Table table) {
        this.table = table;
        var _ = clock.scheduleAtFixedRate(this::send, 0, PERIOD_NANOS, NANOSECONDS);
    }

    synchronized int sent() {
        return appends.size();
    }

    /** Waits for the appends that are due in this much time from now. */
    void await(Duration time) throws InterruptedException {
        int from = sent();
        int to = from + (int) time.toSeconds() * PER_SECOND;
        synchronized (this) {
            while (appends.size() < to) {
                wait();
            }
        }
        var _ = millis(from, to);
    }

    /** The times of the appends between two values of {@link #sent}. */
    String describe(int from, int to) {
        List<Long> millis = millis(from, Math.max(from + 1, to));
        return "%d appends, p50 %d ms, p99 %d ms, and in each 5 s %s"
                .formatted(
                        millis.size(),
                        percentile(50, millis),
                        percentile(99, millis),
                        Lists.transform(Lists.partition(millis, PER_WINDOW), window -> percentile(99, window)));
    }

    /** Checks that every append has landed once. */
    @Override
    public void close() {
        clock.close();
        writers.close();
        int acknowledged = millis(0, sent()).size();
        table.refresh();
        assertThat(Iterables.size(
                        table.newScan().filter(Expressions.equal("part", 1)).planFiles()))
                .isEqualTo(acknowledged);
    }

    static DataFile newFile(Table table, int partition) throws IOException {
        String location = table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet");
        try (OutputStream out = table.io().newOutputFile(location).createOrOverwrite()) {
            out.write(0);
        }
        return DataFiles.builder(table.spec())
                .withPath(location)
                .withPartitionPath("part=" + partition)
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .build();
    }

    private synchronized void send() {
        appends.add(writers.submit(() -> {
            DataFile file = newFile(table, 1);
            long start = System.nanoTime();
            table.newAppend().appendFile(file).commit();
            return NANOSECONDS.toMillis(System.nanoTime() - start);
        }));
        notifyAll();
    }

    private List<Long> millis(int from, int to) {
        List<Future<Long>> range;
        synchronized (this) {
            range = List.copyOf(appends.subList(from, to));
        }
        return range.stream().map(Futures::getUnchecked).toList();
    }

    private static long percentile(int index, List<Long> millis) {
        return Math.round(Quantiles.percentiles().index(index).compute(millis));
    }
}
