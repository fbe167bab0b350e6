package io.waybill.tables.commit.register;

import static java.util.stream.Collectors.toSet;

import io.waybill.ledger.Ledger;
import io.waybill.tables.cleanup.Expiry;
import io.waybill.tables.commit.Change;
import io.waybill.tables.commit.runs.SinkCheckpoints;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.SinkCheckpoint;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * Expires the snapshots that a search found to lack files, in a table that has come back.
 *
 * <p>What a ref reaches only through such a snapshot goes with it, be that a parent or a cherry-pick's source. Before
 * 1.10, Iceberg's expiry takes a snapshot behind a gap for rolled back, and deletes its live files. The chain back to a
 * sink's last commit stays, as in {@link Expiry}, or the sink might make that commit again.
 */
public final class BrokenSnapshots implements Change {
    /** Newest first, so that each comes before those that it leads to. */
    private final Deque<Link> history = new ArrayDeque<>();

    private final Set<Long> broken = new HashSet<>();

    /** The broken ones that are no older than a sink's last commit, and so stay if a ref reaches them. */
    private final Set<Long> sinksMayNeed = new HashSet<>();

    private record Link(
            long id, @Nullable Long parentId, @Nullable Long sourceId) {
        static Link of(SnapshotInfo snapshot) {
            return new Link(
                    snapshot.id(), snapshot.parentId(), snapshot.count(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP));
        }

        void addTargetsTo(Set<Long> snapshots) {
            Stream.of(parentId, sourceId).filter(Objects::nonNull).forEach(snapshots::add);
        }
    }

    /** @param snapshots all of the table's, oldest first */
    public BrokenSnapshots(Stream<SnapshotInfo> snapshots, Set<Long> lackingFiles, long nowMillis) {
        if (lackingFiles.isEmpty()) {
            return;
        }
        List<Long> found = new ArrayList<>();
        Map<String, Integer> foundBeforeLastCommit = new HashMap<>();
        snapshots.forEachOrdered(snapshot -> {
            sinksOf(snapshot, nowMillis).forEach(sink -> foundBeforeLastCommit.put(sink, found.size()));
            history.addFirst(Link.of(snapshot));
            if (lackingFiles.contains(snapshot.id())) {
                found.add(snapshot.id());
            }
        });
        broken.addAll(found);
        int free = foundBeforeLastCommit.values().stream().reduce(found.size(), Math::min);
        sinksMayNeed.addAll(found.subList(free, found.size()));
    }

    public boolean isEmpty() {
        return broken.isEmpty();
    }

    @Override
    public boolean needsFile() {
        return false;
    }

    @Override
    public void applyTo(Draft draft, Uploads uploads) {
        Set<Long> named =
                draft.refs().values().stream().map(SnapshotRef::snapshotId).collect(toSet());
        Set<Long> reached = new HashSet<>(named);
        Set<Long> cutOff = new HashSet<>();
        List<Long> going = new ArrayList<>();
        for (Link snapshot : history) {
            boolean mayStay = !broken.contains(snapshot.id) || sinksMayNeed.contains(snapshot.id);
            if (named.contains(snapshot.id) || (reached.contains(snapshot.id) && mayStay)) {
                snapshot.addTargetsTo(reached);
            } else if (broken.contains(snapshot.id) || cutOff.contains(snapshot.id)) {
                snapshot.addTargetsTo(cutOff);
                going.add(snapshot.id);
            }
        }
        draft.removeSnapshots(going.reversed());
    }

    private static Stream<String> sinksOf(SnapshotInfo snapshot, long nowMillis) {
        boolean isRecent = snapshot.timestampMillis() > nowMillis - Ledger.KEY_LIFETIME.toMillis();
        return Stream.concat(
                Stream.ofNullable(isRecent ? SinkCheckpoints.flinkSink(snapshot.summary()) : null),
                snapshot.summary().keySet().stream().filter(key -> key.startsWith(SinkCheckpoint.KAFKA_OFFSETS)));
    }
}
