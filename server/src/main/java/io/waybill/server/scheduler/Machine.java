package io.waybill.server.scheduler;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** All that the {@link Scheduler} knows of time and threads, so that a test can put a model in its place. */
public interface Machine {
    long nanoTime();

    int cores();

    /** The requests' threads that have a core or wait for one. */
    long runnable();

    /** Runs a task on such a thread. */
    void start(Runnable task);

    /** Has the calling thread leave its core to others, for at least so long. Returns the time at which it goes on. */
    long giveWay(long nanos);

    /** Runs a task in a millisecond, on a thread that may block and does not queue behind requests. */
    void soon(Runnable task);

    /**
     * Runs tasks once the calling thread's event loop has looked at its connections again. Those of one loop are equal. Null on any
     * other thread.
     */
    @Nullable
    Executor loop();
}
