package io.waybill.tables.manifest;

import static java.util.Objects.requireNonNull;

import io.waybill.tables.Refusal;
import io.waybill.tables.state.Definition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** Shows a file from a manifest to Iceberg's evaluators. Iceberg's own reader hides deleted entries, and is slow to start. */
public abstract sealed class DecodedFile<F> implements ContentFile<F> {
    final FileFields fields;
    private final @Nullable FileEntry entry;
    private final int specId;

    private DecodedFile(FileFields fields, @Nullable FileEntry entry, int specId) {
        this.fields = fields;
        this.entry = entry;
        this.specId = specId;
    }

    /** Decodes the files of a manifest whose entries pass a test. */
    public static void forEach(
            Definition table,
            Manifest manifest,
            AvroFile avro,
            Predicate<FileEntry> wanted,
            BiConsumer<FileEntry, ContentFile<?>> consumer) {
        PartitionSpec spec = specOf(table, manifest);
        FileStream<LiveFile> files = LiveFile.openWithDeleted(manifest, avro, table.formatVersion(), spec);
        Manifests.requireWhole(manifest, avro);
        if (files.entries().stream().anyMatch(wanted)) {
            files.forEach(live -> {
                if (wanted.test(live.entry())) {
                    consumer.accept(live.entry(), of(live.file(), live.entry(), spec.specId()));
                }
            });
        }
    }

    static PartitionSpec specOf(Definition table, Manifest manifest) {
        PartitionSpec spec = table.metadata().spec(manifest.partitionSpecId());
        if (spec == null) {
            throw Refusal.conflict("The table has no partition spec " + manifest.partitionSpecId());
        }
        return spec;
    }

    /** A file that is in no manifest yet. */
    public static DataFile ofNew(FileFields fields, int specId) {
        return new Data(fields, null, specId);
    }

    /** Of a file that {@link #forEach} gave. */
    public static FileEntry entryOf(ContentFile<?> file) {
        return requireNonNull(((DecodedFile<?>) file).entry);
    }

    /** About how much memory it takes. */
    public long heapBytes() {
        return fields.heapBytes();
    }

    private static ContentFile<?> of(FileFields fields, @Nullable FileEntry entry, int specId) {
        return entry == null || entry.isData() ? new Data(fields, entry, specId) : new Deletes(fields, entry, specId);
    }

    @Override
    @SuppressWarnings("unchecked")
    public F copy() {
        return (F) this;
    }

    @Override
    @SuppressWarnings("unchecked")
    public F copyWithoutStats() {
        return (F) of(fields.withoutStatistics(), entry, specId);
    }

    @Override
    public @Nullable Long pos() {
        return null;
    }

    @Override
    public int specId() {
        return specId;
    }

    @Override
    public FileContent content() {
        return FileContent.fromId(fields.content);
    }

    @Override
    @Deprecated
    public CharSequence path() {
        return fields.path;
    }

    @Override
    public @Nullable Long dataSequenceNumber() {
        return entry == null ? null : entry.effectiveSequenceNumber();
    }

    @Override
    public FileFormat format() {
        return FileFormat.fromString(fields.format);
    }

    @Override
    public StructLike partition() {
        return fields.partition;
    }

    @Override
    public long recordCount() {
        return fields.recordCount;
    }

    @Override
    public long fileSizeInBytes() {
        return fields.sizeInBytes;
    }

    @Override
    public @Nullable Map<Integer, Long> columnSizes() {
        return Statistic.counts(fields.columnSizes);
    }

    @Override
    public @Nullable Map<Integer, Long> valueCounts() {
        return Statistic.counts(fields.valueCounts);
    }

    @Override
    public @Nullable Map<Integer, Long> nullValueCounts() {
        return Statistic.counts(fields.nullCounts);
    }

    @Override
    public @Nullable Map<Integer, Long> nanValueCounts() {
        return Statistic.counts(fields.nanCounts);
    }

    @Override
    public @Nullable Map<Integer, ByteBuffer> lowerBounds() {
        return Statistic.bounds(fields.lowerBounds);
    }

    @Override
    public @Nullable Map<Integer, ByteBuffer> upperBounds() {
        return Statistic.bounds(fields.upperBounds);
    }

    @Override
    public @Nullable ByteBuffer keyMetadata() {
        return fields.keyMetadata == null ? null : ByteBuffer.wrap(fields.keyMetadata);
    }

    @Override
    public @Nullable List<Long> splitOffsets() {
        return fields.splitOffsets;
    }

    @Override
    public @Nullable List<Integer> equalityFieldIds() {
        return fields.equalityIds;
    }

    private static final class Data extends DecodedFile<DataFile> implements DataFile {
        Data(FileFields fields, @Nullable FileEntry entry, int specId) {
            super(fields, entry, specId);
        }
    }

    private static final class Deletes extends DecodedFile<DeleteFile> implements DeleteFile {
        Deletes(FileFields fields, @Nullable FileEntry entry, int specId) {
            super(fields, entry, specId);
        }

        @Override
        public @Nullable String referencedDataFile() {
            return fields.referencedFile;
        }

        @Override
        public @Nullable Long contentOffset() {
            return fields.contentOffset;
        }

        @Override
        public @Nullable Long contentSizeInBytes() {
            return fields.contentSizeInBytes;
        }
    }
}
