package io.waybill.tables.state;

import static java.util.Objects.requireNonNull;

import io.waybill.ledger.Rows;
import io.waybill.tables.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * All that leads to a table's files at one position of the log, or the part of it that is newer than a version.
 *
 * @param version the table's
 * @param looseFiles every metadata file and statistics file that this version names, however old
 */
public record Roots(long version, List<Root> retained, List<Uncollected> removed, List<String> looseFiles) {
    /**
     * Reads the snapshots that have landed or expired after a version, which is 0 for all of them.
     *
     * @param rows at one position of the log, or a snapshot that expires meanwhile could be missed
     */
    public static Roots after(long version, Rows rows, long tableId) {
        Head head = Objects.requireNonNullElse(Head.read(rows, tableId), Head.NONE);
        Lineage lineage = new Lineage(tableId, new Overlay(rows, List.of()));
        List<Root> retained = new ArrayList<>();
        ListKind.SNAPSHOTS.scan(
                rows,
                tableId,
                Entry.firstOrdinalOf(version + 1),
                Long.MAX_VALUE,
                entry -> retained.add(
                        Root.of(SnapshotInfo.of(entry), requireNonNull(lineage.landed(entry.snapshotId())))));
        Invariant.check(
                version > 0 || retained.size() == head.sizes()[ListKind.SNAPSHOTS.ordinal()],
                "The collector must see every snapshot of table %d",
                tableId);
        List<String> loose = new ArrayList<>(Stream.ofNullable(head.file()).toList());
        ListKind.METADATA_LOG.scan(rows, tableId, 0, Long.MAX_VALUE, entry -> loose.add(entry.field("metadata-file")));
        for (ListKind kind : List.of(ListKind.STATISTICS, ListKind.PARTITION_STATISTICS)) {
            kind.scan(rows, tableId, 0, Long.MAX_VALUE, entry -> loose.add(entry.field("statistics-path")));
        }
        return new Roots(head.version(), retained, Uncollected.after(version, rows, tableId), loose);
    }
}
