package io.waybill.tables.commit.runs;

import io.waybill.tables.commit.Addition;
import io.waybill.tables.commit.fileguard.FileGuard;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Origin;
import io.waybill.tables.state.SnapshotInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.SnapshotSummary;

/** What a snapshot's files show of its summary's claim to be a cherry-pick. A true one adds just what its source did. */
enum PickClaim {
    CONFIRMED,
    /** It has none of the source's files, and so none of its runs. */
    REFUTED,
    /** The source's runs are neither done on its branch nor made again there. */
    DOUBTFUL;

    /** Files' notes last a day. */
    private static final Duration SURELY_NOTED = Duration.ofHours(23);

    /**
     * @param request the request's snapshots by id, whose picks form no cycle
     * @param before the table as the request found it
     */
    static PickClaim of(Addition pick, Map<Long, Addition> request, Lineage before, long nowMillis) {
        Long sourceId = Repeats.sourceIdIn(pick.summary());
        if (sourceId == null) {
            return CONFIRMED;
        }
        List<String> files = pick.files().get().added();
        Addition staged = request.get(sourceId);
        if (staged != null) {
            boolean same =
                    Set.copyOf(files).equals(Set.copyOf(staged.files().get().added()));
            return same && of(staged, request, before, nowMillis) == CONFIRMED ? CONFIRMED : DOUBTFUL;
        }
        RunFiles recorded = new RunFiles(Origin.of(before, sourceId).extras());
        if (recorded.added(files)) {
            return CONFIRMED;
        }
        SnapshotInfo source = before.snapshot(sourceId);
        if (!recorded.areRecorded() && source != null && areNotedAsAllOf(source, Set.copyOf(files), before)) {
            return CONFIRMED;
        }
        boolean isNoted = recorded.areRecorded()
                && !recorded.added(List.of())
                && source != null
                && source.timestampMillis() > nowMillis - SURELY_NOTED.toMillis();
        return isNoted && !files.isEmpty() && files.stream().noneMatch(file -> FileGuard.isNoted(before, file))
                ? REFUTED
                : DOUBTFUL;
    }

    /** An earlier release's snapshot has no hash. If it is a pick itself, nothing has checked its own claim. */
    private static boolean areNotedAsAllOf(SnapshotInfo source, Set<String> files, Lineage table) {
        return Repeats.sourceIdIn(source.summary()) == null
                && String.valueOf(files.size()).equals(source.summary().get(SnapshotSummary.ADDED_FILES_PROP))
                && !source.summary().containsKey(SnapshotSummary.ADDED_DELETE_FILES_PROP)
                && files.stream().allMatch(file -> FileGuard.isNotedAsAddedBy(table, file, source.id()));
    }
}
