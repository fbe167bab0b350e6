package io.waybill.tables.commit.definition;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.protocol.Problem;
import io.waybill.protocol.Promotions;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.compat.DroppedBranches;
import io.waybill.tables.manifest.Listed;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.manifest.Parents;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Entry;
import io.waybill.tables.state.HeadTag;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.SnapshotInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/** Refuses a commit that leaves a snapshot without its schema or partition spec, or with partitions of another type. */
public final class DefinitionsInUse {
    private static final char SPEC = 'p';
    private static final char SCHEMA = 's';

    private final Manifests manifests;
    private final Set<Integer> removedSchemas = new HashSet<>();
    private final Set<Integer> removedSpecs = new HashSet<>();
    private final Set<Long> added = new HashSet<>();
    private final List<MetadataUpdate> updates;
    private final Map<Receipt, Set<Integer>> specsBySnapshot = new ConcurrentHashMap<>();

    public DefinitionsInUse(List<MetadataUpdate> updates, Manifests manifests) {
        this.updates = updates;
        this.manifests = manifests;
        for (MetadataUpdate update : updates) {
            switch (update) {
                case MetadataUpdate.RemoveSchemas remove -> removedSchemas.addAll(remove.schemaIds());
                case MetadataUpdate.RemovePartitionSpecs remove -> removedSpecs.addAll(remove.specIds());
                case MetadataUpdate.AddSnapshot add -> added.add(add.snapshot().snapshotId());
                default -> {}
            }
        }
    }

    /** Notes a snapshot that uses an earlier schema or spec. A clean-up that is on its way cannot know of it. */
    public static void note(Draft draft, SnapshotInfo snapshot, List<Manifest> list) {
        TableMetadata table = draft.definition().metadata();
        Integer schemaId = snapshot.schemaId();
        if (schemaId != null && schemaId != table.currentSchemaId()) {
            noteUser(draft, SCHEMA, schemaId, snapshot);
        }
        for (Manifest manifest : list) {
            if (manifest.partitionSpecId() != table.defaultSpecId() && manifest.snapshotId() == snapshot.id()) {
                noteUser(draft, SPEC, manifest.partitionSpecId(), snapshot);
            }
        }
    }

    private static void noteUser(Draft draft, char kind, int id, SnapshotInfo user) {
        draft.lineage()
                .rows()
                .putNote(key(draft, kind, id), new Packer().fixed(user.id()).pack());
    }

    /** Reads the manifest lists that {@link #require} is likely to need, before the table is locked. */
    public void prepare(Draft base) {
        if (base.isNew()) {
            return;
        }
        boolean retypes = false;
        for (MetadataUpdate update : updates) {
            retypes |= update instanceof MetadataUpdate.AddSchema add
                    && !retyped(base.definition(), base.definition().metadata().schema(), add.schema())
                            .isEmpty();
        }
        Set<Long> wanted = movedTo(base.refs());
        if (retypes || !removedSpecs.isEmpty()) {
            wanted.addAll(witnesses(base));
            wanted.addAll(latestUsers(base));
        }
        manifests.warehouse().parallel().forEach(List.copyOf(wanted), id -> specsOf(base.lineage(), id));
    }

    /** The snapshots, other than its own, to which the request moves a ref. */
    public Set<Long> movedTo(Map<String, SnapshotRef> refs) {
        Set<Long> targets = new HashSet<>();
        for (MetadataUpdate update : updates) {
            if (update instanceof MetadataUpdate.SetSnapshotRef set && !added.contains(set.snapshotId())) {
                targets.add(set.snapshotId());
            }
        }
        if (!targets.isEmpty()) {
            usersRefs(refs).values().forEach(ref -> targets.remove(ref.snapshotId()));
        }
        return targets;
    }

    /**
     * @param draft with all updates applied
     * @param movedTo as of the version before them
     */
    public void require(Draft draft, @Nullable Definition before, Set<Long> movedTo) {
        Definition table = draft.definition();
        if (!removedSchemas.isEmpty() || !removedSpecs.isEmpty()) {
            witnesses(draft).forEach(id -> requireNoneRemoved(draft, id, Problem.BAD_REQUEST));
            added.forEach(id -> requireNoneRemoved(draft, id, Problem.BAD_REQUEST));
            latestUsers(draft).forEach(id -> requireNoneRemoved(draft, id, Problem.CONFLICT));
        }
        if (before != null
                && !before.equals(table)
                && !retyped(table, before.metadata().schema(), table.metadata().schema())
                        .isEmpty()) {
            usersRefs(draft.refs())
                    .forEach((name, ref) -> requireTypes(draft, name, baseOf(draft, ref.snapshotId()), before));
        }
        if (!movedTo.isEmpty()) {
            usersRefs(draft.refs()).forEach((name, ref) -> {
                Long base = baseOf(draft, ref.snapshotId());
                if (movedTo.contains(base)) {
                    requireTypes(draft, name, base, table);
                }
            });
        }
        for (long id : movedTo.isEmpty() ? added : Sets.union(movedTo, added)) {
            requireSpecs(draft, id);
        }
    }

    /** The catalog's own tags only keep files. They hold up no change, and so vouch for no snapshot. */
    private static Map<String, SnapshotRef> usersRefs(Map<String, SnapshotRef> refs) {
        return Maps.filterEntries(
                refs,
                it -> !HeadTag.is(it.getKey(), it.getValue())
                        && !DroppedBranches.isKeepingTag(it.getKey(), it.getValue()));
    }

    /** Reading every snapshot would take too long, so the oldest stands for the past. */
    private static Set<Long> witnesses(Draft draft) {
        return Stream.concat(
                        draft.refs().values().stream().map(SnapshotRef::snapshotId),
                        draft.list(ListKind.SNAPSHOTS).streamFrom(0).limit(1).map(Entry::snapshotId))
                .collect(toSet());
    }

    private List<Long> latestUsers(Draft draft) {
        return Stream.concat(
                        removedSchemas.stream().map(id -> key(draft, SCHEMA, id)),
                        removedSpecs.stream().map(id -> key(draft, SPEC, id)))
                .map(draft.lineage().rows()::note)
                .filter(Objects::nonNull)
                .map(note -> new Unpacker(note).fixed())
                .toList();
    }

    private void requireNoneRemoved(Draft draft, long snapshotId, Problem problem) {
        Definition table = draft.definition();
        SnapshotInfo snapshot = draft.lineage().snapshot(snapshotId);
        Integer schemaId = snapshot == null ? null : snapshot.schemaId();
        if (schemaId != null && removedSchemas.contains(schemaId) && table.schema(schemaId) == null) {
            throw new Refusal(problem, "Cannot remove schema %d: snapshot %d uses it".formatted(schemaId, snapshotId));
        }
        for (int specId : removedSpecs.isEmpty() ? Set.<Integer>of() : specsOf(draft.lineage(), snapshotId)) {
            if (removedSpecs.contains(specId) && table.metadata().spec(specId) == null) {
                throw new Refusal(problem, "Cannot remove spec %d: snapshot %d uses it".formatted(specId, snapshotId));
            }
        }
    }

    private void requireSpecs(Draft draft, long snapshotId) {
        for (int specId : specsOf(draft.lineage(), snapshotId)) {
            if (draft.definition().metadata().spec(specId) == null) {
                throw Refusal.badRequest("Snapshot %d cannot be read: its partition spec %d has been removed"
                        .formatted(snapshotId, specId));
            }
        }
    }

    /** Iceberg's library reads every partition with the type that its column has now. */
    private void requireTypes(Draft draft, String ref, @Nullable Long snapshotId, Definition known) {
        SnapshotInfo snapshot = draft.lineage().snapshot(snapshotId);
        if (snapshot == null) {
            return;
        }
        Integer schemaId = snapshot.schemaId();
        Schema written = requireNonNullElse(
                schemaId == null ? null : known.schema(schemaId),
                known.metadata().schema());
        Definition table = draft.definition();
        if (retyped(table, written, table.metadata().schema()).stream()
                .anyMatch(specsOf(draft.lineage(), snapshot.id())::contains)) {
            throw Refusal.badRequest(
                    "The %s %s cannot point to snapshot %d: its partitions cannot be read with the type that their column would have"
                            .formatted(
                                    requireNonNull(draft.refs().get(ref)).isTag() ? "tag" : "branch", ref, snapshotId));
        }
    }

    /** The snapshot itself, or the newest of its ancestors that the request did not add. */
    private @Nullable Long baseOf(Draft draft, long snapshotId) {
        Long id = snapshotId;
        for (int steps = 0; id != null && added.contains(id) && steps < added.size(); steps++) {
            SnapshotInfo snapshot = draft.lineage().snapshot(id);
            id = snapshot == null ? null : snapshot.parentId();
        }
        return id;
    }

    /** The specs with a field whose type has changed to one that does not hold its old values. */
    private static Set<Integer> retyped(Definition table, Schema before, Schema after) {
        return table.metadata().specs().stream()
                .filter(spec -> spec.fields().stream()
                        .anyMatch(field ->
                                !field.transform().isVoid() && !widens(typeOf(field, before), typeOf(field, after))))
                .map(PartitionSpec::specId)
                .collect(toSet());
    }

    private static @Nullable Type typeOf(PartitionField field, Schema schema) {
        Type source = schema.findType(field.sourceId());
        return source == null ? null : field.transform().getResultType(source);
    }

    private static boolean widens(@Nullable Type from, @Nullable Type to) {
        return from == null || to == null || Promotions.widens(from, to);
    }

    /** None if the table lacks the snapshot, or its list is encrypted or cannot be read anyway. */
    private Set<Integer> specsOf(Lineage table, long snapshotId) {
        Receipt receipt = Parents.receiptOf(table, snapshotId);
        if (receipt == null) {
            return Set.of();
        }
        Set<Integer> specs = specsBySnapshot.get(receipt);
        if (specs == null) {
            List<Manifest> list = manifests.parents().listAtHand(receipt);
            specs = list != null
                    ? specsIn(list)
                    : Reservation.apart(() -> specsIn(Refusal.orNone(
                            () -> Listed.manifestsOf(manifests.parents().get(table, snapshotId)))));
            specsBySnapshot.put(receipt, specs);
        }
        return specs;
    }

    private static Set<Integer> specsIn(List<Manifest> list) {
        Set<Integer> specs = new HashSet<>();
        for (Manifest manifest : list) {
            specs.add(manifest.partitionSpecId());
        }
        return specs;
    }

    private static byte[] key(Draft draft, char kind, int id) {
        return RowKind.LAST_USER.of(draft.tableId()).tag(kind).fixed(id).pack();
    }
}
