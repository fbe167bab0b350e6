package io.waybill.tables.state;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Where the snapshot log and the statistics mention some snapshots that are about to be removed. Those lists have no index, so
 * an expiry searches them before it takes the table's lock, and its {@link Draft} searches only what has been added since.
 *
 * <p>The search is of a committed version. Every later one that can land has the same entries up to there, or fewer.
 */
public final class Mentions {
    static final Mentions UNSEARCHED = new Mentions();

    private final Map<ListKind, Long> ends = new EnumMap<>(ListKind.class);
    private final Map<ListKind, ListMultimap<Long, Long>> ordinals = new EnumMap<>(ListKind.class);

    private Mentions() {}

    public static Mentions of(Set<Long> snapshotIds, TableState committed, Lineage lineage) {
        Mentions found = new Mentions();
        long next = Entry.firstOrdinalOf(committed.head().version() + 1);
        long logEnd = Draft.endOfMentions(committed.list(ListKind.SNAPSHOT_LOG), snapshotIds, lineage);
        found.ends.put(ListKind.SNAPSHOT_LOG, Math.min(next, logEnd));
        found.ends.put(ListKind.STATISTICS, next);
        found.ends.put(ListKind.PARTITION_STATISTICS, next);
        found.ends.forEach(
                (kind, end) -> found.ordinals.put(kind, committed.list(kind).index(0, end, snapshotIds::contains)));
        return found;
    }

    /** The ordinal from which a list has yet to be searched. */
    long end(ListKind kind) {
        return ends.getOrDefault(kind, 0L);
    }

    /** The ordinals that were found for some of the snapshots. Their entries may have been removed since. */
    Stream<Long> ordinals(ListKind kind, Set<Long> snapshotIds) {
        ListMultimap<Long, Long> found = ordinals.getOrDefault(kind, ImmutableListMultimap.of());
        return snapshotIds.stream().flatMap(id -> found.get(id).stream());
    }
}
