package io.waybill.tables.commit.compat;

import static java.util.Objects.requireNonNull;

import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Requirements;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.FormerHeads;
import io.waybill.tables.state.HeadTag;
import io.waybill.tables.state.Lineage;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SnapshotRef;

/**
 * Iceberg's Java library asserts nothing about a branch that it removes, so a rename or an expiry that has missed a
 * commit makes the same request as a deliberate drop. A request that a {@linkplain FormerHeads former head} explains is
 * refused. If its sender insists it lands, and a tag keeps the head.
 */
public final class DroppedBranches {
    private static final String TAG_PREFIX = "waybill-dropped-";
    private static final Duration TAG_LIFETIME = Duration.ofDays(7);

    private final Draft draft;
    private final Set<String> unasserted = new HashSet<>();
    private final Map<String, Long> headsAfter = new HashMap<>();
    private final Set<Long> targets = new HashSet<>();
    private final Set<Long> expired = new HashSet<>();

    private DroppedBranches(Draft draft, List<MetadataUpdate> updates, Requirements requirements) {
        this.draft = draft;
        draft.refs().forEach((name, ref) -> {
            if (!HeadTag.is(name, ref)) {
                headsAfter.put(name, ref.snapshotId());
            }
        });
        for (MetadataUpdate update : updates) {
            switch (update) {
                case MetadataUpdate.RemoveSnapshotRef remove -> {
                    unasserted.add(remove.name());
                    headsAfter.remove(remove.name());
                }
                case MetadataUpdate.SetSnapshotRef set -> {
                    targets.add(set.snapshotId());
                    headsAfter.put(set.name(), set.snapshotId());
                }
                case MetadataUpdate.RemoveSnapshots remove -> expired.addAll(remove.snapshotIds());
                default -> {}
            }
        }
        unasserted.removeIf(headsAfter::containsKey);
        requirements.refs().forEach(ref -> unasserted.remove(ref.refName()));
    }

    /**
     * @param draft before any update is applied
     * @param doubts is given a refusal that a deliberate request would get too, and throws it unless the sender insists
     */
    static void guard(Draft draft, List<MetadataUpdate> updates, Requirements requirements, Consumer<Refusal> doubts) {
        if (updates.stream().anyMatch(MetadataUpdate.RemoveSnapshotRef.class::isInstance)) {
            new DroppedBranches(draft, updates, requirements).guard(doubts);
        }
    }

    /** The tags that have kept a head for long enough. */
    public static List<String> lapsedTags(Draft draft) {
        return draft.refs().entrySet().stream()
                .filter(it -> it.getValue().isTag()
                        && it.getKey().equals(TAG_PREFIX + it.getValue().snapshotId())
                        && FormerHeads.isAged(draft, it.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private void guard(Consumer<Refusal> doubts) {
        Map<String, Long> atStake = new TreeMap<>();
        for (String name : unasserted) {
            SnapshotRef branch = draft.refs().get(name);
            if (branch != null && branch.isBranch() && mayBeStale(name, branch)) {
                atStake.put(name, branch.snapshotId());
            }
        }
        if (atStake.isEmpty()) {
            return;
        }
        String doubt = "The commit removes branches %s, now at snapshots %s, and may have missed a change to them. "
                .formatted(atStake.keySet(), atStake.values());
        if (!expired.isEmpty()) {
            // An expiry that plans again leaves the branch alone, so there is nobody to insist.
            throw Refusal.conflict(doubt + "If that is meant, drop them without expiring snapshots");
        }
        doubts.accept(Refusal.conflict(doubt + "If that is meant, load the table and commit it again"));
        atStake.values().stream().filter(this::isDiscarded).forEach(this::keep);
    }

    private boolean mayBeStale(String name, SnapshotRef branch) {
        long head = branch.snapshotId();
        if (targets.contains(head) || expired.contains(head)) {
            return false;
        }
        return targets.stream().anyMatch(target -> FormerHeads.wasAt(draft, name, target))
                || (FormerHeads.wasRemovable(draft, name) && !FormerHeads.isAged(draft, branch) && isDiscarded(head));
    }

    private boolean isDiscarded(long head) {
        Lineage.Landed landed = draft.lineage().landed(head);
        return landed != null
                && headsAfter.values().stream()
                        .noneMatch(other -> draft.lineage().isAncestor(landed, other));
    }

    private void keep(long head) {
        // A ref's age counts from its snapshot's time.
        long age = draft.timeMillis()
                - Math.clamp(requireNonNull(draft.lineage().snapshot(head)).timestampMillis(), 0, draft.timeMillis());
        draft.setRef(
                TAG_PREFIX + head,
                SnapshotRef.tagBuilder(head)
                        .maxRefAgeMs(age + TAG_LIFETIME.toMillis())
                        .build());
        // An older library's expiry that removed that tag could take it for main.
        HeadTag.set(draft);
    }
}
