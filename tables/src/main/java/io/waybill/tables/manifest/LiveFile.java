package io.waybill.tables.manifest;

import io.waybill.tables.Refusal;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** A live file in full, with the numbers that it inherits from its manifest filled in. */
public record LiveFile(
        FileEntry entry,
        StructLike file,
        long dataSequenceNumber,
        @Nullable Long fileSequenceNumber) {
    private static final int FIRST_ROW_ID = ManifestFormat.positionOf(DataFile.FIRST_ROW_ID.name());
    private static final int RECORD_COUNT = ManifestFormat.positionOf(DataFile.RECORD_COUNT.name());

    /** Refuses a manifest whose files could not be written again just as they are. */
    public static FileStream<LiveFile> open(Manifest manifest, AvroFile stored, int formatVersion, PartitionSpec spec) {
        List<FileEntry> entries = FileEntry.readAll(manifest, stored);
        AvroFile avro = WrittenSchema.requireManifest(stored, spec);
        if (entries.stream().anyMatch(FileEntry::isAmbiguous)) {
            throw Refusal.badRequest("The fixed partition values of " + manifest.path() + " can be read in two ways");
        }
        ManifestFormat format = ManifestFormat.of(formatVersion, spec);
        return new FileStream<>(entries, consumer -> {
            Iterator<FileEntry> next = entries.iterator();
            AtomicReference<@Nullable Long> nextRowId = new AtomicReference<>(manifest.firstRowId());
            avro.skim((written, in) -> {
                FileEntry entry = next.next();
                StructLike file = format.readFile(written, in, entry.fixedHasLength());
                if (entry.isLive()) {
                    consumer.accept(inheriting(entry, file, nextRowId));
                }
                return entry;
            });
        });
    }

    private static LiveFile inheriting(FileEntry entry, StructLike file, AtomicReference<@Nullable Long> nextRowId) {
        Long rowId = nextRowId.get();
        if (rowId == null || !entry.hasRowId()) {
            file.set(FIRST_ROW_ID, rowId);
            nextRowId.set(rowId == null ? null : rowId + recordCount(file));
        }
        return new LiveFile(entry, file, entry.effectiveSequenceNumber(), entry.fileSequenceNumber());
    }

    /** With the snapshot, sequence numbers and row ids that another entry gives the same file. */
    public LiveFile numberedAs(FileEntry other) {
        file.set(FIRST_ROW_ID, other.effectiveFirstRowId() < 0 ? null : other.effectiveFirstRowId());
        return new LiveFile(other, file, other.effectiveSequenceNumber(), other.fileSequenceNumber());
    }

    static long recordCount(StructLike file) {
        return file.get(RECORD_COUNT, Long.class);
    }
}
