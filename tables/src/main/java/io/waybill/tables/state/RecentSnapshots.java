package io.waybill.tables.state;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The last two snapshots that a version has, decoded, since a commit's checks keep asking for its snapshot and for the parent.
 * They come from the drafts that made the version, or from the very rows that it was read from, so they cannot be out of step
 * with it.
 */
public record RecentSnapshots(
        @Nullable Recent newest, @Nullable Recent before) {
    static final RecentSnapshots NONE = new RecentSnapshots(null, null);

    private static final int MAX_JSON_BYTES = 8 << 10;

    /** How much larger a snapshot is on the heap than as JSON. */
    private static final int EXPANSION = 4;

    /** @param snapshot the entry, parsed no sooner than a commit needs it */
    record Recent(Lineage.Landed landed, Entry entry, Supplier<SnapshotInfo> snapshot) {
        int jsonBytes() {
            return entry.json().length;
        }
    }

    @Nullable
    Recent find(long snapshotId) {
        return is(newest, snapshotId) ? newest : is(before, snapshotId) ? before : null;
    }

    RecentSnapshots plus(Recent added) {
        RecentSnapshots others = minus(added.entry.snapshotId());
        return added.jsonBytes() > MAX_JSON_BYTES ? others : new RecentSnapshots(added, others.newest);
    }

    RecentSnapshots minus(long snapshotId) {
        return is(newest, snapshotId)
                ? new RecentSnapshots(before, null)
                : is(before, snapshotId) ? new RecentSnapshots(newest, null) : this;
    }

    long weight() {
        return EXPANSION * ((newest == null ? 0L : newest.jsonBytes()) + (before == null ? 0L : before.jsonBytes()));
    }

    private static boolean is(@Nullable Recent recent, long snapshotId) {
        return recent != null && recent.entry.snapshotId() == snapshotId;
    }
}
