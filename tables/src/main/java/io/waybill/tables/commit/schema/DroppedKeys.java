package io.waybill.tables.commit.schema;

import static java.util.Objects.requireNonNullElse;

import io.waybill.tables.Refusal;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.DecodedFile;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.state.Definition;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;

/**
 * An equality delete still applies once a column of its key is dropped. Trino then cannot read the table. Iceberg's Java
 * library can, but only while some schema has the column.
 *
 * @param known the columns that readers can find
 * @param oldestData the least sequence number of a live data file. No delete that is as old reaches any
 */
public record DroppedKeys(Set<Integer> known, long oldestData) implements Misreading {
    /** Ids are given out in order, so a gap is the trace of a drop. */
    public static boolean arePossibleIn(TableMetadata table) {
        return table.schema().idToName().size() != table.lastColumnId();
    }

    /** Refuses a snapshot's new equality deletes, as from a sink that has missed the drop. */
    public static void refuse(Stream<DeleteFile> added, Schema current) {
        added.flatMap(DroppedKeys::keysOf)
                .filter(id -> current.findField(id) == null)
                .findFirst()
                .ifPresent(id -> {
                    throw Refusal.badRequest(
                            "An equality delete has the column with the id %d in its key, which the table lacks. Restart its writer with another key"
                                    .formatted(id));
                });
    }

    /** Among the deletes of a snapshot with these manifests. */
    static DroppedKeys under(List<Manifest> manifests, Set<Integer> known) {
        return new DroppedKeys(
                known,
                manifests.stream()
                        .filter(Manifest::isData)
                        .mapToLong(Manifest::minSequenceNumber)
                        .min()
                        .orElse(Long.MAX_VALUE));
    }

    @Override
    public boolean concerns(Manifest manifest) {
        return !manifest.isData() && manifest.sequenceNumber() > oldestData;
    }

    @Override
    public Optional<String> findIn(Manifest manifest, Definition table, Warehouse warehouse) {
        return usedIn(manifest, table, warehouse).stream().findFirst().map(id -> """
                        equality deletes have the dropped column with the id %d in their key. Keep the column until its \
                        sink has stopped and rewrite_data_files has run with rewrite-all and remove-dangling-deletes""".formatted(id));
    }

    /** The unknown columns in the keys of a manifest's live deletes. */
    Set<Integer> usedIn(Manifest manifest, Definition table, Warehouse warehouse) {
        Set<Integer> keys = new TreeSet<>();
        DecodedFile.forEach(
                table,
                manifest,
                AvroFile.fetch(manifest.path(), warehouse),
                entry -> entry.isLive() && entry.deletesByEquality() && entry.effectiveSequenceNumber() > oldestData,
                (_, file) -> keysOf(file).forEach(keys::add));
        keys.removeAll(known);
        return keys;
    }

    private static Stream<Integer> keysOf(ContentFile<?> file) {
        return requireNonNullElse(file.equalityFieldIds(), List.<Integer>of()).stream();
    }
}
