package io.waybill.tables.state;

import io.waybill.ledger.Edit;
import io.waybill.tables.commit.runs.SinkCheckpoints;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds how far back a {@link Window} must reach for a table's streaming sinks. A sink that restarts walks from its branch's
 * head to its last commit, and takes a missing parent for the start of history.
 */
public final class Sinks {
    /** A stopped sink would otherwise close a hot table to every stock client. */
    static final int MAX_STRETCH = 20_000;

    /** How long a sink counts once it has ended, or once the catalog's own records would answer its repeat. */
    private static final Duration RETIREMENT = Duration.ofHours(24);

    /**
     * What a look at the sinks found.
     *
     * @param from no sink needs a snapshot before this ordinal
     * @param serial that snapshot's, if a sink needs it. Otherwise 0, and the window may pass it after another look
     */
    public record Hold(long from, long serial) {
        static final Hold UNKNOWN = new Hold(0, 0);
    }

    private Sinks() {}

    /** It lists every stream that the table has had, so its answer is kept in the window. */
    static Hold holdOn(Draft draft) {
        Lineage table = draft.lineage();
        long after = draft.lastSerial() - MAX_STRETCH;
        List<SinkCheckpoint> checkpoints = SinkCheckpoint.all(table).stream()
                .filter(it -> it.serial() > after)
                .toList();
        Map<String, Long> newest = new HashMap<>();
        checkpoints.forEach(it -> newest.merge(it.role(), it.serial(), Math::max));
        Hold hold = new Hold(Entry.firstOrdinalOf(draft.receipt().version() + 1), 0);
        for (SinkCheckpoint checkpoint : checkpoints) {
            boolean retires = checkpoint.isSparks()
                    || checkpoint.isFinal()
                    || checkpoint.serial() < newest.getOrDefault(checkpoint.role(), 0L);
            if (!retires || checkpoint.atMillis() > draft.nowMillis() - RETIREMENT.toMillis()) {
                if (after < 1 && needsAllHistory(checkpoint, draft)) {
                    return new Hold(draft.list(ListKind.SNAPSHOTS).firstOrdinalOr(0), 1);
                }
                for (Lineage.Landed sought : SinkCheckpoints.soughtBy(checkpoint, table, Long.MIN_VALUE)) {
                    if (sought.serial() > after && sought.ordinal() < hold.from && isOnABranch(sought, draft)) {
                        hold = new Hold(sought.ordinal(), sought.serial());
                    }
                }
            }
        }
        return hold;
    }

    /** Whether the draft has a sink's commit. */
    static boolean commitIn(Draft draft) {
        byte[] streams = RowKind.STREAM.of(draft.tableId()).pack();
        return draft.lineage().rows().edits().all().stream()
                .anyMatch(
                        edit -> edit instanceof Edit.Put put && Arrays.mismatch(put.key(), streams) == streams.length);
    }

    /** On format 3, Iceberg validates each of Flink's upserts back to the table's first snapshot. After an expiry nothing helps. */
    private static boolean needsAllHistory(SinkCheckpoint sink, Draft draft) {
        return sink.hasUpserted()
                && draft.definition().formatVersion() >= 3
                && draft.list(ListKind.SNAPSHOTS).size() == draft.lastSerial();
    }

    private static boolean isOnABranch(Lineage.Landed snapshot, Draft draft) {
        return draft.refs().values().stream()
                .anyMatch(ref -> ref.isBranch() && draft.lineage().isAncestor(snapshot, ref.snapshotId()));
    }
}
