package io.waybill.tables.state;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ListMultimap;
import io.waybill.tables.Invariant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.jspecify.annotations.Nullable;

/** A draft's history lists. Each change goes to the rows at once, and to the list in memory when that is next needed. */
final class DraftLists {
    private final long tableId;
    private final Overlay rows;
    private final Map<ListKind, HistoryList> lists = new EnumMap<>(ListKind.class);
    private final Map<ListKind, List<Entry>> added = new EnumMap<>(ListKind.class);
    private final Map<ListKind, Set<Long>> removed = new EnumMap<>(ListKind.class);
    /** For a list that has been searched, the ordinals of its entries by their snapshots. */
    private final Map<ListKind, ListMultimap<Long, Long>> indexes = new EnumMap<>(ListKind.class);

    private final Map<ListKind, Long> indexedFrom = new EnumMap<>(ListKind.class);

    private final @Nullable DraftPages pages;
    private long nextOrdinal;
    private boolean gapped;

    DraftLists(long tableId, long version, @Nullable TableState base, Overlay rows, boolean isPacked) {
        this.pages = isPacked ? new DraftPages(tableId, version, base == null ? Head.NONE : base.head(), rows) : null;
        this.tableId = tableId;
        this.rows = rows;
        this.nextOrdinal = Entry.firstOrdinalOf(version);
        if (base != null) {
            lists.putAll(base.lists());
        }
    }

    /** Returns the new entry's ordinal. */
    long add(ListKind kind, long snapshotId, byte[] json) {
        return add(kind, new Entry(nextOrdinal++, snapshotId, json));
    }

    void logSnapshot(long snapshotId, long atMillis) {
        ListKind log = ListKind.SNAPSHOT_LOG;
        long ordinal = add(log, LogPage.snapshotEntry(nextOrdinal++, atMillis, snapshotId));
        if (pages != null && pages.holds(ordinal)) {
            pages.set(log, pages.open(log, "").plusSnapshot(ordinal, atMillis, snapshotId));
        }
    }

    /** @param directory where the table's files are likely to be */
    void logFile(String file, long atMillis, String directory) {
        ListKind log = ListKind.METADATA_LOG;
        long ordinal = add(log, LogPage.fileEntry(nextOrdinal++, atMillis, file));
        if (pages != null && pages.holds(ordinal)) {
            pages.set(log, pages.open(log, directory).plusFile(ordinal, atMillis, file, tableId));
        }
    }

    private long add(ListKind kind, Entry entry) {
        added.computeIfAbsent(kind, _ -> new ArrayList<>()).add(entry);
        if (hasOwnRow(kind, entry.ordinal())) {
            rows.put(
                    kind.key(tableId, entry.ordinal()),
                    pages != null && kind == ListKind.SNAPSHOTS ? entry.abbreviatedRow() : entry.row());
        }
        if (indexes.containsKey(kind)) {
            indexes.get(kind).put(entry.snapshotId(), entry.ordinal());
        }
        return entry.ordinal();
    }

    private boolean hasOwnRow(ListKind kind, long ordinal) {
        return pages == null || !kind.isLog() || !pages.holds(ordinal);
    }

    HistoryList get(ListKind kind) {
        List<Entry> more = requireNonNullElse(added.remove(kind), List.of());
        HistoryList list = lists.getOrDefault(kind, HistoryList.EMPTY).plus(more);
        Set<Long> gone = removed.remove(kind);
        if (gone != null) {
            List<Long> ordinals = new ArrayList<>(gone);
            ordinals.sort(null);
            list = list.minus(ordinals);
            long first = list.firstOrdinalOr(nextOrdinal);
            gapped |= first < ordinals.getLast();
            if (pages != null && kind.isLog()) {
                // Rows that another node has removed meanwhile confuse an unread list, but that draft cannot land.
                Invariant.check(
                        first > ordinals.getLast() || !list.isInMemory(), "A log must lose only its oldest entries");
                pages.deleteBefore(kind, ordinals, first);
            }
        }
        lists.put(kind, list);
        return list;
    }

    /**
     * Takes out the entries about some snapshots. A commit may do so thousands of times, so the list is searched twice at most.
     *
     * @param start the ordinal to search from, which spares a long list
     * @param earlier the ordinals of all such entries before that
     */
    List<Entry> removeAbout(ListKind kind, Set<Long> snapshotIds, long start, List<Long> earlier) {
        if (start < indexedFrom.computeIfAbsent(kind, _ -> start)) {
            indexes.remove(kind);
            indexedFrom.put(kind, 0L);
        }
        ListMultimap<Long, Long> index = indexes.computeIfAbsent(
                kind, _ -> get(kind).index(indexedFrom.getOrDefault(kind, 0L), Long.MAX_VALUE, _ -> true));
        List<Long> ordinals = Stream.concat(
                        earlier.stream(), snapshotIds.stream().flatMap(id -> index.removeAll(id).stream()))
                .distinct()
                .toList();
        List<Entry> entries = ordinals.stream()
                .flatMap(ordinal ->
                        Stream.ofNullable(rows.get(kind.key(tableId, ordinal))).map(row -> Entry.read(ordinal, row)))
                .toList();
        remove(kind, ordinals);
        return entries;
    }

    /** The ordinals that an earlier search found for some snapshots, and that the list still has. */
    List<Long> remaining(ListKind kind, Set<Long> snapshotIds, Mentions mentions) {
        long first = get(kind).firstOrdinalOr(nextOrdinal);
        return mentions.ordinals(kind, snapshotIds)
                .filter(ordinal -> kind.isLog() ? ordinal >= first : rows.get(kind.key(tableId, ordinal)) != null)
                .toList();
    }

    void remove(ListKind kind, List<Long> ordinals) {
        for (long ordinal : ordinals) {
            removed.computeIfAbsent(kind, _ -> new HashSet<>()).add(ordinal);
            if (hasOwnRow(kind, ordinal)) {
                rows.delete(kind.key(tableId, ordinal));
            }
        }
    }

    /** Whether anything but the oldest entries of a list was removed. */
    boolean gapped() {
        ListKind.ALL.forEach(this::get);
        return gapped;
    }

    long[] firstOrdinals() {
        return ofEach(list -> list.firstOrdinalOr(nextOrdinal));
    }

    long[] sizes() {
        return ofEach(HistoryList::size);
    }

    private long[] ofEach(ToLongFunction<HistoryList> number) {
        long[] numbers = new long[ListKind.ALL.size()];
        Arrays.setAll(numbers, i -> number.applyAsLong(get(ListKind.ALL.get(i))));
        return numbers;
    }

    /** What the head is to hold, or null if the draft is not packed. The logs must be complete. */
    @Nullable
    Inline inline(Map<String, SnapshotRef> refs, MissingParents missing, String directory) {
        if (pages == null) {
            return null;
        }
        for (ListKind log : List.of(ListKind.SNAPSHOT_LOG, ListKind.METADATA_LOG)) {
            pages.storeFull(log, get(log).firstOrdinalOr(nextOrdinal));
        }
        SnapshotRef main = refs.get(SnapshotRef.MAIN_BRANCH);
        return new Inline(
                main,
                refs.size() > (main == null ? 0 : 1),
                missing.filter(),
                pages.pagedFrom(),
                pages.open(ListKind.SNAPSHOT_LOG, ""),
                pages.open(ListKind.METADATA_LOG, directory));
    }

    Map<ListKind, HistoryList> finish() {
        ListKind.ALL.forEach(this::get);
        return lists;
    }
}
