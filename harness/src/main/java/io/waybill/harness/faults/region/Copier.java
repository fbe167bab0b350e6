package io.waybill.harness.faults.region;

import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.storage.Storage;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Replicates buckets as an object store does: each object by itself, late and out of order. It copies no deletion. */
public final class Copier implements AutoCloseable {
    private static final Duration LIST_EVERY = Duration.ofMillis(200);
    private static final int COPIES_AT_ONCE = 64;

    private final FileIO source;
    private final FileIO target;
    private final Map<String, String> buckets;
    private final Function<String, Duration> lag;
    private final Map<String, Long> seen = new ConcurrentHashMap<>();
    private final Semaphore copies = new Semaphore(COPIES_AT_ONCE);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean stopped;

    /**
     * @param buckets the replica of each
     * @param lag by an object's location in the source, how long it takes
     */
    public Copier(
            Map<String, String> from,
            Map<String, String> to,
            Map<String, String> buckets,
            Function<String, Duration> lag) {
        this.source = Storage.open("s3://any", from);
        this.target = Storage.open("s3://any", to);
        this.buckets = buckets;
        this.lag = lag;
        buckets.keySet().forEach(bucket -> threads.execute(() -> watch(bucket)));
    }

    /** Most objects take a small part of the longest time. The archive's take less, as a few small objects may. */
    static Function<String, Duration> lagsUpTo(Duration longest, long seed) {
        Random random = new Random(seed);
        return location -> Duration.ofMillis((long)
                (longest.toMillis() * Math.pow(random.nextDouble(), 4) / (location.contains("/_waybill/") ? 4 : 1)));
    }

    /** What is on its way never arrives. */
    @Override
    public void close() {
        stopped = true;
        threads.shutdownNow();
        Uninterruptibles.awaitTerminationUninterruptibly(threads);
        source.close();
        target.close();
    }

    private void watch(String bucket) {
        while (!stopped) {
            try {
                for (FileInfo file : ((SupportsPrefixOperations) source).listPrefix("s3://" + bucket + "/")) {
                    Long before = seen.put(file.location(), file.createdAtMillis());
                    if (before == null || before != file.createdAtMillis()) {
                        threads.execute(() -> copy(bucket, file.location()));
                    }
                }
            } catch (RuntimeException _) {
                // Storage may be down, and the next listing finds what this one missed.
            }
            Uninterruptibles.sleepUninterruptibly(LIST_EVERY);
        }
    }

    private void copy(String bucket, String location) {
        try {
            Thread.sleep(lag.apply(location));
            copies.acquire();
        } catch (InterruptedException _) {
            return;
        }
        String replica = "s3://" + buckets.get(bucket) + location.substring(("s3://" + bucket).length());
        try (InputStream in = source.newInputFile(location).newStream()) {
            byte[] content = in.readAllBytes();
            try (OutputStream out = target.newOutputFile(replica).createOrOverwrite()) {
                out.write(content);
            }
        } catch (NotFoundException | IOException | UncheckedIOException _) {
            seen.remove(location);
        } finally {
            copies.release();
        }
    }
}
