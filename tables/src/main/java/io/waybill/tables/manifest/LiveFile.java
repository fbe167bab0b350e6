package io.waybill.tables.manifest;

import com.google.common.collect.Sets;
import io.waybill.tables.Refusal;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Types.NestedField;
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
    public static FileStream<LiveFile> open(Manifest manifest, AvroFile avro, int formatVersion, PartitionSpec spec) {
        return open(manifest, avro, formatVersion, spec, false);
    }

    /** The same with the files that it marks as deleted, for a manifest that hands out no row ids. */
    public static FileStream<LiveFile> openWithDeleted(
            Manifest manifest, AvroFile avro, int formatVersion, PartitionSpec spec) {
        return open(manifest.withFirstRowId(null), avro, formatVersion, spec, true);
    }

    private static FileStream<LiveFile> open(
            Manifest manifest, AvroFile stored, int formatVersion, PartitionSpec spec, boolean withDeleted) {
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
                if (withDeleted || entry.isLive()) {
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

    /** As if it had been added with this sequence number, and without row ids. A compaction's earlier number stays. */
    public LiveFile renumbered(long sequenceNumber) {
        file.set(FIRST_ROW_ID, null);
        boolean keepsEarlier = fileSequenceNumber != null && dataSequenceNumber < fileSequenceNumber;
        return new LiveFile(entry, file, keepsEarlier ? dataSequenceNumber : sequenceNumber, sequenceNumber);
    }

    public StructLike partition() {
        return file.get(ManifestFormat.PARTITION, StructLike.class);
    }

    public Set<Integer> boundedColumns() {
        return Sets.union(
                byColumn(DataFile.LOWER_BOUNDS).keySet(),
                byColumn(DataFile.UPPER_BOUNDS).keySet());
    }

    public boolean countsNaNsOf(int column) {
        return byColumn(DataFile.NAN_VALUE_COUNTS).containsKey(column);
    }

    /** Null if they are not counted. */
    public @Nullable Long nullsIn(int column) {
        return (Long) byColumn(DataFile.NULL_VALUE_COUNTS).get(column);
    }

    public boolean hasSeveralSplits() {
        return file.get(ManifestFormat.positionOf(DataFile.SPLIT_OFFSETS.name()), Object.class)
                        instanceof List<?> offsets
                && offsets.size() > 1;
    }

    public void dropBounds(Set<Integer> columns) {
        for (NestedField bounds : List.of(DataFile.LOWER_BOUNDS, DataFile.UPPER_BOUNDS)) {
            columns.forEach(byColumn(bounds)::remove);
        }
    }

    @SuppressWarnings("unchecked")
    private Map<Integer, ?> byColumn(NestedField statistic) {
        Map<Integer, ?> values = file.get(ManifestFormat.positionOf(statistic.name()), Map.class);
        return values == null ? new HashMap<>() : values;
    }

    static long recordCount(StructLike file) {
        return file.get(RECORD_COUNT, Long.class);
    }
}
