package io.waybill.tables.state;

import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The lists in table metadata that grow with history. Each entry is a row, or part of a {@link LogPage}. */
public enum ListKind {
    SNAPSHOTS("snapshots", RowKind.SNAPSHOT),
    SNAPSHOT_LOG("snapshot-log", RowKind.SNAPSHOT_LOG),
    METADATA_LOG("metadata-log", RowKind.METADATA_LOG),
    STATISTICS("statistics", RowKind.STATISTICS),
    PARTITION_STATISTICS("partition-statistics", RowKind.PARTITION_STATISTICS);

    static final List<ListKind> ALL = List.of(values());

    private final String field;
    private final RowKind rows;

    ListKind(String field, RowKind rows) {
        this.field = field;
        this.rows = rows;
    }

    public String field() {
        return field;
    }

    /** A log loses only its oldest entries, and so can be kept in {@link LogPage}s. */
    boolean isLog() {
        return this == SNAPSHOT_LOG || this == METADATA_LOG;
    }

    /** Visits a version's entries with ordinals in {@code [from, to)}. It may pass over those that a later one has removed. */
    void scan(Rows ledger, long tableId, Head head, long from, long to, Consumer<Entry> visitor) {
        scanWhile(ledger, tableId, head, from, to, entry -> {
            visitor.accept(entry);
            return true;
        });
    }

    /** The first of those entries, up to about this much text. */
    List<Entry> page(Rows ledger, long tableId, Head head, long from, long to, int bytes) {
        List<Entry> page = new ArrayList<>();
        int[] left = {bytes};
        scanWhile(ledger, tableId, head, from, to, entry -> page.add(entry) && (left[0] -= entry.json().length) > 0);
        return page;
    }

    void scanWhile(Rows ledger, long tableId, Head head, long from, long to, Predicate<Entry> visitor) {
        // The store would have to step over each row that was deleted before the list's start, and a page still has
        // such entries.
        long start = Math.max(from, head.firstOrdinals()[ordinal()]);
        long end = Math.min(to, head.endOfOrdinals());
        if (start >= end) {
            return;
        }
        Inline inline = isLog() ? head.inline() : null;
        if (inline == null) {
            scanRows(ledger, tableId, start, end, end, visitor);
            return;
        }
        // The open page may have become a row since, with later versions' entries too.
        long open = LogPage.ordinalFor(head.version());
        long firstInHead = Math.max(inline.pagedFrom(), head.version() - head.version() % LogPage.VERSIONS);
        long endOfRows = Math.min(Entry.firstOrdinalOf(firstInHead), LogPage.ordinalFor(Entry.versionOf(end - 1)) + 1);
        if (start >= endOfRows || scanRows(ledger, tableId, start, end, endOfRows, visitor)) {
            inline.page(this).visit(this, tableId, open, start, end, visitor);
        }
    }

    /** Returns whether the visitor wants more. */
    private boolean scanRows(Rows ledger, long tableId, long from, long to, long endOfRows, Predicate<Entry> visitor) {
        boolean[] wantsMore = {true};
        ledger.scan(key(tableId, from), key(tableId, endOfRows), (key, row) -> {
            long place = ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
            wantsMore[0] = (isLog() && LogPage.isAt(place))
                    ? LogPage.read(new Unpacker(row)).visit(this, tableId, place, from, to, visitor)
                    : (place < to && visitor.test(Entry.read(place, row)));
            return wantsMore[0];
        });
        return wantsMore[0];
    }

    byte[] key(long tableId, long ordinal) {
        return rows.of(tableId).fixed(ordinal).pack();
    }
}
