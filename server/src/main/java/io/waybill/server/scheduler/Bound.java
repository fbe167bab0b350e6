package io.waybill.server.scheduler;

/** What can keep a request from starting. */
public enum Bound {
    /** Enough threads have a core or wait for one. */
    THREADS,
    /** Threads have lately waited long for a core, as on a cold node. */
    SLOW_START,
    /** The event loops have not yet done the reads that they were given. */
    LOOPS,
    /** Its principal has as much in service as it may have beside others. */
    ALLOWANCE,
    /** New operations are spaced out, since begun ones have lately had to wait. */
    PACE,
    /** Its table or its warehouse has enough in service, storage is behind, or it is costly. */
    GATE
}
