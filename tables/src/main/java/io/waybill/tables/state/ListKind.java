package io.waybill.tables.state;

import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The lists in table metadata that grow with history. Each entry is a row. */
public enum ListKind {
    SNAPSHOTS("snapshots", RowKind.SNAPSHOT),
    SNAPSHOT_LOG("snapshot-log", RowKind.SNAPSHOT_LOG),
    METADATA_LOG("metadata-log", RowKind.METADATA_LOG),
    STATISTICS("statistics", RowKind.STATISTICS),
    PARTITION_STATISTICS("partition-statistics", RowKind.PARTITION_STATISTICS);

    private final String field;
    private final RowKind rows;

    ListKind(String field, RowKind rows) {
        this.field = field;
        this.rows = rows;
    }

    public String field() {
        return field;
    }

    /** Visits the entries with ordinals in {@code [from, to)}. */
    void scan(Rows ledger, long tableId, long from, long to, Consumer<Entry> visitor) {
        scanWhile(ledger, tableId, from, to, entry -> {
            visitor.accept(entry);
            return true;
        });
    }

    /** The first entries with ordinals in {@code [from, to)}, up to about this much text. */
    List<Entry> page(Rows ledger, long tableId, long from, long to, int bytes) {
        List<Entry> page = new ArrayList<>();
        int[] left = {bytes};
        scanWhile(ledger, tableId, from, to, entry -> page.add(entry) && (left[0] -= entry.json().length) > 0);
        return page;
    }

    void scanWhile(Rows ledger, long tableId, long from, long to, Predicate<Entry> visitor) {
        ledger.scan(key(tableId, from), key(tableId, to), (key, row) -> {
            Unpacker ordinal = new Unpacker(ByteBuffer.wrap(key, key.length - Long.BYTES, Long.BYTES));
            return visitor.test(Entry.read(ordinal.fixed(), row));
        });
    }

    byte[] key(long tableId, long ordinal) {
        return rows.of(tableId).fixed(ordinal).pack();
    }
}
