package io.waybill.server.http;

import java.lang.management.ManagementFactory;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * The threads that carry this process's virtual threads. Nothing else sets their number. {@link Batching} varies it up to the usual
 * one, and gives way for as long as a {@link CarrierWatchdog} keeps it above that.
 */
public final class Carriers {
    private static final VirtualThreadSchedulerMXBean SCHEDULER =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

    /** How many the process began with. */
    public static final int USUAL = SCHEDULER.getParallelism();

    private Carriers() {}

    /** The virtual threads that have a carrier or wait for one. */
    public static long runnable() {
        return queued() + mounted();
    }

    static int count() {
        return SCHEDULER.getParallelism();
    }

    static long queued() {
        return SCHEDULER.getQueuedVirtualThreadCount();
    }

    static int mounted() {
        return SCHEDULER.getMountedVirtualThreadCount();
    }

    /** Returns whether their number has changed. It does not while there are more than usual. */
    static synchronized boolean use(int wanted) {
        int before = count();
        if (before == wanted || before > USUAL) {
            return false;
        }
        SCHEDULER.setParallelism(wanted);
        return true;
    }

    /** Returns false if there were that many already. */
    static synchronized boolean doubleUpTo(int most) {
        int before = count();
        SCHEDULER.setParallelism(Math.max(before, Math.min(2 * before, most)));
        return before < most;
    }

    static synchronized void returnToUsual() {
        SCHEDULER.setParallelism(USUAL);
    }
}
