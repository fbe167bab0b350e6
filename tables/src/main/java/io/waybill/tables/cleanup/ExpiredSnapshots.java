package io.waybill.tables.cleanup;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.math.LongMath;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Entry;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.Reprieves;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.SnapshotRef;
import org.jspecify.annotations.Nullable;

/**
 * Finds the snapshots that a retention lets go, by Iceberg's rules: a branch keeps its ancestors for its own time, and
 * the table's time holds for the rest. That can take a walk through all of history, so it is done on a version that
 * nobody waits for, and only checked against the one that counts.
 */
public final class ExpiredSnapshots {
    private final Draft draft;
    private final Retention retention;
    private final Map<Long, Long> heldFrom;
    private final List<SnapshotRef> branches;
    private final Set<Long> named = new HashSet<>();
    private final Map<Long, Ancestors> ancestors = new HashMap<>();
    private final List<Found> found = new ArrayList<>();
    private long nextOrdinal;
    private long sameUntilMillis = Long.MAX_VALUE;

    /** All that is kept of a snapshot, whose summary may be large. */
    public record Found(long id, String manifestList) {}

    /** What a branch keeps. */
    private record Hold(long headSerial, Retention retention) {}

    /** @param heldFrom by a branch's head, the serial from which a stream needs its ancestors */
    public ExpiredSnapshots(Draft draft, Retention retention, Map<Long, Long> heldFrom, int limit) {
        this.draft = draft;
        this.retention = retention;
        this.heldFrom = heldFrom;
        this.branches = branchesOf(draft);
        find(limit);
    }

    /** Oldest first. */
    public List<Found> all() {
        return List.copyOf(found);
    }

    /** Until when a search of this version would find the same, since nothing that it took for young has aged. */
    public long sameUntilMillis() {
        return sameUntilMillis;
    }

    /** Those among some of them that may still go in a later version, or null if that takes a new search. */
    public @Nullable List<Found> in(Draft later, @Nullable Retention wanted, List<Found> some) {
        Lineage table = later.lineage();
        Set<Hold> known = new HashSet<>();
        for (SnapshotRef branch : branches) {
            Lineage.Landed head = table.landed(branch.snapshotId());
            if (head != null) {
                known.add(new Hold(head.serial(), retention.of(branch)));
            }
        }
        if (!retention.equals(wanted)
                || !branchesOf(later).stream()
                        .allMatch(branch -> known.contains(new Hold(grewFrom(branch, table), retention.of(branch))))) {
            return null;
        }
        Set<Long> heads =
                later.refs().values().stream().map(SnapshotRef::snapshotId).collect(toSet());
        return some.stream()
                .filter(it -> table.retains(it.id) && !heads.contains(it.id))
                .toList();
    }

    /** The serial of a later branch's newest snapshot that the search could see, or 0. */
    private long grewFrom(SnapshotRef branch, Lineage table) {
        Lineage.Landed at = table.landed(branch.snapshotId());
        while (at != null && at.runStart() > draft.lastSerial()) {
            Lineage.Landed parent = table.landed(at.runParentId());
            at = parent != null && parent.serial() < at.runStart() ? parent : null;
        }
        return at == null ? 0 : Math.min(at.serial(), draft.lastSerial());
    }

    private static List<SnapshotRef> branchesOf(Draft draft) {
        return draft.refs().values().stream().filter(SnapshotRef::isBranch).toList();
    }

    private void find(int limit) {
        Lineage table = draft.lineage();
        draft.refs().values().forEach(ref -> named.add(ref.snapshotId()));
        for (SnapshotRef branch : branches) {
            table.ancestors(branch.snapshotId())
                    .limit(Math.max(1, retention.of(branch).minSnapshots()))
                    .forEach(snapshot -> named.add(snapshot.id()));
        }
        while (nextOrdinal < Long.MAX_VALUE && found.size() < limit) {
            boolean ended = draft.list(ListKind.SNAPSHOTS)
                    .streamFrom(nextOrdinal)
                    .allMatch(entry -> judge(entry) && found.size() < limit);
            nextOrdinal = ended ? Long.MAX_VALUE : nextOrdinal;
        }
    }

    /** Returns whether the search goes on with the very next entry. */
    private boolean judge(Entry entry) {
        nextOrdinal = entry.ordinal() + 1;
        Lineage.Landed landed = draft.lineage().landed(entry.snapshotId());
        if (landed == null || named.contains(entry.snapshotId())) {
            return true;
        }
        SnapshotInfo snapshot = SnapshotInfo.of(entry);
        long shortest = branches.stream()
                .mapToLong(branch -> retention.of(branch).maxAgeMillis())
                .reduce(retention.maxAgeMillis(), Math::min);
        if (!isOlder(snapshot, entry, landed, shortest)) {
            // All after it are young too, unless it only seems young because its writer's clock was far ahead.
            boolean isAhead = snapshot.timestampMillis() > draft.nowMillis();
            nextOrdinal = isAhead ? nextOrdinal : Long.MAX_VALUE;
            return isAhead;
        }
        boolean onABranch = false;
        for (SnapshotRef branch : branches) {
            Ancestors ofBranch = ancestorsOf(branch, landed.serial());
            boolean isAncestor = ofBranch.contains(landed.serial());
            if (isAncestor && isKeptBy(branch, snapshot, entry, landed)) {
                // The branch keeps the rest of this run too.
                nextOrdinal = Math.max(nextOrdinal, ofBranch.endOfRun(landed).ordinal() + 1);
                return nextOrdinal == entry.ordinal() + 1;
            }
            onABranch |= isAncestor;
        }
        if ((onABranch || isOlder(snapshot, entry, landed, retention.maxAgeMillis())) && !isReprieved(snapshot)) {
            found.add(new Found(snapshot.id(), snapshot.manifestList()));
        }
        return true;
    }

    private boolean isReprieved(SnapshotInfo snapshot) {
        Long since = Reprieves.grantedAt(draft.lineage(), snapshot.id());
        if (since == null) {
            return false;
        }
        long until = since + retention.reprieveMillis(draft.refs().get(SnapshotRef.MAIN_BRANCH));
        if (until < draft.nowMillis()) {
            return false;
        }
        sameUntilMillis = Math.min(sameUntilMillis, until);
        return true;
    }

    /** Snapshots are judged oldest first, so the first that asks says how far back to go. */
    private Ancestors ancestorsOf(SnapshotRef branch, long serial) {
        if (ancestors.isEmpty()) {
            branches.stream()
                    .map(SnapshotRef::snapshotId)
                    .distinct()
                    .forEach(head ->
                            ancestors.put(head, new Ancestors(draft.lineage(), head, serial, ancestors.values())));
        }
        return requireNonNull(ancestors.get(branch.snapshotId()));
    }

    private boolean isKeptBy(SnapshotRef branch, SnapshotInfo snapshot, Entry entry, Lineage.Landed landed) {
        return landed.serial() >= heldFrom.getOrDefault(branch.snapshotId(), Long.MAX_VALUE)
                || !isOlder(snapshot, entry, landed, retention.of(branch).maxAgeMillis());
    }

    /**
     * A snapshot's time is its writer's word, but the catalog puts no time from the future in main's log. Of a request's
     * snapshots, that log may have only the last.
     */
    private boolean isOlder(SnapshotInfo snapshot, Entry entry, Lineage.Landed landed, long ageMillis) {
        long cutoff = draft.nowMillis() - ageMillis;
        long millis = snapshot.timestampMillis();
        if (millis >= cutoff) {
            millis = draft.list(ListKind.SNAPSHOT_LOG)
                    .streamFrom(entry.ordinal())
                    .takeWhile(entry::isOfSameVersion)
                    .reduce((earlier, later) -> earlier.snapshotId() == snapshot.id() ? earlier : later)
                    .filter(logged -> logged.number("timestamp-ms") < snapshot.timestampMillis()
                            && draft.lineage().isAncestor(landed, logged.snapshotId()))
                    .map(logged -> logged.number("timestamp-ms"))
                    .orElse(millis);
        }
        if (millis >= cutoff) {
            sameUntilMillis = Math.min(sameUntilMillis, LongMath.saturatedAdd(millis, ageMillis));
        }
        return millis < cutoff;
    }
}
