package io.waybill.tables.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.waybill.ledger.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows that lead to a table's files, a page at a time, so that a history of any length fits in memory. The table
 * goes on changing meanwhile. Whatever leaves it gets an {@link Uncollected} row in the same command, so a caller that reads
 * those last misses nothing.
 */
public record Roots(Ledger ledger, long tableId, int pageSize) {
    /** @param looseFiles every metadata file and statistics file that the version names */
    public record Current(Head head, List<String> looseFiles) {}

    public Current current() {
        return ledger.read(rows -> {
            Head head = Objects.requireNonNullElse(Head.read(rows, tableId), Head.NONE);
            List<String> loose = new ArrayList<>(Stream.ofNullable(head.file()).toList());
            ListKind.METADATA_LOG.scan(
                    rows, tableId, head, 0, Long.MAX_VALUE, entry -> loose.add(entry.field("metadata-file")));
            for (ListKind kind : List.of(ListKind.STATISTICS, ListKind.PARTITION_STATISTICS)) {
                kind.scan(rows, tableId, head, 0, Long.MAX_VALUE, entry -> loose.add(entry.field("statistics-path")));
            }
            return new Current(head, loose);
        });
    }

    /** The pages of the retained snapshots that landed after one version and no later than another, oldest first. */
    public Stream<List<Root>> retained(long after, long through) {
        long end = Entry.firstOrdinalOf(through + 1);
        return Stream.iterate(
                        retainedPage(Entry.firstOrdinalOf(after + 1), end, pageSize),
                        page -> !page.isEmpty(),
                        page -> retainedPage(page.lastKey() + 1, end, pageSize))
                .map(page -> List.copyOf(page.values()));
    }

    public @Nullable Root oldestRetained() {
        return Iterables.getFirst(retainedPage(0, Long.MAX_VALUE, 1).values(), null);
    }

    /** The pages of what the table has removed after a version, in that order. */
    public Stream<List<Uncollected>> removed(long after) {
        return Stream.iterate(
                removedPage(after + 1, 0),
                page -> !page.isEmpty(),
                page -> removedPage(page.getLast().version(), page.getLast().ordinal() + 1));
    }

    private List<Uncollected> removedPage(long version, long ordinal) {
        return Uncollected.page(ledger.rows(), tableId, version, ordinal, pageSize);
    }

    /** By ordinal. */
    private NavigableMap<Long, Root> retainedPage(long from, long to, int size) {
        return ledger.read(rows -> {
            Lineage lineage = new Lineage(tableId, new Overlay(rows, List.of()));
            NavigableMap<Long, Root> page = new TreeMap<>();
            Head head = Head.read(rows, tableId);
            if (head != null) {
                ListKind.SNAPSHOTS.scanWhile(rows, tableId, head, from, to, entry -> {
                    page.put(
                            entry.ordinal(),
                            Root.of(SnapshotInfo.of(entry), requireNonNull(lineage.landed(entry.snapshotId()))));
                    return page.size() < size;
                });
            }
            return page;
        });
    }
}
