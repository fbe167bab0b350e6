package io.waybill.server.http;

import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Waking another thread costs more than handling a small message, and a large one would hold up an event loop. */
public final class Threads {
    private static final LongAdder STARTED = new LongAdder();

    public static final Executor VIRTUAL = task -> Thread.startVirtualThread(() -> {
        STARTED.increment();
        task.run();
    });

    private static final LongAdder SPARED = new LongAdder();

    private static final int SMALL_BYTES = 64 << 10;

    private Threads() {}

    static long started() {
        return STARTED.sum();
    }

    /** How many requests have been served on {@link #loop}. */
    static long spared() {
        return SPARED.sum();
    }

    /** Serves a request on the HTTP event loop that calls this, in place of a thread. Null on any other thread. */
    public static @Nullable Executor loop() {
        Context context = Context.isOnEventLoopThread() ? Vertx.currentContext() : null;
        if (context == null) {
            return null;
        }
        SPARED.increment();
        return task -> context.runOnContext(_ -> task.run());
    }

    /** Where to do work that never blocks, and that takes time in proportion to a message's size. */
    public static Executor forSize(long bytes) {
        return bytes <= SMALL_BYTES ? Runnable::run : VIRTUAL;
    }
}
