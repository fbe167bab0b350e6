package io.waybill.ledger.store;

import io.waybill.ledger.Family;
import io.waybill.ledger.Rows;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The {@linkplain Rows#stamp stamps} of a replica's families. One thread writes, and any may read.
 *
 * <p>A family has no stamp from before a change of it is visible until after that, and then gets one that it never had. So
 * nobody who has seen a part of a command can be given a remembered value from before it.
 */
final class ChangeStamps {
    private final AtomicLongArray byFamily = new AtomicLongArray(Family.COUNT);

    /** That of the last change which may have touched any family. */
    private volatile long ofAll;

    private long last;

    long of(int family) {
        return Math.max(byFamily.get(family), ofAll);
    }

    /** If the write fails, its families stay without stamps. */
    void during(List<Change> changes, Runnable write) {
        set(changes, Rows.NO_STAMP);
        write.run();
        set(changes, ++last);
    }

    void duringAnyChange(Runnable write) {
        ofAll = Rows.NO_STAMP;
        try {
            write.run();
        } finally {
            ofAll = ++last;
        }
    }

    private void set(List<Change> changes, long stamp) {
        for (Change change : changes) {
            if (change.space != Space.ROWS && change.space != Space.NOTES) {
                continue;
            }
            int family = change.space == Space.NOTES
                    ? Family.of(change.key, Notes.KEY_OFFSET)
                    : change.end == null ? Family.of(change.key) : Family.of(change.key, change.end);
            if (family == Family.SEVERAL) {
                ofAll = stamp;
            } else {
                byFamily.setRelease(family, stamp);
            }
        }
    }
}
