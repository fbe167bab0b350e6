package io.waybill.tables.commit.definition;

import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.fileguard.Census;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Snapshot;

/** Iceberg's builders compare each new schema, spec, sort order or view version with all the others. */
public final class UpdateLimits {
    private static final int MAX_COSTLY_UPDATES = 1000;

    /** The table has to keep a {@link Census} of each at once. */
    private static final int MAX_PARENTS = 1000;

    private UpdateLimits() {}

    /** Refuses a commit whose cost would grow faster than its size. */
    public static void check(List<MetadataUpdate> updates) {
        if (updates.size() <= Math.min(MAX_COSTLY_UPDATES, MAX_PARENTS)) {
            return;
        }
        if (updates.stream().filter(UpdateLimits::isCostly).count() > MAX_COSTLY_UPDATES) {
            throw new Refusal(
                    Problem.TOO_LARGE,
                    "One commit can add, choose or remove schemas, partition specs, sort orders and view versions "
                            + MAX_COSTLY_UPDATES + " times at most");
        }
        List<Snapshot> added = updates.stream()
                .filter(MetadataUpdate.AddSnapshot.class::isInstance)
                .map(update -> ((MetadataUpdate.AddSnapshot) update).snapshot())
                .toList();
        Set<Long> own = added.stream().map(Snapshot::snapshotId).collect(Collectors.toSet());
        long parents = added.stream()
                .map(Snapshot::parentId)
                .filter(id -> id != null && !own.contains(id))
                .distinct()
                .count();
        if (parents > MAX_PARENTS) {
            throw new Refusal(
                    Problem.TOO_LARGE, "One commit can build on " + MAX_PARENTS + " of a table's snapshots at most");
        }
    }

    private static boolean isCostly(MetadataUpdate update) {
        return update instanceof MetadataUpdate.AddSchema
                || update instanceof MetadataUpdate.SetCurrentSchema
                || update instanceof MetadataUpdate.RemoveSchemas
                || update instanceof MetadataUpdate.AddPartitionSpec
                || update instanceof MetadataUpdate.RemovePartitionSpecs
                || update instanceof MetadataUpdate.AddSortOrder
                || update instanceof MetadataUpdate.AddViewVersion
                || update instanceof MetadataUpdate.SetCurrentViewVersion;
    }
}
