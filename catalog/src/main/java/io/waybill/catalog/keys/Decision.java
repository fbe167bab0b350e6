package io.waybill.catalog.keys;

import io.waybill.tables.state.TableState;
import org.jspecify.annotations.Nullable;

/**
 * How a request ended.
 *
 * @param replayed whether an earlier request decided it
 * @param table the version that this very request made, if it made one
 * @param original what the key was first used for, if this request is a different one
 */
public record Decision(
        Outcome outcome,
        boolean replayed,
        @Nullable TableState table,
        @Nullable Outcome original) {
    public static Decision fresh(Outcome outcome) {
        return new Decision(outcome, false, null, null);
    }

    public static Decision replay(Outcome outcome) {
        return new Decision(outcome, true, null, null);
    }
}
