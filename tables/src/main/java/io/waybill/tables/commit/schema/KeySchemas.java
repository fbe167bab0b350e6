package io.waybill.tables.commit.schema;

import com.google.common.collect.Sets;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Entry;
import io.waybill.tables.state.ListKind;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SnapshotRef;

/**
 * Keeps the last schema that has a column from a clean-up, while live equality deletes have that column in their
 * {@linkplain DroppedKeys key}. Only a drop in another catalog or under an earlier release leaves such deletes. The rest
 * of the request lands, so that a nightly expiry goes on. It serves all attempts of one request.
 */
public final class KeySchemas {
    private final Manifests manifests;
    private final Map<Searched, Set<Integer>> found = new ConcurrentHashMap<>();

    private record Searched(String manifest, DroppedKeys keys) {}

    public KeySchemas(Manifests manifests) {
        this.manifests = manifests;
    }

    /**
     * The updates without the removal of such schemas.
     *
     * @param draft before any of them is applied
     */
    public List<MetadataUpdate> spare(Draft draft, List<MetadataUpdate> updates) {
        Set<Integer> spared = Set.of();
        for (MetadataUpdate update : updates) {
            if (update instanceof MetadataUpdate.RemoveSchemas && !draft.isNew()) {
                spared = needed(draft, updates);
                break;
            }
        }
        return spared.isEmpty() ? updates : without(spared, updates);
    }

    private static List<MetadataUpdate> without(Set<Integer> spared, List<MetadataUpdate> updates) {
        return updates.stream()
                .map(update -> update instanceof MetadataUpdate.RemoveSchemas remove
                        ? new MetadataUpdate.RemoveSchemas(Set.copyOf(Sets.difference(remove.schemaIds(), spared)))
                        : update)
                .toList();
    }

    private Set<Integer> needed(Draft draft, List<MetadataUpdate> updates) {
        Definition table = draft.definition();
        if (table.formatVersion() == 1 || !DroppedKeys.arePossibleIn(table.metadata())) {
            return Set.of();
        }
        Set<Integer> removed = new HashSet<>();
        Set<Long> expired = new HashSet<>();
        for (MetadataUpdate update : updates) {
            switch (update) {
                case MetadataUpdate.RemoveSchemas remove -> removed.addAll(remove.schemaIds());
                case MetadataUpdate.RemoveSnapshots remove -> expired.addAll(remove.snapshotIds());
                default -> {}
            }
        }
        Set<Integer> staying = new HashSet<>();
        Set<Integer> going = new HashSet<>();
        table.schemas()
                .forEach(it -> (removed.contains(it.schemaId()) ? going : staying)
                        .addAll(it.idToName().keySet()));
        Set<Integer> keys = staying.containsAll(going) ? new HashSet<>() : keysBeyond(staying, draft, expired);
        Set<Integer> needed = new HashSet<>();
        table.schemas().takeWhile(_ -> !keys.isEmpty()).forEach(newest -> {
            if (keys.removeAll(newest.idToName().keySet())) {
                needed.add(newest.schemaId());
            }
        });
        return needed;
    }

    /** Reading every snapshot would take too long, so the oldest that stays stands for the past. */
    private Set<Integer> keysBeyond(Set<Integer> known, Draft draft, Set<Long> expired) {
        Stream<Long> oldest = draft.list(ListKind.SNAPSHOTS)
                .streamFrom(0)
                .map(Entry::snapshotId)
                .filter(id -> !expired.contains(id))
                .limit(1);
        LiveFiles files = new LiveFiles(manifests);
        Set<Integer> keys = new HashSet<>();
        for (long id : Stream.concat(draft.refs().values().stream().map(SnapshotRef::snapshotId), oldest)
                .filter(id -> !expired.contains(id))
                .distinct()
                .toList()) {
            List<Manifest> list = files.readableManifestsOf(draft.lineage().snapshot(id), draft.lineage());
            DroppedKeys dropped = DroppedKeys.under(list, known);
            manifests
                    .warehouse()
                    .parallel()
                    .map(list.stream().filter(dropped::concerns).toList(), it -> usedIn(it, dropped, draft))
                    .forEach(keys::addAll);
        }
        return keys;
    }

    private Set<Integer> usedIn(Manifest manifest, DroppedKeys dropped, Draft draft) {
        Searched search = new Searched(manifest.path(), dropped);
        Set<Integer> keys = found.get(search);
        if (keys == null) {
            keys = Reservation.apart(() -> dropped.usedIn(manifest, draft.definition(), manifests.warehouse()));
            found.put(search, keys);
        }
        return keys;
    }
}
