package io.waybill.catalog.owner;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A stopwatch that splits a commit's time at its owner. A commit that is tried again adds to each stage. */
public final class Stages {
    private static final ScopedValue<Stages> CURRENT = ScopedValue.newInstance();
    private static final Stage[] STAGES = Stage.values();

    public enum Stage {
        /** Being admitted and parsed, and waiting for a twin, a loan, a turn or the table's lock. */
        QUEUE,
        FETCH,
        DECIDE,
        /** Its own files' writes and checks, and those of the commits that it was built on. */
        UPLOAD,
        LOG,
        REPLY
    }

    private final long[] nanos = new long[STAGES.length];
    private final boolean[] hasEnded = new boolean[STAGES.length];
    private final LongSupplier clock;
    private long lastNanos;

    public Stages(LongSupplier clock) {
        this.clock = clock;
        this.lastNanos = clock.getAsLong();
    }

    /** The stopwatch of the request on this thread, or one that stands still if there is none. */
    public static Stages current() {
        return CURRENT.isBound() ? CURRENT.get() : new Stages(() -> 0);
    }

    public <T> T during(Supplier<T> request) {
        return ScopedValue.where(CURRENT, this).call(request::get);
    }

    /** Gives a stage the time since the last one ended. */
    public synchronized void end(Stage stage) {
        long now = clock.getAsLong();
        nanos[stage.ordinal()] += now - lastNanos;
        hasEnded[stage.ordinal()] = true;
        lastNanos = now;
    }

    /** The stages that have ended, in order. */
    public synchronized Map<Stage, Long> nanos() {
        Map<Stage, Long> ended = new EnumMap<>(Stage.class);
        for (Stage stage : STAGES) {
            if (hasEnded[stage.ordinal()]) {
                ended.put(stage, nanos[stage.ordinal()]);
            }
        }
        return ended;
    }
}
