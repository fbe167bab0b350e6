package io.waybill.server.routing;

import com.sun.management.OperatingSystemMXBean;
import io.waybill.server.http.OwnCores;
import io.waybill.server.scheduler.Jvm;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;

/** The CPU that this process has used over about the last half second. {@link Liveness} reads it once a tick. */
final class Meter {
    /** A process that stood still for so long served nobody, even if its collector used every core. */
    private static final Duration STANDSTILL = Duration.ofMillis(500);

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    /** Cores that are taken from the process later are missed, so they are counted once. */
    private final int cores = Jvm.usableCores();

    private final OwnCores ownCores = new OwnCores(Path.of("/proc"));

    private long usedNanos = system.getProcessCpuTime();
    private long readAt = System.nanoTime();
    private double used;
    private double load;
    private double stolen;

    /**
     * The first two are in cores.
     *
     * @param load the part of those cores' time that was not idle, whoever had it
     * @param stolen the part of that load which the host took. The kernel may count it as used by whoever was running
     */
    record Reading(double used, int available, double load, double stolen) {
        /** The cores that did this process's work, at the least. */
        double worked() {
            return used * (1 - stolen);
        }
    }

    Reading read() {
        long now = System.nanoTime();
        long total = system.getProcessCpuTime();
        double window = (double) STANDSTILL.toNanos();
        double replaced = (now - readAt) / window;
        used = replaced > 1 ? 0 : used * (1 - replaced) + (total - usedNanos) / window;
        load += Math.min(replaced, 1) * (ownCores.load() - load);
        stolen += Math.min(replaced, 1) * (ownCores.stolen() - stolen);
        usedNanos = total;
        readAt = now;
        return new Reading(used, cores, load, stolen);
    }
}
