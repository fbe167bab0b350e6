package io.waybill.tables.commit;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.definition.Redefinition;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.SnapshotInfo;
import io.waybill.tables.validity.SnapshotRules;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.BlobMetadata;
import org.apache.iceberg.GenericBlobMetadata;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.PartitionStatisticsFile;
import org.apache.iceberg.PartitionStatisticsFileParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.StatisticsFile;
import org.apache.iceberg.StatisticsFileParser;
import org.apache.iceberg.TableMetadata;

/** Applies a standard commit's updates, other than its new snapshots, to a draft. */
public final class Updates {
    private final Draft draft;
    private final Set<Long> removed = new HashSet<>();

    private final List<MetadataUpdate> cleanUp;
    private final Warehouse warehouse;
    private int formatVersion;

    /** Changes the definition at once, but for a closing clean-up; Iceberg's builder knows those rules. */
    Updates(Draft draft, List<MetadataUpdate> updates, Warehouse warehouse) {
        this.draft = draft;
        this.warehouse = warehouse;
        this.formatVersion =
                draft.isNew() ? firstFormatVersion(updates) : draft.definition().formatVersion();
        this.cleanUp = closingCleanUp(updates);
        List<MetadataUpdate> defining = new ArrayList<>();
        for (MetadataUpdate update : updates) {
            if (UpdateKind.of(update) == UpdateKind.DEFINITION) {
                defining.add(update);
            }
        }
        if (!cleanUp.isEmpty()) {
            Set<MetadataUpdate> later = Sets.newIdentityHashSet();
            later.addAll(cleanUp);
            defining.removeIf(later::contains);
        }
        if (draft.isNew() || !defining.isEmpty()) {
            draft.define(Refusal.ifInvalid(() -> redefine(defining)), warehouse);
        }
    }

    /** As of the updates applied so far. */
    int formatVersion() {
        return formatVersion;
    }

    /** @param renumbered the request's snapshots that got new sequence numbers */
    void apply(MetadataUpdate update, Map<Long, SnapshotInfo> renumbered) {
        switch (update) {
            case MetadataUpdate.UpgradeFormatVersion upgrade -> formatVersion = upgrade.formatVersion();
            case MetadataUpdate.SetSnapshotRef ref -> setRef(ref.name(), refOf(ref));
            case MetadataUpdate.RemoveSnapshotRef ref -> draft.removeRef(ref.name());
            case MetadataUpdate.RemoveSnapshots remove -> removed.addAll(remove.snapshotIds());
            case MetadataUpdate.SetStatistics set -> {
                String json = StatisticsFileParser.toJson(asListed(set.statisticsFile(), renumbered));
                Footprint.addFile(draft, set.statisticsFile().path());
                draft.setStatistics(ListKind.STATISTICS, set.snapshotId(), json);
            }
            case MetadataUpdate.RemoveStatistics remove ->
                draft.setStatistics(ListKind.STATISTICS, remove.snapshotId(), null);
            case MetadataUpdate.SetPartitionStatistics set -> {
                String json = PartitionStatisticsFileParser.toJson(set.partitionStatisticsFile());
                Footprint.addFile(draft, set.partitionStatisticsFile().path());
                draft.setStatistics(ListKind.PARTITION_STATISTICS, set.snapshotId(), json);
            }
            case MetadataUpdate.RemovePartitionStatistics remove ->
                draft.setStatistics(ListKind.PARTITION_STATISTICS, remove.snapshotId(), null);
            default -> {}
        }
    }

    /** Removes snapshots in one pass, since a client sends each as an update of its own. */
    void finish() {
        if (!removed.isEmpty()) {
            draft.refs().forEach((name, ref) -> {
                if (removed.contains(ref.snapshotId())) {
                    throw Refusal.conflict(
                            "Cannot remove snapshot " + ref.snapshotId() + ": " + name + " points to it");
                }
            });
            draft.removeSnapshots(removed);
        }
        if (!cleanUp.isEmpty()) {
            draft.define(
                    Refusal.ifInvalid(
                            () -> Redefinition.apply(draft.definition().metadataFor(cleanUp), formatVersion, cleanUp)),
                    warehouse);
        }
    }

    /**
     * The removals of schemas and specs that follow a new snapshot, with no later change of the same kind, which may
     * reuse an id. They wait for {@link #finish}, since a transaction may write with a spec, expire that snapshot and then remove the spec.
     */
    private static List<MetadataUpdate> closingCleanUp(List<MetadataUpdate> updates) {
        List<MetadataUpdate> removals = new ArrayList<>();
        boolean afterSnapshot = false;
        for (MetadataUpdate update : updates) {
            switch (update) {
                case MetadataUpdate.AddSnapshot _ -> afterSnapshot = true;
                case MetadataUpdate.RemoveSchemas _, MetadataUpdate.RemovePartitionSpecs _ -> {
                    if (afterSnapshot) {
                        removals.add(update);
                    }
                }
                case MetadataUpdate.AddSchema _, MetadataUpdate.SetCurrentSchema _ ->
                    removals.removeIf(MetadataUpdate.RemoveSchemas.class::isInstance);
                case MetadataUpdate.AddPartitionSpec _, MetadataUpdate.SetDefaultPartitionSpec _ ->
                    removals.removeIf(MetadataUpdate.RemovePartitionSpecs.class::isInstance);
                default -> {}
            }
        }
        return removals;
    }

    public static SnapshotRef refOf(MetadataUpdate.SetSnapshotRef update) {
        return Refusal.ifInvalid(() -> (update.type().equalsIgnoreCase("tag")
                        ? SnapshotRef.tagBuilder(update.snapshotId())
                        : SnapshotRef.branchBuilder(update.snapshotId()))
                .minSnapshotsToKeep(update.minSnapshotsToKeep())
                .maxSnapshotAgeMs(update.maxSnapshotAgeMs())
                .maxRefAgeMs(update.maxRefAgeMs())
                .build());
    }

    static List<String> statisticsFiles(List<MetadataUpdate> updates) {
        List<String> paths = new ArrayList<>();
        for (MetadataUpdate update : updates) {
            if (update instanceof MetadataUpdate.SetStatistics set) {
                paths.add(set.statisticsFile().path());
            } else if (update instanceof MetadataUpdate.SetPartitionStatistics set) {
                paths.add(set.partitionStatisticsFile().path());
            }
        }
        return paths;
    }

    /** Those that the request does not take off the table again. An expiry in a transaction has deleted the others. */
    static Map<String, Long> lastingStatisticsFiles(List<MetadataUpdate> updates) {
        Map<Long, StatisticsFile> ofTable = new LinkedHashMap<>();
        Map<Long, PartitionStatisticsFile> ofPartitions = new LinkedHashMap<>();
        for (MetadataUpdate update : updates) {
            switch (update) {
                case MetadataUpdate.SetStatistics set -> ofTable.put(set.snapshotId(), set.statisticsFile());
                case MetadataUpdate.RemoveStatistics remove -> ofTable.remove(remove.snapshotId());
                case MetadataUpdate.SetPartitionStatistics set ->
                    ofPartitions.put(set.snapshotId(), set.partitionStatisticsFile());
                case MetadataUpdate.RemovePartitionStatistics remove -> ofPartitions.remove(remove.snapshotId());
                default -> {}
            }
        }
        Map<String, Long> sizes = new LinkedHashMap<>();
        ofTable.values().forEach(file -> sizes.put(file.path(), file.fileSizeInBytes()));
        ofPartitions.values().forEach(file -> sizes.put(file.path(), file.fileSizeInBytes()));
        return sizes;
    }

    private void setRef(String name, SnapshotRef ref) {
        if (name.equals(SnapshotRef.MAIN_BRANCH) && ref.isTag()) {
            throw Refusal.badRequest("Cannot set main to a tag, it must be a branch");
        }
        if (!draft.lineage().retains(ref.snapshotId())) {
            // One that has lately expired may have been there when the writer looked.
            Problem problem = draft.lineage().landed(ref.snapshotId()) != null ? Problem.CONFLICT : Problem.BAD_REQUEST;
            throw new Refusal(problem, "Cannot set " + name + " to unknown snapshot: " + ref.snapshotId());
        }
        draft.setRef(name, ref);
    }

    private TableMetadata redefine(List<MetadataUpdate> defining) {
        TableMetadata before = draft.isNew() ? null : draft.definition().metadataFor(defining);
        return Redefinition.apply(before, formatVersion, defining);
    }

    /** With its snapshots' true sequence numbers, and without an engine's own blobs, which the file's footer still names. */
    private static StatisticsFile asListed(StatisticsFile file, Map<Long, SnapshotInfo> renumbered) {
        List<BlobMetadata> blobs = new ArrayList<>();
        for (BlobMetadata blob : Iterables.filter(file.blobMetadata(), SnapshotRules::mayBeListed)) {
            SnapshotInfo source = renumbered.get(blob.sourceSnapshotId());
            blobs.add(
                    source == null
                            ? blob
                            : new GenericBlobMetadata(
                                    blob.type(),
                                    source.id(),
                                    source.sequenceNumber(),
                                    blob.fields(),
                                    blob.properties()));
        }
        return new GenericStatisticsFile(
                file.snapshotId(), file.path(), file.fileSizeInBytes(), file.fileFooterSizeInBytes(), blobs);
    }

    private static int firstFormatVersion(List<MetadataUpdate> updates) {
        for (MetadataUpdate update : updates) {
            if (update instanceof MetadataUpdate.UpgradeFormatVersion upgrade) {
                return upgrade.formatVersion();
            }
        }
        return 2;
    }
}
