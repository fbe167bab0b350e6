package io.waybill.tables.commit.schema;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import io.waybill.protocol.Promotions;
import io.waybill.tables.Refusal;
import io.waybill.tables.footer.Footer;
import io.waybill.tables.footer.Footers;
import io.waybill.tables.manifest.DecodedFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Listed;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Iceberg lets a user require a column on their word that the table's rows have values. That word covers only the rows
 * that the branches have then. Any others that a branch gets, as by a rollback, or keeps across a replace, must show
 * their values. It serves all attempts of one request.
 */
public final class RequiredValues {
    private final Manifests manifests;
    private final Set<Searched> filled = ConcurrentHashMap.newKeySet();

    private record Searched(String manifest, Set<Integer> columns) {}

    public RequiredValues(Manifests manifests) {
        this.manifests = manifests;
    }

    /**
     * @param draft with all updates applied
     * @param before null for a new table
     */
    public void require(Draft draft, @Nullable Definition before, List<MetadataUpdate> updates) {
        if (before != null) {
            boolean keepsSchema = before.schemaJson().equals(draft.definition().schemaJson());
            (keepsSchema ? BranchSchemas.refsSetBy(updates) : draft.refs().keySet())
                    .forEach(name -> requireIn(name, draft, before));
        }
    }

    /** The columns that were required already, and that the schemas of a request's own snapshots do not require. */
    public static Set<Integer> unknownTo(Stream<SnapshotInfo> sent, Draft draft, @Nullable Definition before) {
        return before == null
                ? Set.of()
                : sent.flatMap(it -> unfilledBy(it, draft.definition()).stream())
                        .filter(id -> wasRequired(id, before))
                        .collect(toSet());
    }

    /** Names one of these required columns that a file may leave without a value, if there is any. */
    static Optional<String> unfilled(Footer footer, Set<Integer> columns, TableMetadata table) {
        Map<Integer, Boolean> nulls = footer.nulls(() -> Footers.mappingOf(table));
        return (footer.isOpaque() ? columns.stream() : Promotions.unfilled(nulls, table.schema()))
                .filter(columns::contains)
                .filter(id -> nulls.containsKey(id) || !isInPartitions(id, table))
                .findFirst()
                .map(id -> Promotions.describeUnfilled(id, table.schema()));
    }

    static Predicate<Footer> mayLack(Set<Integer> columns, TableMetadata table) {
        return footer -> unfilled(footer, columns, table).isPresent();
    }

    /** A file may leave out a column whose value readers take from its partition. */
    private static boolean isInPartitions(int columnId, TableMetadata table) {
        return table.specs().stream().allMatch(spec -> spec.identitySourceIds().contains(columnId));
    }

    /** {@link NewFileTypes} judges what the request adds, so this judges the snapshot that it builds on. */
    private void requireIn(String branch, Draft draft, Definition before) {
        SnapshotInfo head = BranchSchemas.headOf(branch, draft);
        SnapshotInfo base = head != null && BranchSchemas.isNew(head, draft)
                ? draft.lineage().snapshot(draft.baseOf(head))
                : head;
        Set<Integer> columns = base == null ? Set.of() : unfilledBy(base, draft.definition());
        if (base == null || columns.isEmpty()) {
            return;
        }
        Set<Integer> old = Set.copyOf(Sets.filter(columns, id -> wasRequired(id, before)));
        if (!old.isEmpty()
                && draft.baseRefs().values().stream().noneMatch(it -> it.isBranch() && it.snapshotId() == base.id())) {
            SnapshotRef from =
                    draft.baseRefs().getOrDefault(branch, draft.baseRefs().get(SnapshotRef.MAIN_BRANCH));
            requireUnder(base, from != null && from.isBranch() ? from.snapshotId() : null, old, branch, draft);
        }
        if (old.size() < columns.size() && base.equals(head) && mayBeAReplace(draft)) {
            requireUnder(base, null, Set.copyOf(Sets.difference(columns, old)), branch, draft);
        }
    }

    /** @param vouchedId a snapshot whose rows have values */
    private void requireUnder(
            SnapshotInfo snapshot, @Nullable Long vouchedId, Set<Integer> columns, String branch, Draft draft) {
        Definition table = draft.definition();
        Optional<String> fault = snapshot.keyId() != null
                ? unfilled(Footers.OPAQUE, columns, table.metadata())
                : manifests
                        .warehouse()
                        .parallel()
                        .map(unvouched(snapshot.id(), vouchedId, draft.lineage()), it -> search(it, columns, table))
                        .stream()
                        .flatMap(Optional::stream)
                        .findFirst();
        if (fault.isPresent()) {
            throw Refusal.badRequest(
                    "Branch %s would hold files in which %s. Make the column optional first, write the rows again, or keep them under a tag"
                            .formatted(branch, fault.get()));
        }
    }

    /** A file that both snapshots have can still get rows back, if a delete is left behind. */
    private List<Manifest> unvouched(long snapshotId, @Nullable Long vouchedId, Lineage table) {
        List<Manifest> list = liveManifests(snapshotId, table);
        List<Manifest> vouched = liveManifests(vouchedId, table);
        Set<String> listed = list.stream().map(Manifest::path).collect(toSet());
        Set<String> known = vouched.stream().allMatch(it -> it.isData() || listed.contains(it.path()))
                ? vouched.stream().map(Manifest::path).collect(toSet())
                : Set.of();
        return list.stream()
                .filter(it -> it.isData() && !known.contains(it.path()))
                .toList();
    }

    private List<Manifest> liveManifests(@Nullable Long snapshotId, Lineage table) {
        return Listed.manifestsOf(manifests.parents().get(table, snapshotId)).stream()
                .filter(Manifest::hasLiveFiles)
                .toList();
    }

    /** A table may have far more files than one request has memory for, so each manifest reserves its own. */
    private Optional<String> search(Manifest manifest, Set<Integer> columns, Definition table) {
        Searched key = new Searched(manifest.path(), columns);
        Optional<String> fault = filled.contains(key)
                ? Optional.empty()
                : Reservation.apart(() -> new Footers(manifests.warehouse())
                                .withNulls(
                                        uncounted(manifest, columns, table).stream(),
                                        mayLack(columns, table.metadata()))
                                .keySet()
                                .stream()
                                .flatMap(footer -> unfilled(footer, columns, table.metadata()).stream())
                                .findFirst());
        if (fault.isEmpty()) {
            filled.add(key);
        }
        return fault;
    }

    /** The live files for which the manifest's own counts do not rule nulls out. */
    private List<String> uncounted(Manifest manifest, Set<Integer> columns, Definition table) {
        List<String> paths = new ArrayList<>();
        DecodedFile.forEach(table, manifest, manifests.open(manifest), FileEntry::isLive, (_, file) -> {
            Map<Integer, Long> nulls = requireNonNullElse(file.nullValueCounts(), Map.of());
            if (!columns.stream().allMatch(id -> Objects.equals(nulls.get(id), 0L))) {
                paths.add(file.location());
            }
        });
        return paths;
    }

    private static Set<Integer> unfilledBy(SnapshotInfo snapshot, Definition table) {
        Schema current = table.metadata().schema();
        Schema named = SnapshotSchema.of(snapshot, table);
        return named == null || named.schemaId() == current.schemaId()
                ? Set.of()
                : Promotions.unfilled(Promotions.nullsOf(named), current).collect(toSet());
    }

    private static boolean wasRequired(int columnId, Definition before) {
        var column = before.metadata().schema().findField(columnId);
        return column != null && column.isRequired();
    }

    /** Without a main branch, a replace looks like any change of schema. */
    private static boolean mayBeAReplace(Draft draft) {
        SnapshotRef old = draft.baseRefs().get(SnapshotRef.MAIN_BRANCH);
        Lineage.Landed former = old == null ? null : draft.lineage().landed(old.snapshotId());
        return former == null || !draft.lineage().isAncestor(former, draft.headOf(SnapshotRef.MAIN_BRANCH));
    }
}
