package io.waybill.tables.commit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.UpdateRequirement.AssertRefSnapshotID;
import org.apache.iceberg.util.JsonUtil;

/**
 * Gives an append that names no parent, as Paimon's do, the head that its request asserts. It then extends the branch's
 * history, and is refused like any other append if its list lacks a file of that head.
 */
final class ImpliedParents {
    private ImpliedParents() {}

    static List<MetadataUpdate> fillIn(List<MetadataUpdate> updates, Requirements requirements) {
        boolean hasOne = false;
        for (MetadataUpdate update : updates) {
            hasOne |= update instanceof MetadataUpdate.AddSnapshot add && isAppendWithoutParent(add.snapshot());
        }
        return hasOne ? withParents(updates, requirements) : updates;
    }

    private static List<MetadataUpdate> withParents(List<MetadataUpdate> updates, Requirements requirements) {
        Map<String, Long> heads = new HashMap<>();
        for (AssertRefSnapshotID assertion : requirements.refs()) {
            heads.put(assertion.refName(), Requirements.expected(assertion));
        }
        List<MetadataUpdate> filled = new ArrayList<>(updates);
        Map<Long, Integer> positions = new HashMap<>();
        for (int i = 0; i < updates.size(); i++) {
            switch (updates.get(i)) {
                case MetadataUpdate.AddSnapshot add
                when isAppendWithoutParent(add.snapshot()) ->
                    positions.put(add.snapshot().snapshotId(), i);
                case MetadataUpdate.RemoveSnapshotRef remove -> heads.remove(remove.name());
                case MetadataUpdate.SetSnapshotRef set
                when Updates.refOf(set).isBranch() -> {
                    Long head = heads.put(set.name(), set.snapshotId());
                    Integer position = positions.remove(set.snapshotId());
                    if (position != null && head != null && head != set.snapshotId()) {
                        filled.set(position, withParent((MetadataUpdate.AddSnapshot) updates.get(position), head));
                    }
                }
                default -> {}
            }
        }
        return filled;
    }

    private static boolean isAppendWithoutParent(Snapshot snapshot) {
        return DataOperations.APPEND.equals(snapshot.operation()) && SnapshotInfo.idOrNull(snapshot.parentId()) == null;
    }

    private static MetadataUpdate withParent(MetadataUpdate.AddSnapshot add, long parentId) {
        ObjectNode json = JsonUtil.parse(SnapshotParser.toJson(add.snapshot()), ObjectNode.class::cast);
        return new MetadataUpdate.AddSnapshot(
                SnapshotParser.fromJson(json.put("parent-snapshot-id", parentId).toString()));
    }
}
