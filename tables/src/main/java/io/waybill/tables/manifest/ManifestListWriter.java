package io.waybill.tables.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.waybill.tables.state.SnapshotInfo;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.io.Encoder;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.Schema;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Writes a manifest list with the fields that the table spec gives each format version. */
public final class ManifestListWriter {
    private static final List<byte[]> DESCRIBED = List.of(schema(1), schema(2), schema(3));
    private static final List<byte[]> SCHEMAS = DESCRIBED.stream()
            .map(schema -> AvroWriter.withoutDescriptions(new String(schema, UTF_8)))
            .toList();

    private final int formatVersion;
    private final Encoder out;

    private ManifestListWriter(int formatVersion, Encoder out) {
        this.formatVersion = formatVersion;
        this.out = out;
    }

    public static byte[] write(int formatVersion, SnapshotInfo snapshot, List<Manifest> manifests) {
        return write(SCHEMAS, formatVersion, snapshot, manifests);
    }

    /** With the descriptions of the fields that Iceberg's own writer puts in the header. */
    public static byte[] writeDescribed(int formatVersion, SnapshotInfo snapshot, List<Manifest> manifests) {
        return write(DESCRIBED, formatVersion, snapshot, manifests);
    }

    private static byte[] write(
            List<byte[]> schemas, int formatVersion, SnapshotInfo snapshot, List<Manifest> manifests) {
        Map<String, String> metadata = new LinkedHashMap<>();
        metadata.put("format-version", String.valueOf(formatVersion));
        metadata.put("snapshot-id", String.valueOf(snapshot.id()));
        metadata.put("parent-snapshot-id", String.valueOf(snapshot.parentId()));
        if (formatVersion >= 2) {
            metadata.put("sequence-number", String.valueOf(snapshot.sequenceNumber()));
        }
        if (formatVersion >= 3) {
            metadata.put("first-row-id", String.valueOf(snapshot.firstRowId()));
        }
        return AvroFile.write(
                schemas.get(formatVersion - 1),
                metadata,
                manifests,
                (manifest, out) -> new ManifestListWriter(formatVersion, out).writeManifest(manifest));
    }

    private static byte[] schema(int formatVersion) {
        Set<NestedField> sinceV2 =
                Set.of(ManifestFile.MANIFEST_CONTENT, ManifestFile.SEQUENCE_NUMBER, ManifestFile.MIN_SEQUENCE_NUMBER);
        Set<NestedField> optional =
                Set.of(ManifestFile.PARTITION_SUMMARIES, ManifestFile.KEY_METADATA, ManifestFile.FIRST_ROW_ID);
        List<NestedField> fields = ManifestFile.schema().columns().stream()
                .filter(field -> formatVersion >= 2 || !sinceV2.contains(field))
                .filter(field -> formatVersion >= 3 || !field.equals(ManifestFile.FIRST_ROW_ID))
                .map(field -> formatVersion == 1 || optional.contains(field) ? field : field.asRequired())
                .toList();
        return AvroSchemaUtil.convert(new Schema(fields), "manifest_file")
                .toString()
                .getBytes(UTF_8);
    }

    private void writeManifest(Manifest manifest) throws IOException {
        out.writeString(manifest.path());
        out.writeLong(manifest.length());
        out.writeInt(manifest.partitionSpecId());
        if (formatVersion >= 2) {
            out.writeInt(manifest.content().id());
            out.writeLong(manifest.sequenceNumber());
            out.writeLong(manifest.minSequenceNumber());
        }
        out.writeLong(manifest.snapshotId());
        writeCount(manifest.addedFilesCount());
        writeCount(manifest.existingFilesCount());
        writeCount(manifest.deletedFilesCount());
        writeCount(manifest.addedRowsCount());
        writeCount(manifest.existingRowsCount());
        writeCount(manifest.deletedRowsCount());
        writeOptional(manifest.partitions(), this::writePartitions);
        writeOptional(manifest.keyMetadata(), out::writeBytes);
        if (formatVersion >= 3) {
            writeOptional(manifest.firstRowId(), out::writeLong);
        }
    }

    private void writeCount(@Nullable Number count) throws IOException {
        if (formatVersion == 1) {
            writeOptional(count, value -> out.writeLong(value.longValue()));
        } else {
            out.writeLong(requireNonNull(count, "a manifest has no counts").longValue());
        }
    }

    private void writePartitions(List<PartitionFieldSummary> summaries) throws IOException {
        out.writeArrayStart();
        out.setItemCount(summaries.size());
        for (PartitionFieldSummary summary : summaries) {
            out.startItem();
            out.writeBoolean(summary.containsNull());
            writeOptional(summary.containsNaN(), out::writeBoolean);
            writeOptional(summary.lowerBound(), out::writeBytes);
            writeOptional(summary.upperBound(), out::writeBytes);
        }
        out.writeArrayEnd();
    }

    private <T> void writeOptional(@Nullable T value, ValueWriter<T> writer) throws IOException {
        out.writeIndex(value == null ? 0 : 1);
        if (value != null) {
            writer.write(value);
        }
    }

    private interface ValueWriter<T> {
        void write(T value) throws IOException;
    }
}
