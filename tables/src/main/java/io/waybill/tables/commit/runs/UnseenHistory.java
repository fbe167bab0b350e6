package io.waybill.tables.commit.runs;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.commit.Addition;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.SnapshotInfo;
import java.util.List;
import java.util.stream.Stream;

/**
 * Until when a registered table took commits that this catalog never saw, since they expired in another. Only a file
 * that is older than that can have been in one of them.
 */
final class UnseenHistory {
    private UnseenHistory() {}

    /**
     * @param afterGaps the registered snapshots whose parents have expired
     * @param originals the tables with the same UUID, which hand over what they saw
     */
    static void record(Lineage table, Stream<SnapshotInfo> afterGaps, List<Lineage> originals, long nowMillis) {
        Stream<Long> ends = afterGaps
                .filter(snapshot -> originals.stream().allMatch(it -> it.landed(snapshot.id()) == null))
                .map(snapshot -> Math.min(snapshot.timestampMillis(), nowMillis));
        Stream.concat(ends, originals.stream().map(UnseenHistory::endOf))
                .filter(end -> end > 0)
                .max(Long::compare)
                .ifPresent(end ->
                        table.rows().put(key(table), new Packer().number(end).pack()));
    }

    /** False if storage does not date the files, or no new job could ever start on such a table. */
    static boolean mayHaveHad(Lineage table, Addition.Files files) {
        long end = endOf(table);
        long writtenAt = end == 0 ? 0 : files.oldestMillis().get();
        return writtenAt != 0 && writtenAt < end;
    }

    private static long endOf(Lineage table) {
        byte[] row = table.rows().get(key(table));
        return row == null ? 0 : new Unpacker(row).number();
    }

    private static byte[] key(Lineage table) {
        return RowKind.UNWITNESSED.of(table.tableId()).pack();
    }
}
