package io.waybill.tables.commit.register;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Encryption;
import io.waybill.tables.commit.Snapshots;
import io.waybill.tables.commit.rebase.ManifestRebaser;
import io.waybill.tables.commit.runs.Repeats;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.manifest.Listed;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Origin;
import io.waybill.tables.state.SnapshotInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotRef;

/**
 * Lets streaming sinks do without {@link BrokenSnapshots}. A sink reads only its position from its last commit, so an empty
 * append with that position serves as well. Flink makes such commits itself while it is idle. The branch's rows stay as they are.
 */
public record SinkPositions(Snapshots snapshots, RandomGenerator random) {

    /**
     * Adds one such append to a branch for each commit. They keep their order, which tells a running job from those that it
     * replaced. It changes nothing, and returns false, if the catalog cannot build on the branch's head.
     */
    public boolean copy(Draft draft, String branch, List<Long> commits, Uploads uploads) {
        if (!canBuildOn(draft, branch)) {
            return false;
        }
        List<SnapshotInfo> originals = commits.stream()
                .map(id -> requireNonNull(draft.lineage().snapshot(id)))
                .toList();
        for (SnapshotInfo original : originals) {
            Map<String, String> summary = new LinkedHashMap<>();
            summary.put(SnapshotInfo.OPERATION, DataOperations.APPEND);
            summary.putAll(Maps.filterKeys(
                    original.summary(), key -> key.startsWith("flink.") || key.startsWith("kafka.connect.")));
            append(draft, branch, summary, uploads);
        }
        return true;
    }

    private boolean canBuildOn(Draft draft, String branch) {
        try {
            return !Encryption.isOn(draft.definition())
                    && (head(draft, branch).list().stream().allMatch(Manifest::hasCounts)
                            || draft.definition().formatVersion() == 1);
        } catch (Refusal unreadable) {
            if (unreadable.isLostRace()) {
                throw unreadable;
            }
            return false;
        } catch (StorageException e) {
            if (!e.isArchived()) {
                throw e;
            }
            return false;
        }
    }

    private void append(Draft draft, String branch, Map<String, String> summary, Uploads uploads) {
        Listed parent = head(draft, branch);
        long id = random.nextLong(1, Long.MAX_VALUE);
        snapshots.build(
                draft,
                draft.definition().formatVersion(),
                parent,
                new SnapshotInfo(id, null, 0, 0, summary, "", parent.snapshot().schemaId(), null, null, null),
                new ManifestRebaser.Result(List.of(), parent.list(), Map.of(), /* isOnHead= */ false),
                new Snapshots.Files(List.of(), Set.of(), id, Map.of()),
                uploads);
        SnapshotRef ref = requireNonNull(draft.refs().get(branch));
        draft.setRef(branch, SnapshotRef.builderFrom(ref, id).build());
        Repeats.record(draft.lineage(), id, summary, new Origin(branch, List.of(), List.of()), draft.nowMillis());
    }

    private Listed head(Draft draft, String branch) {
        return requireNonNull(snapshots.manifests().parents().get(draft.lineage(), draft.headOf(branch)));
    }
}
