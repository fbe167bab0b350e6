package io.waybill.tables.state;

import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a command makes of one table, as far as that names files. It is read from the command's edits, by a standby.
 *
 * @param lastSequenceNumber the table's before the command, or -1 if it is new
 * @param looseFiles its metadata file and statistics, if it has new ones
 */
public record NewVersion(long tableId, long lastSequenceNumber, List<Snapshot> snapshots, List<LooseFile> looseFiles) {

    /** @param key that of its row */
    public record Snapshot(long id, String manifestList, byte[] key) {}

    /** A file that leads to no other, and that is in use for as long as a row stays as it is. */
    public record LooseFile(String location, Edit.Put row) {
        public boolean isNamedIn(Rows rows) {
            return Arrays.equals(rows.get(row.key()), row.value());
        }
    }

    /** @param before the rows that the command found */
    public static List<NewVersion> allIn(Command command, Rows before) {
        List<NewVersion> versions = new ArrayList<>(1);
        for (Edit edit : command.edits()) {
            OptionalLong table = edit instanceof Edit.Put put ? Head.tableOf(put.key()) : OptionalLong.empty();
            if (table.isPresent()) {
                versions.add(of(table.getAsLong(), (Edit.Put) edit, command, before));
            }
        }
        return versions;
    }

    private static NewVersion of(long tableId, Edit.Put headRow, Command command, Rows before) {
        Head base = Head.read(before, tableId);
        Head head = Head.parse(headRow.value(), tableId);
        List<LooseFile> loose = new ArrayList<>();
        if (head != null && head.file() != null && (base == null || !head.file().equals(base.file()))) {
            loose.add(new LooseFile(head.file(), headRow));
        }
        for (ListKind kind : List.of(ListKind.STATISTICS, ListKind.PARTITION_STATISTICS)) {
            for (Edit.Put row : entriesOf(kind, tableId, command)) {
                loose.add(new LooseFile(Entry.read(0, row.value()).field("statistics-path"), row));
            }
        }
        List<Snapshot> snapshots = new ArrayList<>(1);
        for (Edit.Put row : entriesOf(ListKind.SNAPSHOTS, tableId, command)) {
            Entry entry = Entry.read(0, row.value());
            snapshots.add(new Snapshot(entry.snapshotId(), entry.field("manifest-list"), row.key()));
        }
        return new NewVersion(tableId, base == null ? -1 : base.lastSequenceNumber(), snapshots, loose);
    }

    /** Whether later rows have lost one of its snapshots. */
    public boolean hasExpiredIn(Rows rows) {
        return snapshots.stream().anyMatch(snapshot -> rows.get(snapshot.key) == null);
    }

    /** The oldest snapshot from this version on that later rows still have. */
    public @Nullable SnapshotInfo survivorIn(Rows rows) {
        List<SnapshotInfo> first = new ArrayList<>(1);
        rows.scan(
                snapshots.getFirst().key,
                RowKind.SNAPSHOT.of(tableId).packEnd(),
                (_, row) -> !first.add(SnapshotInfo.of(Entry.read(0, row))));
        return first.isEmpty() ? null : first.getFirst();
    }

    private static List<Edit.Put> entriesOf(ListKind kind, long tableId, Command command) {
        byte[] first = kind.key(tableId, 0);
        int prefix = first.length - Long.BYTES;
        List<Edit.Put> rows = new ArrayList<>();
        for (Edit edit : command.edits()) {
            if (edit instanceof Edit.Put put
                    && put.key().length == first.length
                    && Arrays.equals(put.key(), 0, prefix, first, 0, prefix)) {
                rows.add(put);
            }
        }
        return rows;
    }
}
