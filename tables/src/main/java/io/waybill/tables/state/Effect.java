package io.waybill.tables.state;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotRef;
import org.jspecify.annotations.Nullable;

/**
 * What one version did to its table.
 *
 * @param operation that of the snapshots which it added, if any
 * @param snapshotId the last of them
 * @param branch the one that took that snapshot, or null if it was only staged
 */
public record Effect(
        @Nullable String operation,
        @Nullable Long snapshotId,
        @Nullable String branch,
        List<Alteration> alterations) {

    /** The operation of a commit that gains a snapshot. One with several kinds, such as a delete and an append, overwrites. */
    static String operationWith(@Nullable String soFar, SnapshotInfo snapshot) {
        String own = requireNonNullElse(snapshot.summary().get(SnapshotInfo.OPERATION), DataOperations.OVERWRITE);
        return soFar == null || soFar.equals(own) ? own : DataOperations.OVERWRITE;
    }

    /**
     * Adds what became of some refs. A branch's growth by the new snapshots is no alteration, as every write makes one.
     *
     * @param base what those build on. A branch that was elsewhere has lost or gained more than their operation says
     */
    Effect withRefs(
            Set<String> touched, Map<String, SnapshotRef> before, Map<String, SnapshotRef> after, @Nullable Long base) {
        String taker = null;
        for (String name : touched) {
            SnapshotRef ref = after.get(name);
            boolean took = ref != null && ref.isBranch() && Objects.equals(snapshotId, ref.snapshotId());
            if (took && (taker == null || name.equals(SnapshotRef.MAIN_BRANCH))) {
                taker = name;
            }
        }
        List<Alteration> all = new ArrayList<>(alterations);
        for (String name : touched) {
            SnapshotRef was = before.get(name);
            SnapshotRef ref = after.get(name);
            boolean grew = name.equals(taker) && (was == null || Objects.equals(base, was.snapshotId()));
            if (!grew && !Objects.equals(was, ref) && !HeadTag.is(name, ref == null ? was : ref)) {
                all.add(
                        ref == null
                                ? new Alteration("remove-ref", name, "")
                                : new Alteration("set-ref", name, Long.toString(ref.snapshotId())));
            }
        }
        return new Effect(operation, snapshotId, taker, all);
    }
}
