package io.waybill.server.http;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Adds threads to carry the virtual threads while no new one gets to start. Nothing takes a carrier from a virtual thread
 * that computes for seconds, or from one that waits while it loads a class. If all carriers wait so, and for a thread
 * that needs a carrier, they wait for ever. A backlog of short tasks is another matter, and gets no more threads.
 *
 * <p>If even the most carriers do not help, it says so, since the process would go on answering pings and nothing else.
 */
public final class CarrierWatchdog implements AutoCloseable {
    private static final long TICK_MILLIS = 50;
    private static final int TICKS_TO_GROW = 2;
    private static final int TICKS_TO_SHRINK = 100;

    /** Every waiter that is queued ahead of a lock's holder takes one. */
    private static final int MAX_CARRIERS = 16_384;

    private static final int TICKS_TO_GIVE_UP = 600;
    private static final int MAX_PROBES = 1 << 17;

    private final ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("carriers").daemon().factory());

    private final Consumer<String> whenStuck;
    private final int maxCarriers;
    private final int ticksToGiveUp;
    private long started;
    private int helplessTicks;
    private int idleTicks;
    private int ticksUntilShrink;

    public CarrierWatchdog() {
        this(_ -> {});
    }

    /** @param whenStuck is given the reason, once */
    public CarrierWatchdog(Consumer<String> whenStuck) {
        this(whenStuck, MAX_CARRIERS, TICKS_TO_GIVE_UP);
    }

    CarrierWatchdog(Consumer<String> whenStuck, int maxCarriers, int ticksToGiveUp) {
        this.whenStuck = whenStuck;
        this.maxCarriers = maxCarriers;
        this.ticksToGiveUp = ticksToGiveUp;
        // Loads what a tick needs, while no class loader's lock can be in the way.
        wakeScheduler();
        probe();
        var _ = Carriers.doubleUpTo(Carriers.count());
        var _ = ticker.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        ticker.shutdownNow();
    }

    private void tick() {
        long before = started;
        started = Threads.started();
        idleTicks = started == before ? idleTicks + 1 : 0;
        helplessTicks = idleTicks == 0 ? 0 : helplessTicks;
        if (idleTicks > TICKS_TO_GROW) {
            if (!Carriers.doubleUpTo(maxCarriers) && ++helplessTicks == ticksToGiveUp) {
                whenStuck.accept(
                        "No thread of a request has started for a long time, with " + Carriers.count() + " carriers");
            }
            wakeScheduler();
            ticksUntilShrink = TICKS_TO_SHRINK;
        } else if (ticksUntilShrink > 0 && --ticksUntilShrink == 0) {
            Carriers.returnToUsual();
        }
        // This tells an idle node from a stuck one.
        if (idleTicks > 0) {
            probe();
        }
    }

    /**
     * The scheduler starts a carrier only when a task finds its submitter's queue empty or full. So a new thread, which gets an
     * empty queue if there is one, submits until something starts. journal/class-loading-deadlock.md has the evidence.
     */
    private static void wakeScheduler() {
        Thread.ofPlatform().daemon().start(() -> {
            long started = Threads.started();
            int mounted = Carriers.mounted();
            int probesLeft = mounted < Carriers.count() ? MAX_PROBES : 0;
            while (probesLeft-- > 0 && Threads.started() == started && Carriers.mounted() == mounted) {
                probe();
            }
        });
    }

    private static void probe() {
        Threads.VIRTUAL.execute(() -> {});
    }
}
