package io.waybill.tables.commit;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.MetadataUpdate;

/** What an update concerns. A request's kinds are found once, so that a check which none of them can fail costs a branch. */
enum UpdateKind {
    NEW_SNAPSHOT,
    REF,
    STATISTICS,
    /** Of snapshots, refs, schemas or partition specs. */
    REMOVAL,
    DEFINITION;

    static Set<UpdateKind> in(List<MetadataUpdate> updates) {
        Set<UpdateKind> kinds = EnumSet.noneOf(UpdateKind.class);
        for (MetadataUpdate update : updates) {
            kinds.add(of(update));
            if (update instanceof MetadataUpdate.RemoveSchemas
                    || update instanceof MetadataUpdate.RemovePartitionSpecs) {
                kinds.add(REMOVAL);
            }
        }
        return kinds;
    }

    static UpdateKind of(MetadataUpdate update) {
        return switch (update) {
            case MetadataUpdate.AddSnapshot _ -> NEW_SNAPSHOT;
            case MetadataUpdate.SetSnapshotRef _ -> REF;
            case MetadataUpdate.RemoveSnapshots _, MetadataUpdate.RemoveSnapshotRef _ -> REMOVAL;
            case MetadataUpdate.SetStatistics _,
                    MetadataUpdate.RemoveStatistics _,
                    MetadataUpdate.SetPartitionStatistics _,
                    MetadataUpdate.RemovePartitionStatistics _ -> STATISTICS;
            default -> DEFINITION;
        };
    }
}
