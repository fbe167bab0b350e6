package io.waybill.tables.manifest;

import static com.google.common.base.Preconditions.checkArgument;

import io.waybill.tables.memory.Reservation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.avro.io.BinaryDecoder;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.jspecify.annotations.Nullable;

/** Reads a manifest list of any format version. */
public final class ManifestListReader {
    private String path = "";
    private long length;
    private int specId;
    private ManifestContent content = ManifestContent.DATA;
    private long sequenceNumber;
    private long minSequenceNumber;
    private long snapshotId = Manifest.UNASSIGNED;
    private @Nullable Integer addedFiles;
    private @Nullable Integer existingFiles;
    private @Nullable Integer deletedFiles;
    private @Nullable Long addedRows;
    private @Nullable Long existingRows;
    private @Nullable Long deletedRows;
    private @Nullable List<PartitionFieldSummary> partitions;
    private @Nullable ByteBuffer keyMetadata;
    private @Nullable Long firstRowId;

    private ManifestListReader() {}

    public static List<Manifest> read(String location, byte[] file) {
        return read(AvroFile.open(location, file));
    }

    public static List<Manifest> read(AvroFile file) {
        return file.read((record, in) -> new ManifestListReader().readManifest(record, in));
    }

    /** What the consumer throws ends the reading. */
    public static void forEach(AvroFile file, Consumer<Manifest> consumer) {
        file.forEach(
                (record, in) -> new ManifestListReader().readManifest(record, in),
                AvroFile.HEAP_BYTES_PER_BYTE,
                manifest -> {
                    Reservation.take(AvroFile.HEAP_BYTES_PER_RECORD);
                    consumer.accept(manifest);
                });
    }

    private Manifest readManifest(Layout record, BinaryDecoder in) throws IOException {
        for (int i = 0; i < record.fields(); i++) {
            Layout type = record.field(i).resolve(in);
            if (!type.isNull()) {
                readField(record.id(i), type, in);
            }
        }
        checkArgument(!path.isEmpty(), "an entry has no manifest_path");
        return new Manifest(
                path,
                length,
                specId,
                content,
                sequenceNumber,
                minSequenceNumber,
                snapshotId,
                addedFiles,
                existingFiles,
                deletedFiles,
                addedRows,
                existingRows,
                deletedRows,
                partitions,
                keyMetadata,
                firstRowId);
    }

    private void readField(int id, Layout type, BinaryDecoder in) throws IOException {
        switch (id) {
            case FieldIds.MANIFEST_PATH -> path = in.readString();
            case FieldIds.MANIFEST_LENGTH -> length = in.readLong();
            case FieldIds.SPEC_ID -> specId = in.readInt();
            case FieldIds.MANIFEST_CONTENT -> content = ManifestContent.fromId(in.readInt());
            case FieldIds.SEQUENCE_NUMBER -> sequenceNumber = in.readLong();
            case FieldIds.MIN_SEQUENCE_NUMBER -> minSequenceNumber = in.readLong();
            case FieldIds.ADDED_SNAPSHOT_ID -> snapshotId = in.readLong();
            case FieldIds.ADDED_FILES -> addedFiles = in.readInt();
            case FieldIds.EXISTING_FILES -> existingFiles = in.readInt();
            case FieldIds.DELETED_FILES -> deletedFiles = in.readInt();
            case FieldIds.ADDED_ROWS -> addedRows = in.readLong();
            case FieldIds.EXISTING_ROWS -> existingRows = in.readLong();
            case FieldIds.DELETED_ROWS -> deletedRows = in.readLong();
            case FieldIds.PARTITIONS -> partitions = readRanges(type.element(), in);
            case FieldIds.MANIFEST_KEY_METADATA -> keyMetadata = in.readBytes(null);
            case FieldIds.MANIFEST_FIRST_ROW_ID -> firstRowId = in.readLong();
            default -> type.skip(in);
        }
    }

    private static List<PartitionFieldSummary> readRanges(Layout element, BinaryDecoder in) throws IOException {
        List<PartitionFieldSummary> ranges = new ArrayList<>(1);
        for (long left = in.readArrayStart(); left > 0; left = left > 1 ? left - 1 : in.arrayNext()) {
            ranges.add(PartitionRange.read(element.resolve(in), in));
        }
        return ranges;
    }
}
