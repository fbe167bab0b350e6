package io.waybill.tables.commit;

import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.SnapshotInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SnapshotRef;
import org.jspecify.annotations.Nullable;

/**
 * Holds one attempt at a commit to what the grant {@code append} allows of a table's metadata: new snapshots, their own
 * statistics, and branches that grow by them. {@link Change#requireOnlyNewData} does the same for the snapshots' files.
 */
public final class AppendOnly {
    private final Set<Long> added = new HashSet<>();
    private final Map<String, @Nullable SnapshotRef> branchesBefore = new HashMap<>();

    /** Refuses updates of any other kind. The draft must not have been changed yet. */
    AppendOnly(Draft draft, List<MetadataUpdate> updates) {
        if (draft.isNew()) {
            throw refusal("creates the table");
        }
        for (MetadataUpdate update : updates) {
            if (!admits(update, draft)) {
                throw refusal("has the update " + update.getClass().getSimpleName());
            }
        }
    }

    /** @param what completes a sentence about the commit */
    public static Refusal refusal(String what) {
        return new Refusal(
                Problem.FORBIDDEN, "The grant 'append' does not allow a commit that " + what + ". That needs 'write'");
    }

    private boolean admits(MetadataUpdate update, Draft draft) {
        return switch (update) {
            case MetadataUpdate.AddSnapshot add -> added.add(add.snapshot().snapshotId());
            case MetadataUpdate.SetStatistics set -> added.contains(set.snapshotId());
            case MetadataUpdate.SetPartitionStatistics set -> added.contains(set.snapshotId());
            case MetadataUpdate.SetSnapshotRef ref -> {
                branchesBefore.put(ref.name(), draft.refs().get(ref.name()));
                yield added.contains(ref.snapshotId()) && Updates.refOf(ref).isBranch();
            }
            default -> false;
        };
    }

    /** Judges the changed draft, since a rebase chooses the snapshots' parents and may keep a branch's retention. */
    void requireBranchesOnlyGrew(Draft draft) {
        branchesBefore.forEach((name, before) -> {
            SnapshotRef after = Objects.requireNonNull(draft.refs().get(name));
            SnapshotRef.Builder grown = before == null
                    ? SnapshotRef.branchBuilder(after.snapshotId())
                    : SnapshotRef.builderFrom(before, after.snapshotId());
            if (!after.equals(grown.build())) {
                throw refusal("changes the kind or retention of " + name);
            }
            SnapshotInfo head = Objects.requireNonNull(draft.lineage().snapshot(after.snapshotId()));
            // Another new branch may start anywhere, since it changes nothing that a reader has seen.
            if ((before != null || name.equals(SnapshotRef.MAIN_BRANCH))
                    && !Objects.equals(draft.baseOf(head), before == null ? null : before.snapshotId())) {
                throw refusal("replaces the history of " + name);
            }
        });
    }
}
