package io.waybill.server.http;

import java.util.concurrent.Executor;

/** Waking another thread costs more than handling a small message, and a large one would hold up an event loop. */
public final class Threads {
    public static final Executor VIRTUAL = Thread::startVirtualThread;

    private static final int SMALL_BYTES = 64 << 10;

    private Threads() {}

    /** Where to do work that never blocks, and that takes time in proportion to a message's size. */
    public static Executor forSize(long bytes) {
        return bytes <= SMALL_BYTES ? Runnable::run : VIRTUAL;
    }
}
