package io.waybill.server.http;

import java.util.Set;

/** The ways in which a node saves CPU as its load changes. All are on, unless a test turns one off to trace a stall to it. */
public enum Saving {
    /** Loops and the log let messages gather ({@link BatchingPolicy}). */
    PAUSES,
    /** There are only as many carriers as their queue needs ({@link BatchingPolicy}). */
    FEW_CARRIERS,
    /** Connections share few event loops ({@link LoopPacking}). */
    FEW_LOOPS;

    public static final Set<Saving> ALL = Set.of(values());
}
