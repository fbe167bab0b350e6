package io.waybill.harness.bench.log;

/** The ways in which a catalog can break a promise. */
public enum Breach {
    APPLIED_TWICE,
    LOST,
    APPLIED_THOUGH_REFUSED,
    APPLIED_THOUGH_INVALID,
    APPLIED_ON_ANOTHER_BASE,
    REFUSED_WITHOUT_CAUSE,
    FORKED_HISTORY,
    PARTIAL_TRANSACTION,
    STALE_LOAD,
    MISSING_FILE,
    DIFFERENT_OUTCOME,
    WRONG_LISTING
}
