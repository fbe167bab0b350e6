package io.waybill.tables.commit.rebase;

import io.waybill.tables.state.Lineage;
import org.jspecify.annotations.Nullable;

/** The snapshots that a commit may be moved past. Each reach includes those before it. */
public enum Reach {
    NOTHING,
    BLIND_APPENDS,
    APPENDS,
    APPENDS_AND_COMPACTIONS,
    ANYTHING;

    /** What it takes to get from a base to a head that descends from it. It reads two rows, however far that is. */
    public static Reach between(Lineage table, @Nullable Long baseId, long headId) {
        Lineage.Landed base = baseId == null ? null : table.landed(baseId);
        Lineage.Landed head = table.landed(headId);
        if (head == null || (baseId != null && base == null)) {
            return ANYTHING;
        }
        long seen = base == null ? 0 : base.serial();
        if (head.lastNonAppend() > seen) {
            return head.lastRowChange() > seen ? ANYTHING : APPENDS_AND_COMPACTIONS;
        }
        return head.lastNonBlind() > seen ? APPENDS : BLIND_APPENDS;
    }

    public boolean includes(Reach other) {
        return compareTo(other) >= 0;
    }
}
