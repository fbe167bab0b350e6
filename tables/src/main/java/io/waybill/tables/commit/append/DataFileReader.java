package io.waybill.tables.commit.append;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.tables.Refusal;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.ManifestBuilder;
import java.util.List;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.JsonUtil;

/** Reads the JSON of an append's data files. */
record DataFileReader(WritersTypes types) {
    DataFile read(JsonNode json) {
        return Refusal.ifInvalid(() -> {
            PartitionSpec spec = types.spec(JsonUtil.getInt("spec-id", json));
            ObjectNode plain = JsonUtil.mapper().createObjectNode().setAll((ObjectNode) json);
            plain.properties().removeIf(field -> field.getValue().isNull());
            BoundsEncoding bounds = BoundsEncoding.parse(JsonUtil.getStringOrNull("bounds-encoding", json));
            for (String side : List.of("lower-bounds", "upper-bounds")) {
                if (plain.has(side)) {
                    plain.set(side, bounds.toHex(plain.get(side), types.schema()));
                }
            }
            plain.remove("partition");
            ContentFile<?> file = ContentFileParser.fromJson(plain, spec);
            checkArgument(
                    file instanceof DataFile && file.recordCount() >= 0 && file.firstRowId() == null,
                    "%s must be a data file, with a record count and no first-row-id",
                    file.location());
            checkArgument(
                    FileEntry.isRowFormat(file.format().name()), "%s must be in Parquet, Avro or ORC", file.location());
            requireFields(json.path("partition-field-ids"), spec, file.location());
            ManifestBuilder.givePartition((DataFile) file, types.formatVersion(), spec);
            readPartition(json.path("partition"), spec, file.partition(), file.location());
            return (DataFile) file;
        });
    }

    /** A spec that is cleaned up leaves its number to the next, so a writer may say which fields it partitioned by. */
    private static void requireFields(JsonNode ids, PartitionSpec spec, String file) {
        checkArgument(
                ids.isMissingNode()
                        || ids.valueStream()
                                .map(JsonNode::asInt)
                                .toList()
                                .equals(spec.fields().stream()
                                        .map(PartitionField::fieldId)
                                        .toList()),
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
