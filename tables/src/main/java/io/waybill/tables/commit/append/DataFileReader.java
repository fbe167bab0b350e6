package io.waybill.tables.commit.append;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.FileFields;
import io.waybill.tables.manifest.ManifestBuilder;
import io.waybill.tables.manifest.Statistic;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Reads the JSON of an append's data files. */
final class DataFileReader {
    private final WritersTypes types;
    private final Statistic.Builder statistics = new Statistic.Builder();
    private final Map<Integer, Supplier<StructLike>> partitions = new HashMap<>();

    DataFileReader(WritersTypes types) {
        this.types = types;
    }

    PartitionSpec specOf(JsonNode json) {
        return types.spec(JsonUtil.getInt("spec-id", json));
    }

    FileFields read(JsonNode json, PartitionSpec spec) {
        FileFields file = new FileFields(partitions
                .computeIfAbsent(spec.specId(), _ -> ManifestBuilder.partitionsOf(types.formatVersion(), spec))
                .get());
        BoundsEncoding bounds = BoundsEncoding.parse(JsonUtil.getStringOrNull("bounds-encoding", json));
        file.lowerBounds = readBounds(json.path("lower-bounds"), bounds);
        file.upperBounds = readBounds(json.path("upper-bounds"), bounds);
        String content = JsonUtil.getString("content", json);
        file.path = JsonUtil.getString("file-path", json);
        file.format =
                FileFormat.fromString(JsonUtil.getString("file-format", json)).name();
        file.sizeInBytes = JsonUtil.getLong("file-size-in-bytes", json);
        file.recordCount = JsonUtil.getLong("record-count", json);
        file.columnSizes = readCounts(json.path("column-sizes"));
        file.valueCounts = readCounts(json.path("value-counts"));
        file.nullCounts = readCounts(json.path("null-value-counts"));
        file.nanCounts = readCounts(json.path("nan-value-counts"));
        file.keyMetadata = ByteBuffers.toByteArray(JsonUtil.getByteBufferOrNull("key-metadata", json));
        file.splitOffsets = JsonUtil.getLongListOrNull("split-offsets", json);
        file.sortOrderId = JsonUtil.getIntOrNull("sort-order-id", json);
        // Iceberg's library wrote it in capitals before 1.11.
        checkArgument(
                (content.equals("data") || content.equals("DATA"))
                        && file.recordCount >= 0
                        && !json.hasNonNull("first-row-id"),
                "%s must be a data file, with a record count and no first-row-id",
                file.path);
        checkArgument(FileEntry.isRowFormat(file.format), "%s must be in Parquet, Avro or ORC", file.path);
        requireFields(json.path("partition-field-ids"), spec, file.path);
        readPartition(json.path("partition"), spec, file.partition, file.path);
        return file;
    }

    private @Nullable Statistic readCounts(JsonNode map) {
        if (map.isMissingNode() || map.isNull()) {
            return null;
        }
        int[] columns = columnsOf(map, "Counts");
        JsonNode values = map.get("values");
        for (int i = 0; i < columns.length; i++) {
            JsonNode count = values.get(i);
            checkArgument(
                    count.isIntegralNumber() && count.canConvertToLong(),
                    "A count must be a whole number, and is %s",
                    count);
            statistics.add(columns[i], count.longValue());
        }
        return statistics.counts();
    }

    private @Nullable Statistic readBounds(JsonNode map, BoundsEncoding encoding) {
        if (map.isMissingNode() || map.isNull()) {
            return null;
        }
        int[] columns = columnsOf(map, "Bounds");
        JsonNode values = map.get("values");
        for (int i = 0; i < columns.length; i++) {
            byte[] bound = values.get(i).isNull()
                    ? null
                    : encoding.read(values.get(i), types.schema().findType(columns[i]));
            if (bound != null) {
                statistics.add(columns[i], bound);
            }
        }
        return statistics.bounds();
    }

    private static int[] columnsOf(JsonNode map, String what) {
        JsonNode keys = map.path("keys");
        JsonNode values = map.path("values");
        checkArgument(
                keys.isArray() && values.isArray() && keys.size() == values.size(),
                "%s need as many keys as values",
                what);
        int[] columns = new int[keys.size()];
        boolean ascend = true;
        for (int i = 0; i < columns.length; i++) {
            checkArgument(keys.get(i).isInt(), "The key of a statistic must be a column's id, and is %s", keys.get(i));
            columns[i] = keys.get(i).intValue();
            ascend &= i == 0 || columns[i] > columns[i - 1];
        }
        checkArgument(
                ascend || Arrays.stream(columns).distinct().count() == columns.length, "%s name a column twice", what);
        return columns;
    }

    /** A spec that is cleaned up leaves its number to the next, so a writer may say which fields it partitioned by. */
    private static void requireFields(JsonNode ids, PartitionSpec spec, String file) {
        List<PartitionField> fields = spec.fields();
        boolean same = ids.size() == fields.size();
        for (int i = 0; same && i < fields.size(); i++) {
            same = ids.path(i).asInt() == fields.get(i).fieldId();
        }
        checkArgument(
                ids.isMissingNode() || same,
                "%s was partitioned by other fields than spec %s has now",
                file,
                spec.specId());
    }

    /** From a list of values, or from an object by field id in which nulls may be left out. */
    private static void readPartition(JsonNode json, PartitionSpec spec, StructLike tuple, String file) {
        List<NestedField> fields = spec.partitionType().fields();
        boolean fits = json.isObject()
                ? fields.stream()
                                .filter(field -> json.has(String.valueOf(field.fieldId())))
                                .count()
                        == json.size()
                : json.isArray()
                        ? json.size() == fields.size() || (json.isEmpty() && !spec.isPartitioned())
                        : !spec.isPartitioned();
        checkArgument(fits, "%s needs a partition with a value for each of %s", file, spec.partitionType());
        for (int i = 0; i < fields.size(); i++) {
            NestedField field = fields.get(i);
            JsonNode value = json.isObject() ? json.get(String.valueOf(field.fieldId())) : json.get(i);
            // The type is unknown once the column has left every schema at hand. Iceberg's writer stores null then too.
            if (value != null && field.type().typeId() != Type.TypeID.UNKNOWN) {
                tuple.set(i, TypedValues.parse(field.type(), value));
            }
        }
    }
}
