package io.waybill.harness.bench.worker;

import com.sun.management.UnixOperatingSystemMXBean;
import io.waybill.harness.bench.workload.Workload;
import java.lang.management.ManagementFactory;

/**
 * The limits on starting operations. One that they hold back starts late, and is still timed from when it was due.
 *
 * @param stopMicros when operations that have not started are dropped
 */
public record Pace(int mostInFlight, long stopMicros) {
    /** Every operation when it is due, for as many as the process has sockets and memory. */
    public static Pace open() {
        long files = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        return new Pace((int) Math.min(files / 3, Runtime.getRuntime().maxMemory() / (512 << 10)), Long.MAX_VALUE);
    }

    /** A few operations at a time, which leaves cores to the compilers. */
    public static Pace gentle(Workload workload) {
        return new Pace(Runtime.getRuntime().availableProcessors(), Workload.micros(workload.durationSeconds()));
    }
}
