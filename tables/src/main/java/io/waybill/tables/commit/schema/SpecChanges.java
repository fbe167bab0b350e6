package io.waybill.tables.commit.schema;

import com.google.common.collect.Sets;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.SinkCheckpoint;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.TableMetadata;

/**
 * An equality delete of a partitioned spec reaches only files of that spec. After a change of spec, a sink that runs on
 * misses the rows of the new one, and a sink that restarts misses those of the old one, even if that was unpartitioned.
 * The catalog cannot tell that a sink has stopped, so such a change takes the owner's word.
 */
final class SpecChanges {
    private static final String ALLOWED = "waybill.repartition.enabled";
    private static final String REFUSAL = """
            The table gets equality deletes, which would miss the rows of another partition spec. Stop its sinks with a \
            savepoint, set %s=true, change the spec, run rewrite_data_files with rewrite-all, unset the property, and \
            start the sinks""".formatted(ALLOWED);

    private SpecChanges() {}

    /** Live equality deletes of some specs. */
    private record Deletes(Set<Integer> specIds) implements Misreading {
        @Override
        public boolean concerns(Manifest manifest) {
            return !manifest.isData() && specIds.contains(manifest.partitionSpecId());
        }

        @Override
        public Optional<String> findIn(Manifest manifest, Definition table, Warehouse warehouse) {
            boolean found = FileEntry.readAll(manifest, AvroFile.fetch(manifest.path(), warehouse)).stream()
                    .anyMatch(entry -> entry.isLive() && entry.deletesByEquality());
            return found ? Optional.of(manifest.path()) : Optional.empty();
        }
    }

    /** A return to the deletes' own spec lands, since that is how a change is undone. */
    static void require(Draft draft, Definition before, LiveFiles files) {
        Definition table = draft.definition();
        TableMetadata after = table.metadata();
        if (before.metadata().defaultSpecId() == after.defaultSpecId()
                || after.formatVersion() == 1
                || after.propertyAsBoolean(ALLOWED, false)) {
            return;
        }
        List<Manifest> live = draft.baseRefs().entrySet().stream()
                .filter(ref -> ref.getValue().isBranch())
                .map(ref -> draft.lineage().snapshot(ref.getValue().snapshotId()))
                .flatMap(head -> files.readableManifestsOf(head, draft.lineage()).stream())
                .toList();
        Set<Integer> own = Set.of(after.defaultSpecId());
        Set<Integer> others = Set.copyOf(Sets.difference(after.specsById().keySet(), own));
        // A compaction may leave none of a sink's deletes to show its spec.
        if (files.find(new Deletes(others), live, table).isPresent()
                || (SinkCheckpoint.all(draft.lineage()).stream().anyMatch(SinkCheckpoint::hasUpserted)
                        && files.find(new Deletes(own), live, table).isEmpty())) {
            throw Refusal.badRequest(REFUSAL);
        }
    }
}
