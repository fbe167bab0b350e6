package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotRefParser;
import org.jspecify.annotations.Nullable;

/** One version of a table. Versions share all the history that they have in common. */
public record TableState(
        long id, Head head, Definition definition, Map<String, SnapshotRef> refs, Map<ListKind, HistoryList> lists) {

    private static final int ENTRIES_PER_STEP = 4096;

    /**
     * Reads a table from rows at one log position, or returns null if there is none.
     *
     * @param known an earlier committed version, which saves reading what it already holds
     */
    public static @Nullable TableState read(Rows rows, long id, @Nullable TableState known) {
        Head head = Head.read(rows, id);
        if (head == null) {
            return null;
        }
        Definition definition = known != null && known.head.definedAt() == head.definedAt()
                ? known.definition
                : Definition.read(rows, id);
        Map<String, SnapshotRef> refs = new TreeMap<>();
        RowKind.REF.forEach(
                rows, id, (name, json) -> refs.put(name.text(), SnapshotRefParser.fromJson(new String(json, UTF_8))));
        Map<ListKind, HistoryList> lists = new EnumMap<>(ListKind.class);
        for (ListKind kind : ListKind.values()) {
            long first = head.firstOrdinals()[kind.ordinal()];
            if (known != null && head.extendsVersion(known.head.version())) {
                long next = Math.max(first, Entry.firstOrdinalOf(known.head.version() + 1));
                lists.put(kind, readOn(known.list(kind).from(first), rows, id, kind, next));
            } else {
                lists.put(kind, readOn(HistoryList.EMPTY, rows, id, kind, first));
            }
        }
        return new TableState(id, head, definition, refs, lists);
    }

    public HistoryList list(ListKind kind) {
        return requireNonNull(lists.get(kind));
    }

    /** Roughly the heap that it takes. */
    public long weight() {
        return definition.weight()
                + 200L * refs.size()
                + lists.values().stream().mapToLong(HistoryList::weight).sum();
    }

    /** Reads in steps, so that only compressed history stays in memory. */
    private static HistoryList readOn(HistoryList start, Rows rows, long id, ListKind kind, long from) {
        AtomicReference<HistoryList> list = new AtomicReference<>(start);
        List<Entry> entries = new ArrayList<>();
        kind.rows().scan(rows, id, new Packer().fixed(from).pack(), (name, row) -> {
            entries.add(Entry.read(name.fixed(), row));
            if (entries.size() == ENTRIES_PER_STEP) {
                list.updateAndGet(before -> before.plus(entries));
                entries.clear();
            }
        });
        return requireNonNull(list.get()).plus(entries);
    }
}
