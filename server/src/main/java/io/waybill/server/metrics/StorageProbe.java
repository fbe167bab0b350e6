package io.waybill.server.metrics;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.waybill.ledger.raft.MarkStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and reads a file in the warehouse once a second, so that a node knows whether it can without any traffic. */
public final class StorageProbe implements MeterBinder, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StorageProbe.class);

    /** It goes round so many names, since some stores refuse a name's 10,001st version. */
    private static final int NAMES = 32;

    /** More than a jumbo frame holds, since a path with a wrong MTU carries small requests and loses those of commits. */
    private static final int LARGE_BYTES = 10_000;

    /** The others have one byte, since a bucket may keep every version. */
    private static final int LARGE_EVERY = 8;

    /** Every node's first probe. Nodes compare their times for reading it, and one part of storage can be slow alone. */
    private static final String COMMON = "probes/common";

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("storage-probe").daemon().factory());
    private final MarkStore storage;
    private final String self;
    private long probes;
    private volatile long succeededAt = System.nanoTime();
    private volatile long tookNanos;
    private boolean failing;

    public StorageProbe(MarkStore storage, String self) {
        this.storage = storage;
        this.self = self;
    }

    public void start() {
        succeededAt = System.nanoTime();
        var _ = thread.scheduleWithFixedDelay(this::probe, 0, 1, SECONDS);
    }

    /** The time since the last probe that succeeded, which also grows while one hangs. */
    public Duration silence() {
        return Duration.ofNanos(System.nanoTime() - succeededAt);
    }

    /** The mean time of a request in the last probe that succeeded. */
    public Duration requestTime() {
        return Duration.ofNanos(tookNanos / 2);
    }

    /** Reads the same probe as every other node does, on the caller's thread. */
    public void read() {
        var _ = storage.read(COMMON);
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        Gauge.builder("waybill.storage.silence.seconds", () -> silence().toMillis() / 1e3)
                .description("Time since this node last wrote and read its probe in the warehouse")
                .register(registry);
        Gauge.builder("waybill.storage.probe.seconds", () -> tookNanos / 1e9)
                .description("How long that write and read took")
                .register(registry);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private String name(long probe) {
        return probe == 0 ? COMMON : "probes/" + self + "~" + probe % NAMES;
    }

    private void probe() {
        long start = System.nanoTime();
        // After a failure all are large, or a small one would end the silence.
        boolean large = failing || probes % LARGE_EVERY == 1;
        // A name has one content, since a drill's node may share this one's id.
        String name = name(probes++) + (large ? "-large" : "");
        try {
            byte[] written = new byte[large ? LARGE_BYTES : 1];
            storage.write(name, written);
            checkState(Arrays.equals(storage.read(name), written), "It did not return the probe that was written");
            succeededAt = System.nanoTime();
            tookNanos = succeededAt - start;
            failing = false;
        } catch (RuntimeException e) {
            if (!failing && !thread.isShutdown()) {
                LOG.warn("This node cannot use storage: {}", e.toString());
            }
            failing = true;
        }
    }
}
