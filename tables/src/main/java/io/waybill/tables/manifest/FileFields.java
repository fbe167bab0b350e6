package io.waybill.tables.manifest;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** All that a manifest's entry says of its file, in any format version. Whoever reads or parses a file fills these in. */
public final class FileFields {
    public int content = FileContent.DATA.id();
    public String path = "";
    public String format = "";
    public StructLike partition;
    public long recordCount;
    public long sizeInBytes;
    public @Nullable Statistic columnSizes;
    public @Nullable Statistic valueCounts;
    public @Nullable Statistic nullCounts;
    public @Nullable Statistic nanCounts;
    public @Nullable Statistic lowerBounds;
    public @Nullable Statistic upperBounds;
    public byte @Nullable [] keyMetadata;
    public @Nullable List<Long> splitOffsets;
    public @Nullable Integer sortOrderId;

    @Nullable
    List<Integer> equalityIds;

    @Nullable
    Long firstRowId;

    @Nullable
    String referencedFile;

    @Nullable
    Long contentOffset;

    @Nullable
    Long contentSizeInBytes;

    public FileFields(StructLike partition) {
        this.partition = partition;
    }

    FileFields withoutStatistics() {
        FileFields bare = new FileFields(partition);
        bare.content = content;
        bare.path = path;
        bare.format = format;
        bare.recordCount = recordCount;
        bare.sizeInBytes = sizeInBytes;
        bare.keyMetadata = keyMetadata;
        bare.splitOffsets = splitOffsets;
        bare.sortOrderId = sortOrderId;
        bare.equalityIds = equalityIds;
        bare.firstRowId = firstRowId;
        bare.referencedFile = referencedFile;
        bare.contentOffset = contentOffset;
        bare.contentSizeInBytes = contentSizeInBytes;
        return bare;
    }

    /** About how much memory it takes once its statistics have been decoded. */
    long heapBytes() {
        long bytes = 500
                + 2L * path.length()
                + (keyMetadata == null ? 0 : keyMetadata.length)
                + (referencedFile == null ? 0 : 2L * referencedFile.length());
        for (List<?> numbers : Arrays.asList(splitOffsets, equalityIds)) {
            bytes += numbers == null ? 0 : 24L * numbers.size();
        }
        for (Statistic statistic :
                Arrays.asList(columnSizes, valueCounts, nullCounts, nanCounts, lowerBounds, upperBounds)) {
            bytes += Statistic.heapBytes(statistic);
        }
        for (int i = 0; i < partition.size(); i++) {
            bytes += switch (partition.get(i, Object.class)) {
                case ByteBuffer value -> 80L + value.capacity();
                case CharSequence text -> 48 + 2L * text.length();
                case null, default -> 24;
            };
        }
        return bytes;
    }
}
