package io.waybill.tables.state;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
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

    private long nextOrdinal;
    private boolean gapped;

    DraftLists(long tableId, long version, @Nullable TableState base, Overlay rows) {
        this.tableId = tableId;
        this.rows = rows;
        this.nextOrdinal = Entry.firstOrdinalOf(version);
        if (base != null) {
            lists.putAll(base.lists());
        }
    }

    /** Returns the new entry's ordinal. */
    long add(ListKind kind, long snapshotId, byte[] json) {
        Entry entry = new Entry(nextOrdinal++, snapshotId, json);
        added.computeIfAbsent(kind, _ -> new ArrayList<>()).add(entry);
        rows.put(kind.key(tableId, entry.ordinal()), entry.row());
        if (indexes.containsKey(kind)) {
            indexes.get(kind).put(snapshotId, entry.ordinal());
        }
        return entry.ordinal();
    }

    HistoryList get(ListKind kind) {
        List<Entry> more = requireNonNullElse(added.remove(kind), List.of());
        HistoryList list = lists.getOrDefault(kind, HistoryList.EMPTY).plus(more);
        Set<Long> gone = removed.remove(kind);
        if (gone != null) {
            List<Long> ordinals = gone.stream().sorted().toList();
            list = list.minus(ordinals);
            gapped |= list.firstOrdinalOr(Long.MAX_VALUE) < ordinals.getLast();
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
        return mentions.ordinals(kind, snapshotIds)
                .filter(ordinal -> rows.get(kind.key(tableId, ordinal)) != null)
                .toList();
    }

    void remove(ListKind kind, List<Long> ordinals) {
        for (long ordinal : ordinals) {
            removed.computeIfAbsent(kind, _ -> new HashSet<>()).add(ordinal);
            rows.delete(kind.key(tableId, ordinal));
        }
    }

    /** Whether anything but the oldest entries of a list was removed. */
    boolean gapped() {
        List.copyOf(removed.keySet()).forEach(this::get);
        return gapped;
    }

    long[] firstOrdinals() {
        return Stream.of(ListKind.values())
                .mapToLong(kind -> get(kind).firstOrdinalOr(nextOrdinal))
                .toArray();
    }

    long[] sizes() {
        return Stream.of(ListKind.values()).mapToLong(kind -> get(kind).size()).toArray();
    }

    Map<ListKind, HistoryList> finish() {
        Stream.of(ListKind.values()).forEach(this::get);
        return lists;
    }
}
