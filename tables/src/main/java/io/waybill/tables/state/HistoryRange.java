package io.waybill.tables.state;

import com.google.common.collect.Iterables;
import io.waybill.ledger.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one of a table's lists a page at a time, from the rows and whatever the table's window. Any node can, and a page costs
 * the same at any length of history.
 *
 * @param version the last whose entries count
 */
public record HistoryRange(Rows rows, long tableId, ListKind kind, long version) {
    /** A page ends with the entry that takes it past this much text. */
    private static final int MAX_PAGE_BYTES = 4 << 20;

    /** @param next the ordinal at which the following page starts, or null if there are no more entries */
    public record Page(List<Entry> entries, @Nullable Long next) {
        public static final Page EMPTY = new Page(List.of(), null);
    }

    /** The entries from an ordinal on, oldest first. */
    public Page forward(long from, int limit) {
        Gathered page = new Gathered();
        List<Long> next = new ArrayList<>();
        scan(from, end(), entry -> page.isFull(limit) ? !next.add(entry.ordinal()) : page.add(entry));
        return new Page(List.copyOf(page.entries), next.isEmpty() ? null : next.getFirst());
    }

    /** The entries up to an ordinal, newest first. Rows cannot be read backwards, so it starts ever further back. */
    public Page backward(long through, int limit) {
        long end = Math.min(through, end() - 1) + 1;
        long start = start();
        // A register puts all of its entries in one version, so the first try stays within the last.
        for (long span = limit + 1L; ; span = Math.max(2 * span, Entry.firstOrdinalOf(limit + 1L))) {
            long from = Math.max(start, end - span);
            Gathered page = new Gathered();
            scan(from, end, entry -> page.addDroppingOldest(entry, limit));
            if (page.dropped != null || from == start) {
                return new Page(List.copyOf(page.entries.reversed()), page.dropped);
            }
        }
    }

    /** The snapshot log's last entry that is no later than a time, by binary search, or null if there is none. */
    public @Nullable Entry loggedAt(long timeMillis) {
        HistoryRange log = new HistoryRange(rows, tableId, ListKind.SNAPSHOT_LOG, version);
        Entry found = null;
        for (long low = log.start(), high = end(); low < high; ) {
            long middle = low + (high - low) / 2;
            Entry next = Iterables.getFirst(log.forward(middle, 1).entries, null);
            if (next != null && next.number("timestamp-ms") <= timeMillis) {
                found = next;
                low = next.ordinal() + 1;
            } else {
                high = middle;
            }
        }
        return found;
    }

    private void scan(long from, long to, Predicate<Entry> visitor) {
        kind.scanWhile(rows, tableId, head(), from, to, visitor);
    }

    private long start() {
        return head().firstOrdinals()[kind.ordinal()];
    }

    private Head head() {
        return Objects.requireNonNull(Head.read(rows, tableId));
    }

    private long end() {
        return Entry.firstOrdinalOf(version + 1);
    }

    private static final class Gathered {
        private final Deque<Entry> entries = new ArrayDeque<>();
        private long bytes;

        /** The ordinal of the newest entry that had to make room. */
        private @Nullable Long dropped;

        boolean isFull(int limit) {
            return entries.size() >= limit || bytes >= MAX_PAGE_BYTES;
        }

        boolean add(Entry entry) {
            bytes += entry.json().length;
            return entries.add(entry);
        }

        boolean addDroppingOldest(Entry entry, int limit) {
            while (isFull(limit)) {
                Entry oldest = entries.removeFirst();
                bytes -= oldest.json().length;
                dropped = oldest.ordinal();
            }
            return add(entry);
        }
    }
}
