package io.waybill.server.routing;

import io.waybill.server.http.Threads;
import java.util.concurrent.atomic.AtomicInteger;

/** An owner's cores, which have room while a new virtual thread would get one promptly. Tests put a model in their place. */
public class Cores extends Capacity {
    /** Enough that no core idles between two looks at the line, and few enough that each waits about a millisecond. */
    private static final long MAX_RUNNABLE_PER_CORE = 8;

    /** The requests that were started and have not had a core yet. */
    private final AtomicInteger starting = new AtomicInteger();

    @Override
    final boolean hasRoom() {
        return starting.get() < count() && runnable() < MAX_RUNNABLE_PER_CORE * count();
    }

    @Override
    final void take(Runnable work, Runnable onRoom) {
        starting.incrementAndGet();
        start(() -> {
            starting.decrementAndGet();
            onRoom.run();
            work.run();
        });
    }

    /** The virtual threads that have a core or wait for one. */
    protected long runnable() {
        return SCHEDULER.getQueuedVirtualThreadCount() + SCHEDULER.getMountedVirtualThreadCount();
    }

    void start(Runnable work) {
        Threads.VIRTUAL.execute(work);
    }
}
