package io.waybill.tables.manifest;

import com.google.common.collect.Sets;
import io.waybill.tables.Refusal;
import java.io.Reader;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** A live file in full, with the numbers that it inherits from its manifest filled in. */
public record LiveFile(
        FileEntry entry,
        FileFields file,
        long dataSequenceNumber,
        @Nullable Long fileSequenceNumber) {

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
            AtomicReference<@Nullable Long> nextRowId = new AtomicReference<>(manifest.firstRowId());
            decode(entries, avro, format, (entry, file) -> {
                format.requireFit(file.partition);
                if (withDeleted || entry.isLive()) {
                    consumer.accept(inheriting(entry, file, nextRowId));
                }
            });
        });
    }

    /** Shows the file of each of a manifest's entries. */
    static void decode(
            List<FileEntry> entries, AvroFile avro, ManifestFormat format, BiConsumer<FileEntry, FileFields> visitor) {
        Iterator<FileEntry> next = entries.iterator();
        ManifestFormat.Reader reader = format.new Reader(avro.schema());
        avro.visit((_, in) -> {
            FileEntry entry = next.next();
            visitor.accept(entry, reader.read(entry.fixedHasLength(), in));
        });
    }

    private static LiveFile inheriting(FileEntry entry, FileFields file, AtomicReference<@Nullable Long> nextRowId) {
        Long rowId = nextRowId.get();
        if (rowId == null || !entry.hasRowId()) {
            file.firstRowId = rowId;
            nextRowId.set(rowId == null ? null : rowId + file.recordCount);
        }
        return new LiveFile(entry, file, entry.effectiveSequenceNumber(), entry.fileSequenceNumber());
    }

    /** With the snapshot, sequence numbers and row ids that another entry gives the same file. */
    public LiveFile numberedAs(FileEntry other) {
        file.firstRowId = other.effectiveFirstRowId() < 0 ? null : other.effectiveFirstRowId();
        return new LiveFile(other, file, other.effectiveSequenceNumber(), other.fileSequenceNumber());
    }

    /** As if it had been added with this sequence number, and without row ids. A compaction's earlier number stays. */
    public LiveFile renumbered(long sequenceNumber) {
        file.firstRowId = null;
        boolean keepsEarlier = fileSequenceNumber != null && dataSequenceNumber < fileSequenceNumber;
        return new LiveFile(entry, file, keepsEarlier ? dataSequenceNumber : sequenceNumber, sequenceNumber);
    }

    public StructLike partition() {
        return file.partition;
    }

    public Set<Integer> boundedColumns() {
        return Sets.union(
                orNone(Statistic.bounds(file.lowerBounds)).keySet(),
                orNone(Statistic.bounds(file.upperBounds)).keySet());
    }

    public boolean countsNaNsOf(int column) {
        return orNone(Statistic.counts(file.nanCounts)).containsKey(column);
    }

    /** Null if they are not counted. */
    public @Nullable Long nullsIn(int column) {
        return orNone(Statistic.counts(file.nullCounts)).get(column);
    }

    public boolean hasSeveralSplits() {
        return file.splitOffsets != null && file.splitOffsets.size() > 1;
    }

    public void dropBounds(Set<Integer> columns) {
        if (!columns.isEmpty()) {
            file.lowerBounds = Statistic.without(file.lowerBounds, columns);
            file.upperBounds = Statistic.without(file.upperBounds, columns);
        }
    }

    private static <V> Map<Integer, V> orNone(@Nullable Map<Integer, V> statistic) {
        return statistic == null ? Map.of() : statistic;
    }
}
