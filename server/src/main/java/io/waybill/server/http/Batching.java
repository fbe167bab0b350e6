package io.waybill.server.http;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.waybill.storage.PacedPolling;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Runs a {@link BatchingPolicy} on a thread of its own, and applies it to the process's {@link Carriers} and event loops.
 */
public final class Batching implements MeterBinder, AutoCloseable {
    private static final Duration BUSY_TICK = Duration.ofMillis(10);
    private static final Duration IDLE_TICK = Duration.ofMillis(100);

    /** The kernel counts CPU in hundredths of a second, so it is read less often. */
    private static final long NANOS_PER_READING = Duration.ofMillis(200).toNanos();

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final OwnCores cores = new OwnCores(Path.of("/proc"));
    private final BatchingPolicy policy;
    private final Thread thread = Thread.ofPlatform().name("batching").daemon().unstarted(this::run);
    private final Supplier<Duration> storageTime;

    /** @param storageTime how long a small request to storage has lately taken */
    public Batching(Supplier<Duration> storageTime, Set<Saving> savings) {
        this.storageTime = storageTime;
        policy = new BatchingPolicy(Carriers.USUAL, savings);
    }

    public void start() {
        thread.start();
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        Gauge.builder(
                        "waybill.batching.pause.seconds",
                        () -> PacedPolling.pause().toNanos() / 1e9)
                .description("How long this node lets messages gather, which is 0 unless it is busy and short of CPU")
                .register(registry);
        Gauge.builder("waybill.carriers", Carriers::count)
                .description("How many requests' threads may run at once")
                .register(registry);
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void run() {
        try {
            for (long readAt = System.nanoTime(); ; ) {
                long started = Threads.started();
                long spared = Threads.spared();
                long since = System.nanoTime();
                Thread.sleep(policy.variesCarriers() ? BUSY_TICK : IDLE_TICK);
                policy.noteRequests(
                        Duration.ofNanos(System.nanoTime() - since),
                        Threads.started() - started,
                        Threads.spared() - spared,
                        Carriers.queued());
                if (policy.isBusy() && since - readAt >= NANOS_PER_READING) {
                    readAt = since;
                    policy.noteMachine(Math.max(system.getCpuLoad(), cores.load()), storageTime.get());
                }
                apply(policy.carriers(), policy.pause());
            }
        } catch (InterruptedException _) {
            // The node is stopping.
        } finally {
            apply(Carriers.USUAL, Duration.ZERO);
        }
    }

    private static void apply(int carriers, Duration pause) {
        PacedPolling.setPause(pause);
        if (Carriers.use(carriers)) {
            // The scheduler wakes carriers only when it is given a task.
            Thread.startVirtualThread(() -> {});
        }
    }
}
