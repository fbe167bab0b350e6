package io.waybill.tables.manifest;

import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.Definition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.avro.Schema;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.GenericPartitionFieldSummary;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.NaNUtil;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/** Builds a manifest in memory. A file is encoded when it is added, and its statistics are not kept. */
public final class ManifestBuilder {
    private static final long HEAP_BYTES_PER_ROW = 100;
    private static final int PATH = ManifestFormat.positionOf(DataFile.FILE_PATH.name());
    private static final int SIZE = ManifestFormat.positionOf(DataFile.FILE_SIZE.name());

    /** The order of Python, Rust and Go. Iceberg's Java library takes each half of a UUID as signed. */
    private static final Comparator<Object> UNSIGNED_UUIDS =
            Comparator.comparing(uuid -> UUIDUtil.convertToByteBuffer((UUID) uuid), Comparators.unsignedBytes());

    private final String location;
    private final Definition table;
    private final PartitionSpec spec;
    private final ManifestContent content;
    private final long snapshotId;
    private final ManifestFormat format;
    private final AvroWriter<Row> out;
    private final List<Counted> rows = new ArrayList<>();
    private Map<String, Long> sizes = Map.of();

    /** What the manifest list needs to know of a row. */
    private record Counted(int status, @Nullable Long dataSequenceNumber, long records, StructLike partition) {}

    record Row(
            int status,
            long snapshotId,
            @Nullable Long dataSequenceNumber,
            @Nullable Long fileSequenceNumber,
            StructLike file) {}

    ManifestBuilder(String location, Definition table, PartitionSpec spec, ManifestContent content, long snapshotId) {
        this.content = content;
        this.location = location;
        this.table = table;
        this.spec = spec;
        this.snapshotId = snapshotId;
        this.format = ManifestFormat.of(table.formatVersion(), spec);
        this.out = new AvroWriter<>(format::write);
    }

    /** Gives a file that was made without a partition an empty one. Iceberg would print an Avro schema for each. */
    public static void givePartition(DataFile file, int formatVersion, PartitionSpec spec) {
        ((StructLike) file)
                .set(
                        ManifestFormat.PARTITION,
                        ManifestFormat.of(formatVersion, spec).newPartition());
    }

    /** Gives these files these sizes as they are added, whatever they state. */
    public ManifestBuilder correcting(Map<String, Long> trueSizes) {
        sizes = trueSizes;
        return this;
    }

    /** A file that Iceberg's library made. It takes its snapshot's sequence number. */
    public void add(DataFile file) {
        append(new Row(FileEntry.ADDED, snapshotId, null, null, (StructLike) file));
    }

    /** @param dataSequenceNumber null to take its snapshot's */
    public void add(LiveFile live, @Nullable Long dataSequenceNumber) {
        append(new Row(FileEntry.ADDED, snapshotId, dataSequenceNumber, null, live.file()));
    }

    public void keep(LiveFile live) {
        append(new Row(
                FileEntry.EXISTING,
                live.entry().snapshotId(),
                live.dataSequenceNumber(),
                live.fileSequenceNumber(),
                live.file()));
    }

    public void delete(LiveFile live) {
        append(new Row(
                FileEntry.DELETED, snapshotId, live.dataSequenceNumber(), live.fileSequenceNumber(), live.file()));
    }

    public NewManifest build() {
        Map<String, String> header = new LinkedHashMap<>();
        header.put("format-version", String.valueOf(table.formatVersion()));
        header.put("content", content == ManifestContent.DATA ? "data" : "deletes");
        int schemaId = spec.schema().schemaId();
        header.put(
                "schema",
                schemaId == table.metadata().currentSchemaId()
                        ? table.schemaJson()
                        : SchemaParser.toJson(spec.schema()));
        header.put("schema-id", String.valueOf(schemaId));
        header.put("partition-spec", table.partitionFieldsJson(spec.specId()));
        header.put("partition-spec-id", String.valueOf(spec.specId()));
        byte[] bytes = out.finish(format.schemaText(), header);

        int[] files = new int[FileEntry.DELETED + 1];
        long[] records = new long[FileEntry.DELETED + 1];
        for (Counted row : rows) {
            files[row.status]++;
            records[row.status] += row.records;
        }
        Manifest manifest = new Manifest(
                location,
                bytes.length,
                spec.specId(),
                content,
                Manifest.UNASSIGNED,
                minSequenceNumber(),
                snapshotId,
                files[FileEntry.ADDED],
                files[FileEntry.EXISTING],
                files[FileEntry.DELETED],
                records[FileEntry.ADDED],
                records[FileEntry.EXISTING],
                records[FileEntry.DELETED],
                summarize(),
                null,
                null);
        Schema schema = format.writtenSchema();
        AvroFile.Block only = out.onlyBlock();
        return new NewManifest(manifest, bytes, () -> AvroFile.written(manifest.path(), bytes, schema, only));
    }

    private void append(Row row) {
        Reservation.take(HEAP_BYTES_PER_ROW + HEAP_BYTES_PER_ROW * spec.fields().size());
        Long size = sizes.isEmpty()
                ? null
                : sizes.get(row.file.get(PATH, CharSequence.class).toString());
        if (size != null) {
            row.file.set(SIZE, size);
        }
        out.append(row);
        rows.add(new Counted(
                row.status,
                row.dataSequenceNumber,
                LiveFile.recordCount(row.file),
                row.file.get(ManifestFormat.PARTITION, StructLike.class)));
    }

    private long minSequenceNumber() {
        return rows.stream()
                .filter(row -> row.status != FileEntry.DELETED)
                .map(Counted::dataSequenceNumber)
                .filter(Objects::nonNull)
                .min(Long::compare)
                .orElse(Manifest.UNASSIGNED);
    }

    /** The ranges by which readers skip the manifest, or null if they must not. One range cannot be left out alone. */
    private @Nullable List<PartitionFieldSummary> summarize() {
        List<PartitionFieldSummary> summaries = new ArrayList<>();
        for (int field = 0; field < spec.fields().size(); field++) {
            PartitionFieldSummary summary = summarize(field);
            if (summary == null) {
                return null;
            }
            summaries.add(summary);
        }
        return summaries;
    }

    /** Null if no range means the same to every reader. */
    private @Nullable PartitionFieldSummary summarize(int field) {
        Type type = spec.partitionType().fields().get(field).type();
        if (type.typeId() == Type.TypeID.UNKNOWN) {
            return new GenericPartitionFieldSummary(true, false, null, null);
        }
        Class<?> javaClass = type.typeId().javaClass();
        List<@Nullable Object> values = new ArrayList<>(rows.size());
        rows.forEach(row -> values.add(row.partition.get(field, javaClass)));
        boolean containsNull = values.removeIf(Objects::isNull);
        boolean containsNaN = values.removeIf(NaNUtil::isNaN);
        if (values.isEmpty()) {
            return new GenericPartitionFieldSummary(containsNull, containsNaN, null, null);
        }
        Comparator<Object> order = Comparators.forType(type.asPrimitiveType());
        Object lower = Collections.min(values, order);
        Object upper = Collections.max(values, order);
        if (type.typeId() == Type.TypeID.UUID
                && !(Objects.equals(lower, Collections.min(values, UNSIGNED_UUIDS))
                        && Objects.equals(upper, Collections.max(values, UNSIGNED_UUIDS)))) {
            return null;
        }
        return new GenericPartitionFieldSummary(
                containsNull,
                containsNaN,
                Conversions.toByteBuffer(type, lower),
                Conversions.toByteBuffer(type, upper));
    }
}
