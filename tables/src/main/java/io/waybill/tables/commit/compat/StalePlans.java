package io.waybill.tables.commit.compat;

import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Requirements;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import java.util.List;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.types.TypeUtil;

/** Refuses updates that were planned on an older table, and for which stock clients assert too little to show it. */
public final class StalePlans {
    private final Draft draft;
    private final List<MetadataUpdate> updates;
    private final Requirements requirements;

    private StalePlans(Draft draft, List<MetadataUpdate> updates, Requirements requirements) {
        this.draft = draft;
        this.updates = updates;
        this.requirements = requirements;
    }

    /** @param draft before any update is applied */
    public static void refuse(Draft draft, List<MetadataUpdate> updates, Requirements requirements) {
        if (!draft.isNew()) {
            StalePlans plans = new StalePlans(draft, updates, requirements);
            plans.requireFreshColumnIds();
            plans.requireNothingChosenRemoved();
        }
    }

    /**
     * PyIceberg asserts only the schema's id, which is the same again once a rival has added a column and dropped it. Its
     * new column would take that one's id, and show its values.
     */
    private void requireFreshColumnIds() {
        if (!asserts(UpdateRequirement.AssertCurrentSchemaID.class)
                || asserts(UpdateRequirement.AssertLastAssignedFieldId.class)) {
            return;
        }
        Definition table = draft.definition();
        Schema current = table.metadata().schema();
        for (MetadataUpdate update : updates) {
            if (update instanceof MetadataUpdate.AddSchema add) {
                List<Integer> reused = TypeUtil.indexById(add.schema().asStruct()).keySet().stream()
                        .filter(id -> id <= table.metadata().lastColumnId() && current.findField(id) == null)
                        .toList();
                if (!reused.isEmpty()) {
                    throw Refusal.conflict(
                            "The id %d was given to an earlier column. To bring that column back, assert last-assigned-field-id"
                                    .formatted(reused.getFirst()));
                }
            }
        }
    }

    /** A change that comes out as an earlier schema or spec only names that one, which a rival may have cleaned up. */
    private void requireNothingChosenRemoved() {
        // One that asserts nothing was planned on no table, so another try would be the same.
        if (requirements.all().isEmpty()) {
            return;
        }
        Definition table = draft.definition();
        for (MetadataUpdate update : updates) {
            if (update instanceof MetadataUpdate.AddSchema || update instanceof MetadataUpdate.AddPartitionSpec) {
                return;
            } else if (update instanceof MetadataUpdate.SetCurrentSchema set
                    && set.schemaId() >= 0
                    && set.schemaId() != table.metadata().currentSchemaId()
                    && table.schema(set.schemaId()) == null) {
                throw Refusal.conflict("The table no longer has schema " + set.schemaId());
            } else if (update instanceof MetadataUpdate.SetDefaultPartitionSpec set
                    && set.specId() >= 0
                    && table.metadata().spec(set.specId()) == null) {
                throw Refusal.conflict("The table no longer has partition spec " + set.specId());
            }
        }
    }

    private boolean asserts(Class<? extends UpdateRequirement> kind) {
        return requirements.all().stream().anyMatch(kind::isInstance);
    }
}
