package io.waybill.tables.commit.register;

import com.google.common.primitives.Longs;
import io.waybill.ledger.Ledger;
import io.waybill.tables.cleanup.Expiry;
import io.waybill.tables.commit.Change;
import io.waybill.tables.commit.runs.SinkCheckpoints;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.SinkCheckpoint;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * Expires the snapshots whose files have been deleted, in a table that comes back as it was before they expired. The
 * chain back to a sink's last commit stays, as in {@link Expiry}, or the sink might make that commit again. So
 * does a snapshot whose parent or cherry-picked source stays: before 1.10, Iceberg's expiry takes what main does not
 * reach through those for rolled back, and deletes its live files.
 */
public final class BrokenSnapshots implements Change {
    private final List<Link> found = new ArrayList<>();

    private record Link(
            long id, @Nullable Long parentId, @Nullable Long sourceId) {
        static Link of(SnapshotInfo snapshot) {
            String source = snapshot.summary().get(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP);
            return new Link(snapshot.id(), snapshot.parentId(), source == null ? null : Longs.tryParse(source));
        }

        boolean leadsToAny(Set<Long> snapshots) {
            return snapshots.contains(parentId) || snapshots.contains(sourceId);
        }
    }

    /** @param snapshots all of the table's, oldest first */
    public BrokenSnapshots(Stream<SnapshotInfo> snapshots, Set<Long> broken, long nowMillis) {
        if (broken.isEmpty()) {
            return;
        }
        Map<String, Integer> brokenBeforeLastCommit = new HashMap<>();
        Set<Long> staying = new HashSet<>();
        snapshots.forEachOrdered(snapshot -> {
            sinksOf(snapshot, nowMillis).forEach(sink -> brokenBeforeLastCommit.put(sink, found.size()));
            Link link = Link.of(snapshot);
            if (broken.contains(link.id) && !link.leadsToAny(staying)) {
                found.add(link);
            } else {
                staying.add(snapshot.id());
            }
        });
        int free = brokenBeforeLastCommit.values().stream().reduce(found.size(), Math::min);
        found.subList(free, found.size()).clear();
    }

    public boolean isEmpty() {
        return found.isEmpty();
    }

    @Override
    public boolean needsFile() {
        return false;
    }

    @Override
    public void applyTo(Draft draft, Uploads uploads) {
        List<Long> named =
                draft.refs().values().stream().map(SnapshotRef::snapshotId).toList();
        Set<Long> staying = new HashSet<>();
        List<Long> going = new ArrayList<>();
        for (Link snapshot : found) {
            (named.contains(snapshot.id) || snapshot.leadsToAny(staying) ? staying : going).add(snapshot.id);
        }
        draft.removeSnapshots(going);
    }

    private static Stream<String> sinksOf(SnapshotInfo snapshot, long nowMillis) {
        boolean isRecent = snapshot.timestampMillis() > nowMillis - Ledger.KEY_LIFETIME.toMillis();
        return Stream.concat(
                Stream.ofNullable(isRecent ? SinkCheckpoints.flinkSink(snapshot.summary()) : null),
                snapshot.summary().keySet().stream().filter(key -> key.startsWith(SinkCheckpoint.KAFKA_OFFSETS)));
    }
}
