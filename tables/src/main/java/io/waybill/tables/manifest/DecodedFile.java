package io.waybill.tables.manifest;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.waybill.tables.Refusal;
import io.waybill.tables.state.Definition;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Shows a file from a manifest to Iceberg's evaluators. Iceberg's own reader hides deleted entries, and is slow to start. */
public abstract sealed class DecodedFile<F> implements ContentFile<F> {
    private static final List<NestedField> STATISTICS = List.of(
            DataFile.COLUMN_SIZES,
            DataFile.VALUE_COUNTS,
            DataFile.NULL_VALUE_COUNTS,
            DataFile.NAN_VALUE_COUNTS,
            DataFile.LOWER_BOUNDS,
            DataFile.UPPER_BOUNDS);

    private final GenericRecord fields;
    private final FileEntry entry;
    private final int specId;

    private DecodedFile(GenericRecord fields, FileEntry entry, int specId) {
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
                    consumer.accept(live.entry(), of((GenericRecord) live.file(), live.entry(), spec.specId()));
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

    /** Of a file that {@link #forEach} gave. */
    public static FileEntry entryOf(ContentFile<?> file) {
        return ((DecodedFile<?>) file).entry;
    }

    /** About how much memory it takes. */
    public long heapBytes() {
        return heapBytes(fields);
    }

    private static long heapBytes(@Nullable Object value) {
        return switch (value) {
            case null -> 8;
            case ByteBuffer bytes -> 80L + bytes.capacity();
            case byte[] bytes -> 24L + bytes.length;
            case CharSequence text -> 48 + 2L * text.length();
            case Map<?, ?> map -> 48L * map.size() + heapBytes(map.keySet()) + heapBytes(map.values());
            case Collection<?> items ->
                48 + items.stream().mapToLong(it -> heapBytes(it)).sum();
            case StructLike struct ->
                48
                        + IntStream.range(0, struct.size())
                                .mapToLong(i -> heapBytes(struct.get(i, Object.class)))
                                .sum();
            default -> 24;
        };
    }

    private static ContentFile<?> of(GenericRecord fields, FileEntry entry, int specId) {
        return entry.isData() ? new Data(fields, entry, specId) : new Deletes(fields, entry, specId);
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    <T> @Nullable T get(NestedField field) {
        return (T) fields.getField(field.name());
    }

    @Override
    @SuppressWarnings("unchecked")
    public F copy() {
        return (F) this;
    }

    @Override
    @SuppressWarnings("unchecked")
    public F copyWithoutStats() {
        GenericRecord bare = fields.copy();
        STATISTICS.forEach(field -> bare.setField(field.name(), null));
        return (F) of(bare, entry, specId);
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
        return FileContent.fromId(requireNonNullElse(get(DataFile.CONTENT), FileContent.DATA.id()));
    }

    @Override
    @Deprecated
    public CharSequence path() {
        return entry.path();
    }

    @Override
    public Long dataSequenceNumber() {
        return entry.effectiveSequenceNumber();
    }

    @Override
    public FileFormat format() {
        return FileFormat.fromString(
                requireNonNull(this.<Object>get(DataFile.FILE_FORMAT)).toString());
    }

    @Override
    public StructLike partition() {
        return fields.get(ManifestFormat.PARTITION, StructLike.class);
    }

    @Override
    public long recordCount() {
        return LiveFile.recordCount(fields);
    }

    @Override
    public long fileSizeInBytes() {
        return requireNonNull(this.<Long>get(DataFile.FILE_SIZE));
    }

    @Override
    public @Nullable Map<Integer, Long> columnSizes() {
        return get(DataFile.COLUMN_SIZES);
    }

    @Override
    public @Nullable Map<Integer, Long> valueCounts() {
        return get(DataFile.VALUE_COUNTS);
    }

    @Override
    public @Nullable Map<Integer, Long> nullValueCounts() {
        return get(DataFile.NULL_VALUE_COUNTS);
    }

    @Override
    public @Nullable Map<Integer, Long> nanValueCounts() {
        return get(DataFile.NAN_VALUE_COUNTS);
    }

    @Override
    public @Nullable Map<Integer, ByteBuffer> lowerBounds() {
        return get(DataFile.LOWER_BOUNDS);
    }

    @Override
    public @Nullable Map<Integer, ByteBuffer> upperBounds() {
        return get(DataFile.UPPER_BOUNDS);
    }

    @Override
    public @Nullable ByteBuffer keyMetadata() {
        return get(DataFile.KEY_METADATA);
    }

    @Override
    public @Nullable List<Long> splitOffsets() {
        return get(DataFile.SPLIT_OFFSETS);
    }

    @Override
    public @Nullable List<Integer> equalityFieldIds() {
        return get(DataFile.EQUALITY_IDS);
    }

    private static final class Data extends DecodedFile<DataFile> implements DataFile {
        Data(GenericRecord fields, FileEntry entry, int specId) {
            super(fields, entry, specId);
        }
    }

    private static final class Deletes extends DecodedFile<DeleteFile> implements DeleteFile {
        Deletes(GenericRecord fields, FileEntry entry, int specId) {
            super(fields, entry, specId);
        }

        @Override
        public @Nullable String referencedDataFile() {
            return get(DataFile.REFERENCED_DATA_FILE);
        }

        @Override
        public @Nullable Long contentOffset() {
            return get(DataFile.CONTENT_OFFSET);
        }

        @Override
        public @Nullable Long contentSizeInBytes() {
            return get(DataFile.CONTENT_SIZE);
        }
    }
}
