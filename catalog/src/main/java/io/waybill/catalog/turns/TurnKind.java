package io.waybill.catalog.turns;

import java.time.Duration;

/**
 * What a turn is spent on. A table keeps a debt for each kind, so writers whose turns often lapse cost no other kind of
 * writer its turns. Those that validate leave without a word when they find a conflict.
 */
enum TurnKind {
    /** Its writer reads no history. */
    PLAIN(10),
    /** Its writer may read the manifest list of each of the few snapshots that overtook it. */
    SHORT_VALIDATION(10),
    /** Its writer may read many such lists. Each lapse stalls appends for seconds, so lapses must be rare. */
    LONG_VALIDATION(100);

    private final int debtPerStall;

    TurnKind(int debtPerStall) {
        this.debtPerStall = debtPerStall;
    }

    /** The time that pays off a lapsed turn. */
    long debtNanos(Duration stall) {
        return debtPerStall * stall.toNanos();
    }
}
