package io.waybill.tables.commit.runs;

import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Origin;
import io.waybill.tables.state.Run;
import io.waybill.tables.state.SnapshotInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the runs of the snapshots in a metadata file that is being registered.
 *
 * <p>If the catalog still has the table that took a snapshot, that table's records say which runs it completed, and
 * whose they were. Otherwise its summary does, and the runs are anyone's. A summary does not say whether a writer's run
 * went on in another snapshot, so the run counts as whole only if the file shows what landed next, and else as a
 * {@linkplain Run#part part}.
 */
public final class RegisteredRuns {

    private final List<Lineage> originals;
    private final long lastSequenceNumber;
    private final Map<Long, SnapshotInfo> byId = new HashMap<>();
    private final Set<Long> sequenceNumbers = new HashSet<>();

    /** The snapshots with a child that names the same writer's run. */
    private final Set<Long> continued = new HashSet<>();

    /** @param originals the tables with the same UUID */
    public RegisteredRuns(List<SnapshotInfo> snapshots, long lastSequenceNumber, List<Lineage> originals) {
        this.originals = originals;
        this.lastSequenceNumber = lastSequenceNumber;
        for (SnapshotInfo snapshot : snapshots) {
            byId.put(snapshot.id(), snapshot);
            sequenceNumbers.add(snapshot.sequenceNumber());
        }
        for (SnapshotInfo snapshot : snapshots) {
            SnapshotInfo parent = byId.get(snapshot.parentId());
            Run named = writersRun(snapshot);
            if (parent != null && named != null && named.equals(writersRun(parent))) {
                continued.add(parent.id());
            }
        }
    }

    /** Whether the file lacks a snapshot that another descends from or was picked from, and so may hide runs. */
    public boolean hasGaps() {
        return byId.values().stream()
                .anyMatch(snapshot -> lacks(snapshot.parentId()) || lacks(Repeats.sourceIdIn(snapshot.summary())));
    }

    /** Records until when the table took commits of which neither the file nor an original has a trace. */
    public void dateGaps(Draft draft) {
        UnseenHistory.record(
                draft.lineage(),
                byId.values().stream().filter(it -> lacks(it.parentId())),
                originals,
                draft.timeMillis());
    }

    /** @param flinkFiles the files that the snapshot adds, if it is a Flink commit */
    public Origin originOf(
            Lineage table, SnapshotInfo snapshot, @Nullable String branch, Supplier<List<String>> flinkFiles) {
        Origin known = recordedOrigin(snapshot.id());
        Set<Run> runs = new LinkedHashSet<>(
                Repeats.named(snapshot.summary(), flinkFiles, "").toList());
        Run named = writersRun(snapshot);
        if (named != null && (known != null || !endsItsRun(snapshot))) {
            runs.remove(named);
        }
        if (known != null) {
            runs.addAll(known.runs());
        } else {
            List<Run> picked = Repeats.picked(table, snapshot.summary());
            runs.addAll(picked);
            runs.addAll(new RunRule(table, null).piecesOf(snapshot.summary(), picked, PickClaim.DOUBTFUL));
        }
        if (named != null
                && runs.stream().map(run -> run.of("")).noneMatch(Set.of(named, named.part())::contains)
                && beginsAPart(snapshot)) {
            runs.add(named.part());
        }
        return new Origin(branch, known == null ? List.of() : known.extras(), List.copyOf(runs));
    }

    /** Null if no original knows the snapshot, or if it landed in the first storage format, which recorded no origins. */
    private @Nullable Origin recordedOrigin(long snapshotId) {
        for (Lineage original : originals) {
            Origin origin = Origin.of(original, snapshotId);
            if (original.landed(snapshotId) != null
                    && (!origin.runs().isEmpty() || !original.ancestry().predatesLines(snapshotId))) {
                return origin;
            }
        }
        return null;
    }

    /** The snapshots of one commit have consecutive sequence numbers. Format version 1 has none to go by. */
    private boolean endsItsRun(SnapshotInfo snapshot) {
        long number = snapshot.sequenceNumber();
        return !continued.contains(snapshot.id())
                && number > 0
                && (number == lastSequenceNumber || sequenceNumbers.contains(number + 1));
    }

    /** One snapshot stands for all of a run's parts: the first that does more than delete, or else the last. */
    private boolean beginsAPart(SnapshotInfo snapshot) {
        SnapshotInfo parent = byId.get(snapshot.parentId());
        boolean followsAPart = parent != null
                && Objects.equals(writersRun(parent), writersRun(snapshot))
                && !WriterSequence.onlyDeletes(parent.summary());
        return !followsAPart && !(WriterSequence.onlyDeletes(snapshot.summary()) && continued.contains(snapshot.id()));
    }

    private boolean lacks(@Nullable Long snapshotId) {
        return snapshotId != null && !byId.containsKey(snapshotId);
    }

    private static @Nullable Run writersRun(SnapshotInfo snapshot) {
        return WriterSequence.runIn(snapshot.summary(), "");
    }
}
