package io.waybill.harness.faults.check;

import static io.waybill.harness.faults.history.Promise.LINEAR_HISTORY;
import static java.util.stream.Collectors.groupingBy;

import io.waybill.harness.faults.history.Call;
import io.waybill.harness.faults.history.Call.Part;
import io.waybill.harness.faults.history.Sighting;
import io.waybill.harness.faults.history.Violation;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every snapshot that any reply ever showed. The load writes only to main, so each table's must form one chain. */
final class Lineage {
    private final Collection<Sighting> sightings;
    private final Map<String, Sighting> byId = new HashMap<>();

    Lineage(Collection<Sighting> sightings) {
        this.sightings = sightings;
        for (Sighting seen : sightings) {
            byId.merge(seen.table() + "/" + seen.id(), seen, (one, other) -> isWhole(one) ? one : other);
        }
    }

    /** The snapshot that a part of a change became, if any reply showed it. */
    @Nullable
    Sighting landed(Part part) {
        return find(part.table(), part.payload());
    }

    /** Whether one snapshot may have landed after another. Either may have expired before any reply showed it. */
    boolean mayBeLater(String table, long id, long thanId) {
        Sighting one = find(table, id);
        Sighting other = find(table, thanId);
        return id != thanId && (one == null || other == null || one.sequence() > other.sequence());
    }

    /** The manifest lists of a table's snapshots, up to a sequence number. */
    Stream<String> listsUpTo(String table, long sequence) {
        return byId.values().stream()
                .filter(seen -> seen.table().equals(table) && seen.sequence() <= sequence && isWhole(seen))
                .sorted(Comparator.comparingLong(Sighting::sequence))
                .map(Sighting::manifestList);
    }

    void check(Collection<Call> calls, Consumer<Violation> found) {
        for (Sighting seen : sightings) {
            Sighting known = find(seen.table(), seen.id());
            if (known != null && (known.sequence() != seen.sequence() || (isWhole(seen) && !seen.equals(known)))) {
                found.accept(LINEAR_HISTORY.broken("one snapshot was shown as %s and as %s", seen, known));
            }
        }
        byId.values().stream()
                .sorted(Comparator.comparingLong(Sighting::sequence))
                .collect(groupingBy(Sighting::table))
                .values()
                .forEach(chain -> checkChain(chain, found));
        calls.stream().filter(Call::succeeded).forEach(call -> checkBases(call, found));
    }

    private void checkChain(List<Sighting> chain, Consumer<Violation> found) {
        for (int i = 1; i < chain.size(); i++) {
            Sighting previous = chain.get(i - 1);
            Sighting next = chain.get(i);
            if (next.sequence() == previous.sequence() || (isWhole(next) && !mayFollow(previous, next))) {
                found.accept(LINEAR_HISTORY.broken("%s does not follow %s", next, previous));
            }
        }
    }

    /** A parent that expired before any reply showed it is no fault, if there is room for it between the two. */
    private boolean mayFollow(Sighting previous, Sighting next) {
        Long parent = next.parent();
        return parent != null
                && (parent == previous.id()
                        || (find(next.table(), parent) == null && next.sequence() > previous.sequence() + 1));
    }

    private void checkBases(Call call, Consumer<Violation> found) {
        for (Part part : call.parts()) {
            Sighting landed = landed(part);
            Long base = part.strictBase();
            if (base != null && landed != null && isWhole(landed) && !base.equals(landed.parent())) {
                found.accept(LINEAR_HISTORY.broken("%s won on a stale base, as %s", call, landed));
            }
        }
    }

    private @Nullable Sighting find(String table, Object id) {
        return byId.get(table + "/" + id);
    }

    private static boolean isWhole(Sighting sighting) {
        return sighting.manifestList() != null;
    }
}
