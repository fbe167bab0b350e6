package io.waybill.tables.commit.compat;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.delta.Delta;
import io.waybill.tables.commit.delta.SentFiles.Contents;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.footer.Footers;
import io.waybill.tables.manifest.LiveFile;
import io.waybill.tables.memory.Reservation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * What PyIceberg gets wrong about the files that it adds. It looks at every manifest that Iceberg's Java library did not
 * write. See journal/bugs/python-bounds-hide-nans.md.
 */
public final class MisstatedFiles {
    /** Its files have all the fields that are needed here. */
    private static final int FORMAT = 3;

    private static final long HEAP_BYTES_PER_CHARACTER = 20;

    private final SetMultimap<String, Integer> falseBounds = HashMultimap.create();

    /** By path, the bounded texts of files that have several row groups. */
    private final SetMultimap<String, Integer> texts = HashMultimap.create();

    private final Map<List<@Nullable Object>, Long> rowsByPartition = new HashMap<>();

    private @Nullable String falsePartition;

    private MisstatedFiles() {}

    /**
     * By path, the columns whose bounds may not hold for every row. Scans skip a file by its bounds, and a DELETE drops
     * it whole. Refuses a snapshot that has doubled rows, or a file whose partition its own counts contradict.
     */
    public static SetMultimap<String, Integer> falseBoundsIn(Delta delta, Warehouse warehouse) {
        if (Iterables.all(delta.created(), own -> own.file().isWrittenInJava())) {
            return ImmutableSetMultimap.of();
        }
        var found = new MisstatedFiles();
        if (delta.canBeWrittenAgain()) {
            delta.created().forEach(own -> found.read(own, delta.snapshot().id()));
        }
        found.requireNoDoubledZeros();
        if (found.falsePartition != null) {
            throw Refusal.badRequest(found.falsePartition);
        }
        // Arrow gives a row group no bound of over 4 KB, and PyIceberg then states those of the other groups.
        new Footers(warehouse)
                .partlyUnbounded(found.texts.keySet())
                .forEach(path -> found.falseBounds.putAll(path, found.texts.get(path)));
        return found.falseBounds;
    }

    private void read(Contents own, long snapshotId) {
        if (!own.manifest().isData()
                || own.file().isWrittenInJava()
                || own.entries().stream().noneMatch(entry -> entry.wasAddedBy(snapshotId))) {
            return;
        }
        try {
            specOf(own)
                    .ifPresent(spec -> LiveFile.open(own.manifest(), own.file(), FORMAT, spec)
                            .forEach(live -> {
                                if (live.entry().wasAddedBy(snapshotId)) {
                                    noteBounds(live, spec.schema());
                                    notePartition(live);
                                    noteNulls(live, spec);
                                }
                            }));
        } catch (Refusal _) {
            // It cannot be copied faithfully, so it lands as it is, or a later check refuses it.
            own.entries().forEach(entry -> {
                falseBounds.removeAll(entry.path());
                texts.removeAll(entry.path());
            });
        }
    }

    /** The manifest's own, since the table may get the spec and its columns only from this request. */
    private static Optional<PartitionSpec> specOf(Contents own) {
        String schema = own.file().tableSchema();
        Reservation.take(HEAP_BYTES_PER_CHARACTER * schema.length());
        Map<String, String> header = own.file().metadata();
        String spec = "{\"spec-id\": %d, \"fields\": %s}"
                .formatted(own.manifest().partitionSpecId(), header.get("partition-spec"));
        try {
            return Optional.of(PartitionSpecParser.fromJson(
                    SchemaParser.fromJson(JsonUtil.mapper().readTree(schema)),
                    JsonUtil.mapper().readTree(spec)));
        } catch (IOException | RuntimeException _) {
            return Optional.empty();
        }
    }

    private void noteBounds(LiveFile live, Schema schema) {
        String path = live.entry().path();
        for (int column : live.boundedColumns()) {
            Type type = requireNonNullElse(schema.findType(column), Types.UnknownType.get());
            switch (type.typeId()) {
                case FLOAT, DOUBLE -> {
                    // Bounds leave NaNs out, and Iceberg's Java library takes a missing count of them for none.
                    if (!live.countsNaNsOf(column)) {
                        falseBounds.put(path, column);
                    }
                }
                case STRING, BINARY, FIXED -> {
                    if (live.hasSeveralSplits()) {
                        texts.put(path, column);
                    }
                }
                default -> {}
            }
        }
    }

    private void notePartition(LiveFile live) {
        StructLike partition = live.partition();
        List<@Nullable Object> values = new ArrayList<>();
        for (int field = 0; field < partition.size(); field++) {
            values.add(partition.get(field, Object.class));
        }
        if (values.stream().anyMatch(MisstatedFiles::isFloatingZero)) {
            rowsByPartition.merge(values, live.entry().recordCount(), Long::sum);
        }
    }

    /** Every transform but void maps nulls, and only those, to null. PyIceberg's add_files goes by the bounds alone. */
    private void noteNulls(LiveFile live, PartitionSpec spec) {
        for (int position = 0; position < spec.fields().size(); position++) {
            PartitionField field = spec.fields().get(position);
            Long nulls = live.nullsIn(field.sourceId());
            boolean isNull = live.partition().get(position, Object.class) == null;
            long rows = live.entry().recordCount();
            if (nulls != null && !field.transform().isVoid() && (isNull ? nulls < rows : nulls > 0)) {
                falsePartition = "The partition %s of %s is %s, but %d of its %d rows have a null there. Split the file"
                        .formatted(field.name(), live.entry().path(), isNull ? "null" : "not null", nulls, rows);
            }
        }
    }

    /** PyIceberg makes two partitions of 0.0 and -0.0, and writes the rows of both into each. */
    private void requireNoDoubledZeros() {
        SetMultimap<List<@Nullable Object>, Long> counts = HashMultimap.create();
        rowsByPartition.forEach((partition, rows) -> {
            List<@Nullable Object> unsigned = new ArrayList<>(partition);
            unsigned.replaceAll(value -> isFloatingZero(value) ? Double.valueOf(0) : value);
            if (!counts.put(unsigned, rows)) {
                throw Refusal.badRequest("The commit adds as many rows to the partition 0.0 as to -0.0, which PyIceberg"
                        + " does by writing each to both. Add 0.0 to that column, which makes them one");
            }
        });
    }

    private static boolean isFloatingZero(@Nullable Object value) {
        return (value instanceof Float single && single == 0) || (value instanceof Double wide && wide == 0);
    }
}
