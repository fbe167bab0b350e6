package io.waybill.tables.commit.runs;

import io.waybill.tables.commit.Change;
import io.waybill.tables.commit.Snapshots;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Origin;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdateParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;

/**
 * Hashes of what a request does besides adding snapshots to branches. They are kept with its snapshots, so that a
 * repeat is called done only if it asks for nothing that the original did not do.
 */
public final class Extras {
    /** A request with more keeps one hash of them all, which only the same updates match. */
    private static final int MAX_HASHES = 32;

    private Extras() {}

    /**
     * One table's part of a request. Names move between tables, so it goes by the table's id.
     *
     * @param moot the updates to leave out
     */
    public record Part(long tableId, Change change, Predicate<MetadataUpdate> moot) {}

    public static List<Long> of(List<Part> parts) {
        boolean addsSnapshot = false;
        for (Part part : parts) {
            addsSnapshot |= part.change.snapshotId() != null;
        }
        if (!addsSnapshot) {
            return List.of();
        }
        SortedSet<Long> sorted = new TreeSet<>();
        for (Part part : parts) {
            for (String extra : describe(part.change, part.moot)) {
                sorted.add(Snapshots.sourceOf(part.tableId + "\n" + extra));
            }
        }
        List<Long> hashes = sorted.isEmpty() ? List.of() : List.copyOf(sorted);
        return hashes.size() <= MAX_HASHES ? hashes : List.of(Snapshots.sourceOf(hashes.toString()));
    }

    /**
     * The updates of a repeat that would change nothing. A client words them by what it finds: the first REPLACE TABLE
     * adds a schema, and its rerun selects that schema.
     */
    public static Predicate<MetadataUpdate> mootIn(Draft draft, List<Repeats.Earlier> earlier) {
        TableMetadata table = draft.definition().metadata();
        SnapshotInfo first = earlier.isEmpty()
                ? null
                : draft.lineage().snapshot(earlier.getLast().receipt().snapshotId());
        return update -> switch (update) {
            case MetadataUpdate.SetCurrentSchema set -> set.schemaId() == table.currentSchemaId();
            case MetadataUpdate.SetDefaultPartitionSpec set -> set.specId() == table.defaultSpecId();
            case MetadataUpdate.SetDefaultSortOrder set -> set.sortOrderId() == table.defaultSortOrderId();
            case MetadataUpdate.SetProperties set ->
                table.properties().entrySet().containsAll(set.updated().entrySet());
            case MetadataUpdate.SetSnapshotRef ref ->
                earlier.stream().anyMatch(it -> it.idle().test(ref));
            // The original found no rows to discard.
            case MetadataUpdate.RemoveSnapshotRef ref ->
                ref.name().equals(SnapshotRef.MAIN_BRANCH)
                        && first != null
                        && first.parentId() == null
                        && SnapshotRef.MAIN_BRANCH.equals(
                                Origin.of(draft.lineage(), first.id()).branch());
            default -> false;
        };
    }

    private static List<String> describe(Change change, Predicate<MetadataUpdate> moot) {
        List<String> extras = new ArrayList<>();
        Map<Long, Integer> added = new HashMap<>();
        Set<Long> placed = new HashSet<>();
        for (MetadataUpdate update : change.updates()) {
            if (moot.test(update)) {
                continue;
            }
            switch (update) {
                case MetadataUpdate.AddSnapshot add -> added.put(add.snapshot().snapshotId(), added.size());
                // A rerun's snapshots have new ids, so they go by their order.
                case MetadataUpdate.SetSnapshotRef ref
                when added.containsKey(ref.snapshotId()) -> {
                    if (!ref.type().equalsIgnoreCase("branch") || !placed.add(ref.snapshotId())) {
                        String id = Long.toString(ref.snapshotId());
                        extras.add(MetadataUpdateParser.toJson(ref).replace(id, "#" + added.get(ref.snapshotId())));
                    }
                }
                // The client will delete whatever its own snapshots do not need, so only those can stand for it.
                case MetadataUpdate.RemoveSnapshots _ ->
                    extras.add(MetadataUpdateParser.toJson(update) + change.snapshotId());
                default -> extras.add(MetadataUpdateParser.toJson(update));
            }
        }
        return extras;
    }
}
