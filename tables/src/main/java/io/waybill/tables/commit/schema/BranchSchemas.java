package io.waybill.tables.commit.schema;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.waybill.protocol.Promotions;
import io.waybill.tables.Refusal;
import io.waybill.tables.manifest.Listed;
import io.waybill.tables.manifest.Parents;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.SnapshotInfo;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a commit after which the table's schema would misread a branch, whether the schema has changed or the branch
 * has moved. A tag is free, since it is read by its {@linkplain SnapshotSchema snapshot's schema}.
 */
public final class BranchSchemas {
    private BranchSchemas() {}

    /**
     * @param draft with all updates applied
     * @param before null for a new table
     */
    public static void require(
            Draft draft, @Nullable Definition before, List<MetadataUpdate> updates, Parents parents) {
        Map<Integer, Type> lost = before == null ? Map.of() : FormerTypes.note(draft, before);
        Map<Integer, Type> revived = Maps.filterKeys(
                lost, id -> requireNonNull(before).metadata().schema().findField(id) == null);
        TableMetadata table = draft.definition().metadata();
        for (String name : lost.isEmpty() ? refsSetBy(updates) : draft.refs().keySet()) {
            SnapshotInfo head = headOf(name, draft);
            if (head == null || (lost.isEmpty() && Objects.equals(head.schemaId(), table.currentSchemaId()))) {
                continue;
            }
            Optional<String> misread =
                    Promotions.misread(typesUnder(head, draft, lost, revived), table.schema(), table);
            if (misread.isPresent() && hasRows(draft.lineage(), head, parents)) {
                throw Refusal.badRequest(
                        "Branch %s would hold files in which %s. Give the column their type, or keep them under a tag instead"
                                .formatted(name, misread.get()));
            }
        }
    }

    static boolean isNew(SnapshotInfo snapshot, Draft draft) {
        return !new Lineage(draft.tableId(), draft.lineage().rows().before()).retains(snapshot.id());
    }

    /** Null unless the ref is a branch. */
    static @Nullable SnapshotInfo headOf(String name, Draft draft) {
        SnapshotRef ref = draft.refs().get(name);
        return ref == null || ref.isTag() ? null : draft.lineage().snapshot(ref.snapshotId());
    }

    /**
     * The types that a head's files may have: those of its schema, and where that does not say, those that the table had.
     *
     * @param revived those of the lost types whose columns had been dropped, so that no parent has vouched for them
     */
    private static Map<Integer, Type> typesUnder(
            SnapshotInfo head, Draft draft, Map<Integer, Type> lost, Map<Integer, Type> revived) {
        boolean isNew = isNew(head, draft);
        boolean beginsHistory = isNew && draft.baseOf(head) == null;
        Map<Integer, Type> types = new TreeMap<>(beginsHistory ? Map.of() : lost);
        Schema named = SnapshotSchema.of(head, draft.definition());
        if (named != null) {
            types.putAll(Promotions.typesOf(named));
        }
        if (isNew && !beginsHistory) {
            types.putAll(revived);
        }
        return types;
    }

    private static boolean hasRows(Lineage table, SnapshotInfo head, Parents parents) {
        return head.keyId() != null
                || Listed.manifestsOf(parents.get(table, head.id())).stream()
                        .anyMatch(it -> it.isData() && it.hasLiveFiles());
    }

    static List<String> refsSetBy(List<MetadataUpdate> updates) {
        return updates.stream()
                .filter(MetadataUpdate.SetSnapshotRef.class::isInstance)
                .map(update -> ((MetadataUpdate.SetSnapshotRef) update).name())
                .distinct()
                .toList();
    }
}
