package io.waybill.tables.state;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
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
import java.util.stream.Stream;

/**
 * The row of a snapshot that has expired, and whose files the collector has yet to look at. The version that expires the
 * snapshot writes it.
 *
 * <p>While a table has any such row, every expiry writes them, managed or not. A snapshot that went without one could share
 * files with an earlier row's, and would lose them before its own time was up.
 *
 * @param version the first of the table's versions that lacks the snapshot
 */
public record Uncollected(long version, Root root, List<String> statistics) {
    /** The row that is there for as long as the table has any other of the collector's. */
    public static byte[] flagKey(long tableId) {
        return RowKind.COLLECTOR.of(tableId).pack();
    }

    /** Deletes all of the collector's rows of a table, and so leaves their files for good. */
    public static Edit abandon(long tableId) {
        return new Edit.DeleteRange(
                flagKey(tableId), RowKind.COLLECTOR.of(tableId).packEnd());
    }

    /** Writes the rows of snapshots that a draft's lists are about to lose. */
    static void add(Draft draft, List<Lineage.Landed> expired) {
        ListMultimap<Long, String> statistics = ArrayListMultimap.create();
        Stream.of(ListKind.STATISTICS, ListKind.PARTITION_STATISTICS)
                .flatMap(kind -> draft.list(kind).stream())
                .forEach(entry -> statistics.put(entry.snapshotId(), entry.field("statistics-path")));
        Overlay rows = draft.lineage().rows();
        rows.put(flagKey(draft.tableId()), new byte[0]);
        for (Lineage.Landed landed : expired) {
            long id = landed.receipt().snapshotId();
            SnapshotInfo info = draft.lineage().snapshot(id);
            if (info == null) {
                return; // Another node has expired it since this draft's base, so the draft cannot land.
            }
            Root root = Root.of(info, landed);
            Uncollected snapshot = new Uncollected(draft.receipt().version(), root, statistics.get(id));
            rows.put(snapshot.key(draft.tableId()), snapshot.row());
        }
    }

    /** Those that expired after a version, in the order of their expiry. */
    static List<Uncollected> after(long version, Rows rows, long tableId) {
        int start = prefix(tableId).pack().length;
        List<Uncollected> found = new ArrayList<>();
        rows.scan(firstKey(tableId, version + 1), prefix(tableId).packEnd(), (key, row) -> {
            Unpacker name = new Unpacker(ByteBuffer.wrap(key, start, key.length - start));
            Unpacker in = new Unpacker(row);
            return found.add(new Uncollected(
                    name.fixed(),
                    new Root(name.fixed(), in.fixed(), SnapshotInfo.idOrNull(in.fixed()), in.text(), in.number()),
                    in.untilEnd(Unpacker::text)));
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
        return prefix(tableId).fixed(version).fixed(root.serial()).pack();
    }

    private byte[] row() {
        Packer out = new Packer()
                .fixed(root.id())
                .fixed(Objects.requireNonNullElse(root.parentId(), Receipt.NO_SNAPSHOT))
                .text(root.list())
                .number(root.liveFiles());
        statistics.forEach(out::text);
        return out.pack();
    }

    private static byte[] firstKey(long tableId, long version) {
        return prefix(tableId).fixed(version).pack();
    }

    private static Packer prefix(long tableId) {
        return RowKind.COLLECTOR.of(tableId).tag('e');
    }
}
