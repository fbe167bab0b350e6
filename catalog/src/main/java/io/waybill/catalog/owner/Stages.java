package io.waybill.catalog.owner;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A stopwatch that splits a commit's time at its owner. A commit that is tried again adds to each stage. */
public final class Stages {
    private static final ScopedValue<Stages> CURRENT = ScopedValue.newInstance();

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

    private final Map<Stage, Long> nanos = new EnumMap<>(Stage.class);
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
        nanos.merge(stage, now - lastNanos, Long::sum);
        lastNanos = now;
    }

    /** The stages that have ended, in order. */
    public synchronized Map<Stage, Long> nanos() {
        return new EnumMap<>(nanos);
    }
}
