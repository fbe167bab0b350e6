package io.waybill.catalog.turns;

import java.time.Duration;

/**
 * What a table risks with a turn. It keeps a debt for each kind, so writers whose turns often lapse cost no other kind of
 * writer its turns.
 */
enum TurnKind {
    /**
     * Its writer validates, and may find a conflict or far more to read. One that keeps up with its table needs no such
     * turn, so lapses can be kept rare.
     */
    UNPROVEN(100, Duration.ofSeconds(3)),
    /** Its writer needs a second at most. */
    SHORT(10, Duration.ofSeconds(3)),
    /** Its writer has come back, and needs more. One lapse never bars the next such writer. */
    LONG(10, Duration.ofSeconds(6));

    private final int debtPerStall;
    private final Duration allowance;

    /** @param allowance how long turns that lapse may stall a table in a row */
    TurnKind(int debtPerStall, Duration allowance) {
        this.debtPerStall = debtPerStall;
        this.allowance = allowance;
    }

    /** The time that pays off a lapsed turn. */
    long debtNanos(Duration stall) {
        return debtPerStall * stall.toNanos();
    }

    /** A table with this much debt gives no turn of this kind. */
    long maxDebtNanos() {
        return debtNanos(allowance);
    }
}
