package io.waybill.tables.commit.runs;

import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Addition;
import io.waybill.tables.state.Lineage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.iceberg.MetadataUpdate;
import org.jspecify.annotations.Nullable;

/** What one request does to a table's branches. */
final class Moves {
    private static final int MAX_DESTINATIONS = 100_000;

    private final Map<String, Long> startingPoints = new HashMap<>();
    private final Set<String> cleared = new HashSet<>();
    private final Set<String> dropped = new HashSet<>();

    /** The snapshot at which the request leaves each branch that it sets. */
    private final Map<String, Long> heads = new LinkedHashMap<>();

    private final Supplier<SetMultimap<Long, String>> destinations;
    private final Supplier<SetMultimap<String, String>> fed;

    Moves(List<MetadataUpdate> updates, List<Addition> additions) {
        for (MetadataUpdate update : updates) {
            if (update instanceof MetadataUpdate.AddSnapshot) {
                break;
            } else if (update instanceof MetadataUpdate.SetSnapshotRef ref) {
                startingPoints.put(ref.name(), ref.snapshotId());
            } else if (update instanceof MetadataUpdate.RemoveSnapshotRef ref) {
                cleared.add(ref.name());
            }
        }
        for (MetadataUpdate update : updates) {
            if (update instanceof MetadataUpdate.SetSnapshotRef ref
                    && ref.type().equalsIgnoreCase("branch")) {
                heads.put(ref.name(), ref.snapshotId());
                dropped.remove(ref.name());
            } else if (update instanceof MetadataUpdate.RemoveSnapshotRef ref) {
                heads.remove(ref.name());
                dropped.add(ref.name());
            }
        }
        destinations = Suppliers.memoize(() -> trace(heads, additions));
        fed = Suppliers.memoize(() -> {
            SetMultimap<String, String> byBranch = LinkedHashMultimap.create();
            additions.forEach(addition -> byBranch.putAll(addition.branch(), destinationsOf(addition)));
            return byBranch;
        });
    }

    /** The existing snapshot that the request points a branch at before it adds its own, as a rollback does. */
    @Nullable
    Long startOf(@Nullable String branch) {
        return startingPoints.get(branch);
    }

    /** Whether the request removes the branch first, as REPLACE TABLE does. */
    boolean clears(@Nullable String branch) {
        return cleared.contains(branch);
    }

    /** Whether the request leaves the branch removed, as when it publishes one of its own. */
    boolean drops(String branch) {
        return dropped.contains(branch);
    }

    /** The branches that the request leaves with one of its snapshots, or with a cherry-pick of that. */
    Set<String> destinationsOf(Addition addition) {
        return destinations.get().get(addition.snapshotId());
    }

    /** Whether the request puts a snapshot on one branch, or stages one, that another then gets. */
    boolean feeds(@Nullable String from, @Nullable String to) {
        return !Objects.equals(from, to) && fed.get().containsEntry(from, to);
    }

    /**
     * The update that starts a snapshot's branch, if the request drops that again and it starts just where the branches
     * are that get the snapshot. Such a detour moves nothing back, and a rerun starts it at a later head.
     */
    Predicate<MetadataUpdate> detourOf(Addition addition, Lineage table) {
        String own = addition.branch();
        Long start = startOf(own);
        Set<String> published = destinationsOf(addition);
        boolean isDetour = start != null
                && dropped.contains(own)
                && !published.isEmpty()
                && published.stream().allMatch(branch -> start.equals(table.headOf(branch)));
        return update -> isDetour
                && update instanceof MetadataUpdate.SetSnapshotRef ref
                && ref.name().equals(own)
                && Objects.equals(start, ref.snapshotId());
    }

    private static SetMultimap<Long, String> trace(Map<String, Long> heads, List<Addition> additions) {
        SetMultimap<Long, String> destinations = LinkedHashMultimap.create();
        heads.forEach((branch, snapshotId) -> destinations.put(snapshotId, branch));
        for (Addition addition : additions.reversed()) {
            List<String> branches = List.copyOf(destinations.get(addition.snapshotId()));
            destinations.putAll(addition.parentId(), branches);
            destinations.putAll(Repeats.sourceIdIn(addition.summary()), branches);
            if (destinations.size() > MAX_DESTINATIONS) {
                throw new Refusal(Problem.TOO_LARGE, "The commit puts a run's snapshots on too many branches");
            }
        }
        return destinations;
    }
}
