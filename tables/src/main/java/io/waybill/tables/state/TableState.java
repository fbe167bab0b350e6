package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotRefParser;
import org.jspecify.annotations.Nullable;

/** One version of a table. Versions share all the history that they have in common. */
public record TableState(
        long id, Head head, Definition definition, Map<String, SnapshotRef> refs, Map<ListKind, HistoryList> lists) {

    /** A table that comes back to a node is not held up while it catches up on more than this. */
    private static final int MAX_VERSIONS_BEHIND = 1000;

    /**
     * Reads a table at one log position, except for its history, or returns null if there is none.
     *
     * @param known an earlier committed version, which saves reading again what it already holds
     */
    public static @Nullable TableState read(Ledger ledger, long id, @Nullable TableState known) {
        return read(ledger, id, known, () -> {});
    }

    /** @param onGrowth runs when its history, which later versions share, has been read, and so changed its weight */
    public static @Nullable TableState read(Ledger ledger, long id, @Nullable TableState known, Runnable onGrowth) {
        return ledger.<@Nullable TableState>read(rows -> {
            Head head = Head.read(rows, id);
            return head == null ? null : new Reading(ledger, rows, id, head, known, onGrowth).table();
        });
    }

    /** Brings all of its history into memory, or throws {@link Superseded}. Refuses if no metadata file can hold it. */
    public void readHistory() {
        if (!fitsInFile()) {
            throw FileLimit.exceeded();
        }
    }

    public boolean fitsInFile() {
        return FileLimit.fits(definition, this::list);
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

    /** The snapshots that refs point to. */
    public List<SnapshotInfo> heads() {
        return list(ListKind.SNAPSHOTS).named(namedIds()).stream()
                .map(SnapshotInfo::of)
                .toList();
    }

    /** The ids of the snapshots that refs point to. */
    Set<Long> namedIds() {
        return idsOf(refs);
    }

    private static Set<Long> idsOf(Map<String, SnapshotRef> refs) {
        return refs.values().stream().map(SnapshotRef::snapshotId).collect(Collectors.toSet());
    }

    private record Reading(
            Ledger ledger,
            Rows rows,
            long id,
            Head head,
            @Nullable TableState known,
            Runnable onGrowth) {
        TableState table() {
            Definition definition = known != null && known.head.definedAt() == head.definedAt()
                    ? known.definition
                    : Definition.read(rows, id);
            Map<String, SnapshotRef> refs = new TreeMap<>();
            RowKind.REF.forEach(
                    rows,
                    id,
                    (name, json) -> refs.put(name.text(), SnapshotRefParser.fromJson(new String(json, UTF_8))));
            Map<ListKind, HistoryList> lists = new EnumMap<>(ListKind.class);
            for (ListKind kind : ListKind.values()) {
                HistoryList extended = extended(kind);
                lists.put(kind, extended != null ? extended : unread(kind, refs));
            }
            return new TableState(id, head, definition, refs, lists);
        }

        /** The known version's list brought up to date, or null if that would be more work than it saves. */
        private @Nullable HistoryList extended(ListKind kind) {
            if (known == null || !head.extendsVersion(known.head.version())) {
                return null;
            }
            HistoryList before = known.list(kind);
            long first = head.firstOrdinals()[kind.ordinal()];
            if (head.version() - known.head.version() > MAX_VERSIONS_BEHIND
                    || (!before.isInMemory() && before.firstOrdinalOr(first) < first)) {
                return null;
            }
            List<Entry> added = new ArrayList<>();
            long next = Math.max(first, Entry.firstOrdinalOf(known.head.version() + 1));
            kind.scan(rows, id, next, Long.MAX_VALUE, added::add);
            return before.from(first).plus(added);
        }

        private HistoryList unread(ListKind kind, Map<String, SnapshotRef> refs) {
            Lineage lineage = new Lineage(id, new Overlay(rows, List.of()));
            List<Entry> named = kind == ListKind.SNAPSHOTS
                    ? idsOf(refs).stream()
                            .map(lineage::entry)
                            .filter(Objects::nonNull)
                            .toList()
                    : List.of();
            return HistoryList.of(new UnreadHistory(ledger, id, head, kind, named, onGrowth));
        }
    }
}
