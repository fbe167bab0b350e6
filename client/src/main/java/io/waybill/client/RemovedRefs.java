package io.waybill.client;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirement.AssertRefSnapshotID;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/** Iceberg asserts no ref that it removes, so removing or renaming a branch would discard a commit that has just landed on it. */
final class RemovedRefs {
    private RemovedRefs() {}

    /** The change, which also requires each ref that it removes to be where {@code base} has it. */
    static UpdateTableRequest asserted(UpdateTableRequest change, Map<String, SnapshotRef> base) {
        return asserted(change, base, Set.of());
    }

    /** A replace is meant to discard whatever main has. */
    static UpdateTableRequest assertedInReplace(UpdateTableRequest change, Map<String, SnapshotRef> base) {
        return asserted(change, base, Set.of(SnapshotRef.MAIN_BRANCH));
    }

    private static UpdateTableRequest asserted(
            UpdateTableRequest change, Map<String, SnapshotRef> base, Set<String> exempt) {
        List<UpdateRequirement> requirements = new ArrayList<>(change.requirements());
        Set<String> covered = new HashSet<>(exempt);
        for (UpdateRequirement requirement : requirements) {
            if (requirement instanceof AssertRefSnapshotID ref) {
                covered.add(ref.refName());
            }
        }
        for (MetadataUpdate update : change.updates()) {
            if (update instanceof MetadataUpdate.RemoveSnapshotRef removal && covered.add(removal.name())) {
                SnapshotRef ref = base.get(removal.name());
                requirements.add(new AssertRefSnapshotID(removal.name(), ref == null ? null : ref.snapshotId()));
            }
        }
        return UpdateTableRequest.create(change.identifier(), requirements, change.updates());
    }
}
