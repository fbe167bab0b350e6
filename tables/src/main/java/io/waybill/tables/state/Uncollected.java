package io.waybill.tables.state;

import io.waybill.ledger.Edit;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Receipt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The row of a snapshot or a statistics file that has left its table, and that the collector has yet to look at. The version
 * that removes it writes the row. A writer's list or manifest that the catalog has replaced by its own counts as removed by
 * the version that brought it.
 *
 * <p>While a table has any such row, every removal writes them, managed or not. A snapshot that went without one could share
 * files with an earlier row's, and would lose them before its own time was up.
 *
 * @param version the first of the table's versions that lacks it
 * @param ordinal that of its {@link Entry}, if it had one
 * @param file the snapshot's list, or else the file itself
 */
public record Uncollected(
        long version, long ordinal, String file, @Nullable Root snapshot) {
    /** The row that is there for as long as the table has any other of the collector's. */
    public static byte[] flagKey(long tableId) {
        return RowKind.COLLECTOR.of(tableId).pack();
    }

    /** Deletes all of the collector's rows of a table, and so leaves their files for good. */
    public static Edit abandon(long tableId) {
        return new Edit.DeleteRange(
                flagKey(tableId), RowKind.COLLECTOR.of(tableId).packEnd());
    }

    /** Writes the row of a snapshot that a draft's lists are about to lose. */
    static void addSnapshot(Draft draft, Lineage.Landed landed) {
        SnapshotInfo snapshot = draft.lineage().snapshot(landed.receipt().snapshotId());
        // Otherwise another node has expired it since this draft's base, so the draft cannot land.
        if (snapshot != null) {
            add(draft, landed.ordinal(), snapshot.manifestList(), Root.of(snapshot, landed));
        }
    }

    static void addStatistics(Draft draft, Entry entry) {
        add(draft, entry.ordinal(), entry.field("statistics-path"), null);
    }

    /** Its ordinal is one of the next version's, which nothing that this version removes can have. */
    static void addDiscarded(Draft draft, int number, String file) {
        add(draft, Entry.firstOrdinalOf(draft.receipt().version() + 1) + number, file, null);
    }

    private static void add(Draft draft, long ordinal, String file, @Nullable Root snapshot) {
        Uncollected removed = new Uncollected(draft.receipt().version(), ordinal, file, snapshot);
        draft.lineage().rows().put(flagKey(draft.tableId()), new byte[0]);
        draft.lineage().rows().put(removed.key(draft.tableId()), removed.row());
    }

    /** The first rows from a version and an ordinal on. */
    static List<Uncollected> page(Rows rows, long tableId, long version, long ordinal, int size) {
        int start = prefix(tableId).pack().length;
        List<Uncollected> found = new ArrayList<>();
        rows.scan(
                prefix(tableId).fixed(version).fixed(ordinal).pack(),
                prefix(tableId).packEnd(),
                (key, row) -> {
                    Unpacker name = new Unpacker(ByteBuffer.wrap(key, start, key.length - start));
                    found.add(read(name.fixed(), name.fixed(), new Unpacker(row)));
                    return found.size() < size;
                });
        return found;
    }

    /** Whether at least so many expired after one version and no later than another. */
    public static boolean areAtLeast(long count, long after, long through, Rows rows, long tableId) {
        AtomicLong seen = new AtomicLong();
        if (after < through) {
            rows.scan(
                    firstKey(tableId, after + 1),
                    firstKey(tableId, through + 1),
                    (_, _) -> seen.incrementAndGet() < count);
        }
        return seen.get() >= count;
    }

    public byte[] key(long tableId) {
        return prefix(tableId).fixed(version).fixed(ordinal).pack();
    }

    public byte[] row() {
        Packer out = new Packer().text(file);
        if (snapshot != null) {
            out.number(snapshot.serial())
                    .fixed(snapshot.id())
                    .fixed(Objects.requireNonNullElse(snapshot.parentId(), Receipt.NO_SNAPSHOT))
                    .number(snapshot.liveFiles());
        }
        return out.pack();
    }

    private static Uncollected read(long version, long ordinal, Unpacker in) {
        String file = in.text();
        Root snapshot = in.hasMore()
                ? new Root(in.number(), in.fixed(), SnapshotInfo.idOrNull(in.fixed()), file, in.number())
                : null;
        return new Uncollected(version, ordinal, file, snapshot);
    }

    private static byte[] firstKey(long tableId, long version) {
        return prefix(tableId).fixed(version).pack();
    }

    private static Packer prefix(long tableId) {
        return RowKind.COLLECTOR.of(tableId).tag('e');
    }
}
