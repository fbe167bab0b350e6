package io.waybill.tables.commit.validation;

/** A commit would have to wait for storage under its table's lock. It is to be prepared again, outside the lock. */
public final class NotAtHand extends RuntimeException {
    private static final long serialVersionUID = 1;

    NotAtHand() {
        super("What has landed since the commit was prepared is not in memory", null, false, false);
    }
}
