package io.waybill.tables.commit.compat;

import io.waybill.tables.commit.Requirements;
import io.waybill.tables.commit.schema.KeySchemas;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.HeadTag;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SnapshotRef;

/**
 * The guards for what an engine deletes on its own once it has removed snapshots, refs, schemas or specs, in their order. Only a
 * request that removes something, or has no updates, has them.
 */
public final class RemovalGuards {
    private final List<MetadataUpdate> updates;
    private final Requirements requirements;
    private final Sender sender;
    private final EagerExpiry eager;
    private final HiddenHistory hidden;
    private final LiveRemovals removals;
    private final SparedSnapshot sparing;
    private final ExpiryCleanUp cleanUp;
    private final KeySchemas keySchemas;

    public RemovalGuards(
            List<MetadataUpdate> updates,
            Requirements requirements,
            Sender sender,
            EagerExpiry eager,
            HiddenHistory hidden,
            Manifests manifests) {
        this.updates = updates;
        this.requirements = requirements;
        this.sender = sender;
        this.eager = eager;
        this.hidden = hidden;
        this.removals = new LiveRemovals(manifests);
        this.sparing = new SparedSnapshot(updates, sender.cleansUpBrokenChains(), removals);
        this.cleanUp = new ExpiryCleanUp(updates, sender, eager, removals);
        this.keySchemas = new KeySchemas(manifests);
    }

    /** Reads what {@link #admit} will need, before the table is locked. */
    public void prepare(Draft likelyBase) {
        removals.forget();
        sparing.prepare(likelyBase);
        cleanUp.prepare(likelyBase);
    }

    /**
     * Returns the updates that are safe to apply.
     *
     * @param draft before any of them is applied
     */
    public List<MetadataUpdate> admit(Draft draft) {
        if (!draft.isNew()) {
            DroppedBranches.guard(draft, updates, requirements, eager);
        }
        removals.forget();
        List<MetadataUpdate> safe = keySchemas.spare(draft, sparing.safeUpdates(draft));
        cleanUp.admit(draft, sparing);
        StockUpserts.requireHistoryKept(draft, safe, eager);
        return safe;
    }

    /** @param draft with the commit's definition, and all of its base's snapshots */
    public void requireInformed(Draft draft) {
        hidden.requireInformedCleanUp(draft, eager);
    }

    /** @param draft with all updates applied */
    public void finish(Draft draft) {
        if (isOldExpiry() || sparing.sparesOne()) {
            HeadTag.set(draft);
        }
    }

    /** One that finds nothing to remove sends no updates, and still cleans up after any other that overlaps it. */
    private boolean isOldExpiry() {
        return sender.cleansUpByRefs() && (updates.isEmpty() || updates.stream().anyMatch(RemovalGuards::mayBeExpirys));
    }

    /** An expiry may remove only refs, but never main or the head tag. */
    private static boolean mayBeExpirys(MetadataUpdate update) {
        return update instanceof MetadataUpdate.RemoveSnapshots
                || (update instanceof MetadataUpdate.RemoveSnapshotRef remove
                        && !Set.of(SnapshotRef.MAIN_BRANCH, HeadTag.NAME).contains(remove.name()));
    }
}
