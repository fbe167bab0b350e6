package io.waybill.tables.state;

import com.google.common.base.Suppliers;
import io.waybill.tables.state.Ancestry.Answer;
import io.waybill.tables.state.Ancestry.Place;
import io.waybill.tables.state.Ancestry.Point;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.jspecify.annotations.Nullable;

/** Where a table's branches are in its history, for one expiry. */
final class RefHeads {
    private final Ancestry ancestry;
    private final Collection<SnapshotRef> refs;
    private final Supplier<Descent> ofBranches;

    RefHeads(Ancestry ancestry, Collection<SnapshotRef> refs) {
        this.ancestry = ancestry;
        this.refs = refs;
        this.ofBranches = Suppliers.memoize(() -> new Descent(refs.stream().filter(SnapshotRef::isBranch)));
    }

    boolean anyBranchHas(Place place) {
        return place.line() != 0
                ? ofBranches.get().endsOn(place.line()).ceiling(place.serial()) != null
                : refs.stream()
                        .anyMatch(ref -> ref.isBranch() && ancestry.contains(ref.snapshotId(), place) == Answer.YES);
    }

    /** One walk back from some refs, newest line first and no further than is asked, so each fork is read once. */
    private final class Descent {
        private final Map<Long, NavigableSet<Long>> endsByLine = new HashMap<>();
        private final NavigableMap<Long, Point> toLeave = new TreeMap<>();

        Descent(Stream<SnapshotRef> heads) {
            heads.forEach(ref -> reach(ancestry.pointOf(ref.snapshotId())));
        }

        NavigableSet<Long> endsOn(long line) {
            while (!toLeave.isEmpty() && toLeave.lastKey() > line) {
                reach(ancestry.forkOf(toLeave.pollLastEntry().getValue()));
            }
            return endsByLine.getOrDefault(line, Collections.emptyNavigableSet());
        }

        private void reach(@Nullable Point point) {
            if (point != null) {
                endsByLine
                        .computeIfAbsent(point.place().line(), _ -> new TreeSet<>())
                        .add(point.place().serial());
                toLeave.putIfAbsent(point.place().line(), point);
            }
        }
    }
}
