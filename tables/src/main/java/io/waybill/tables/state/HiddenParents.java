package io.waybill.tables.state;

import com.google.common.primitives.Longs;
import io.waybill.protocol.Placeholders.Hidden;
import io.waybill.tables.Receipt;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Where a walk through ancestors leaves an {@link Excerpt}: the snapshots that the table keeps and the window hides, and that
 * have a child which it shows. It is made from an earlier version's, so each snapshot is parsed and looked up once.
 */
final class HiddenParents {
    static final HiddenParents NONE = new HiddenParents(0, new long[0], HistoryList.EMPTY, new long[0], Map.of());

    private static final long BYTES_PER_PARENT = 160;

    private record Kept(long ordinal, Hidden snapshot) {
        static Kept of(Entry entry) {
            SnapshotInfo snapshot = SnapshotInfo.of(entry);
            return new Kept(
                    entry.ordinal(), new Hidden(snapshot.id(), snapshot.sequenceNumber(), snapshot.timestampMillis()));
        }
    }

    private final long version;

    /** The parent of each snapshot from the window's start on, in their order. */
    private final long[] ofRecent;

    private final HistoryList named;
    private final long[] ofNamed;

    /** Each parent that is not shown, by its id. It is empty if it has expired. */
    private final Map<Long, Optional<Kept>> unshown;

    private HiddenParents(
            long version, long[] ofRecent, HistoryList named, long[] ofNamed, Map<Long, Optional<Kept>> unshown) {
        this.version = version;
        this.ofRecent = ofRecent;
        this.named = named;
        this.ofNamed = ofNamed;
        this.unshown = unshown;
    }

    /**
     * Those of a version that has lost none but its oldest snapshots since this one.
     *
     * @param recent its snapshots from the window's start on
     * @param older those before it that refs name
     */
    HiddenParents next(Excerpt.Source source, HistoryList recent, HistoryList older, LongPredicate isUnshown) {
        long[] recentParents = parentsOfRecent(recent);
        long[] olderParents = older.equals(named) ? ofNamed : parentsOf(older.stream());
        HistoryList whole = source.lists().apply(ListKind.SNAPSHOTS);
        long oldest = whole.firstOrdinalOr(Long.MAX_VALUE);
        Map<Long, Optional<Kept>> parents = new HashMap<>();
        LongStream.concat(Arrays.stream(recentParents), Arrays.stream(olderParents))
                .filter(id -> id != Receipt.NO_SNAPSHOT && isUnshown.test(id))
                .forEach(id -> parents.put(
                        id, unshown.getOrDefault(id, Optional.empty()).filter(kept -> kept.ordinal >= oldest)));
        Set<Long> unknown = new HashSet<>(parents.keySet());
        unknown.removeAll(unshown.keySet());
        whole.lookUp(unknown, source.version())
                .forEach(entry -> parents.put(entry.snapshotId(), Optional.of(Kept.of(entry))));
        return new HiddenParents(source.version(), recentParents, older, olderParents, parents);
    }

    /** Oldest first. */
    List<Hidden> list() {
        return unshown.values().stream()
                .flatMap(Optional::stream)
                .sorted(Comparator.comparingLong(Kept::ordinal))
                .map(Kept::snapshot)
                .toList();
    }

    long weight() {
        return (long) Long.BYTES * (ofRecent.length + ofNamed.length) + BYTES_PER_PARENT * unshown.size();
    }

    private long[] parentsOfRecent(HistoryList recent) {
        long[] added = parentsOf(recent.streamFrom(Entry.firstOrdinalOf(version + 1)));
        int passed = ofRecent.length + added.length - recent.size();
        boolean hasWidened = passed < 0;
        return hasWidened
                ? parentsOf(recent.stream())
                : Longs.concat(Arrays.copyOfRange(ofRecent, passed, ofRecent.length), added);
    }

    private static long[] parentsOf(Stream<Entry> snapshots) {
        return snapshots
                .mapToLong(entry ->
                        Objects.requireNonNullElse(SnapshotInfo.of(entry).parentId(), Receipt.NO_SNAPSHOT))
                .toArray();
    }
}
