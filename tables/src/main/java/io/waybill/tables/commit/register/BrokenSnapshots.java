package io.waybill.tables.commit.register;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import io.waybill.ledger.Ledger;
import io.waybill.tables.commit.runs.SinkCheckpoints;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.SinkCheckpoint;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * Expires the snapshots that a search found to lack files, in a table that has come back.
 *
 * <p>What a ref reaches only through such a snapshot goes with it, be that a parent or a cherry-pick's source. Before
 * 1.10, Iceberg's expiry takes a snapshot behind a gap for rolled back, and deletes its live files. A sink that cannot walk back
 * to its last commit might make it again. So that chain goes only where the sinks' positions have been copied to the head.
 */
public final class BrokenSnapshots {
    /** By id and oldest first, so that each comes after those that it leads to. */
    private final SequencedMap<Long, Link> history = new LinkedHashMap<>();

    private final Set<Long> broken;

    /** Those that have a commit in the history. */
    private final Set<String> sinks = new HashSet<>();

    /** @param sinks those that take it for a commit of their own */
    private record Link(
            long id, @Nullable Long parentId, @Nullable Long sourceId, List<String> sinks) {
        static Link of(SnapshotInfo snapshot, long nowMillis) {
            return new Link(
                    snapshot.id(),
                    snapshot.parentId(),
                    snapshot.count(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP),
                    List.copyOf(sinksOf(snapshot, nowMillis).toList()));
        }

        void addTargetsTo(Set<Long> snapshots) {
            Stream.of(parentId, sourceId).filter(Objects::nonNull).forEach(snapshots::add);
        }
    }

    /** The commits that a branch's sinks walk back to, and the broken snapshots that they meet, newest first. */
    private record Walk(List<Long> lastCommits, List<Long> broken) {}

    /** @param snapshots all of the table's, oldest first */
    public BrokenSnapshots(Stream<SnapshotInfo> snapshots, Set<Long> lackingFiles, long nowMillis) {
        broken = lackingFiles;
        if (!broken.isEmpty()) {
            snapshots.forEachOrdered(snapshot -> history.put(snapshot.id(), Link.of(snapshot, nowMillis)));
            history.values().forEach(snapshot -> sinks.addAll(snapshot.sinks));
        }
    }

    public boolean isEmpty() {
        return broken.isEmpty();
    }

    /**
     * Returns whether no broken snapshot had to stay for a sink.
     *
     * @param copyPositions is given a branch and its sinks' last commits, oldest first. See {@link SinkPositions#copy}
     */
    public boolean expire(Draft draft, BiPredicate<String, List<Long>> copyPositions) {
        Set<Long> named =
                draft.refs().values().stream().map(SnapshotRef::snapshotId).collect(toSet());
        Set<Long> neededBySinks = new HashSet<>();
        new TreeMap<>(Maps.filterValues(draft.refs(), SnapshotRef::isBranch)).forEach((branch, ref) -> {
            Walk walk = walkOfSinks(ref.snapshotId());
            if (!walk.broken.isEmpty() && !copyPositions.test(branch, walk.lastCommits.reversed())) {
                neededBySinks.addAll(walk.broken);
            }
        });
        Set<Long> reached = new HashSet<>(named);
        Set<Long> cutOff = new HashSet<>();
        List<Long> going = new ArrayList<>();
        for (Link snapshot : history.reversed().values()) {
            boolean mayStay = !broken.contains(snapshot.id) || neededBySinks.contains(snapshot.id);
            if (named.contains(snapshot.id) || (reached.contains(snapshot.id) && mayStay)) {
                snapshot.addTargetsTo(reached);
            } else if (broken.contains(snapshot.id) || cutOff.contains(snapshot.id)) {
                snapshot.addTargetsTo(cutOff);
                going.add(snapshot.id);
            }
        }
        draft.removeSnapshots(going.reversed());
        return neededBySinks.isEmpty();
    }

    /** A sink walks back from its branch's head, so a later commit of its that the branch lacks does not count. */
    private Walk walkOfSinks(long headId) {
        List<Long> lastCommits = new ArrayList<>();
        Set<String> met = new HashSet<>();
        List<Long> passed = new ArrayList<>();
        int needed = 0;
        Link at = history.get(headId);
        // The count of steps ends a walk through parents that form a cycle, as those of a registered file may.
        for (int steps = 0; at != null && met.size() < sinks.size() && steps < history.size(); steps++) {
            if (broken.contains(at.id)) {
                passed.add(at.id);
            }
            if (met.addAll(at.sinks)) {
                lastCommits.add(at.id);
                needed = passed.size();
            }
            at = history.get(at.parentId);
        }
        return new Walk(lastCommits, passed.subList(0, needed));
    }

    private static Stream<String> sinksOf(SnapshotInfo snapshot, long nowMillis) {
        boolean isRecent = snapshot.timestampMillis() > nowMillis - Ledger.KEY_LIFETIME.toMillis();
        return Stream.concat(
                Stream.ofNullable(isRecent ? SinkCheckpoints.flinkSink(snapshot.summary()) : null),
                snapshot.summary().keySet().stream().filter(key -> key.startsWith(SinkCheckpoint.KAFKA_OFFSETS)));
    }
}
