package io.waybill.tables.manifest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Adds the ids that a manifest's Avro schema lacks, as ClickHouse's does. It finds fields by their names in the table spec,
 * as the catalog does when it reads them. The types stay as they are, so the records need not be written again.
 */
final class MissingIds {
    /** Readers skip a field with such an id, since the spec and partitions have none so high. */
    private int nextSpareId = Integer.MAX_VALUE - 100_000;

    private MissingIds() {}

    static String fillIn(Schema entry, PartitionSpec spec) {
        JsonNode schema = JsonUtil.parse(entry.toString(), json -> json);
        new MissingIds().fillIn(schema, WrittenSchema.entryType(spec.partitionType()), false);
        return schema.toString();
    }

    /** @param known what the table spec has in this place, if anything */
    private void fillIn(JsonNode type, @Nullable Type known, boolean isPartition) {
        if (type.isArray()) {
            type.forEach(branch -> fillIn(branch, known, isPartition));
        } else if (type instanceof ObjectNode array && array.has("items")) {
            fillInArray(array, known);
        } else {
            List<NestedField> fields = known == null || known.isPrimitiveType()
                    ? List.of()
                    : known.asNestedType().fields();
            int position = 0;
            for (JsonNode field : type.path("fields")) {
                NestedField match = find(field, fields);
                // PyIceberg finds a partition's values by position, and ClickHouse names them after their columns.
                if (match == null && isPartition && position < fields.size()) {
                    match = fields.get(position);
                }
                giveId((ObjectNode) field, "field-id", match);
                fillIn(
                        field.path("type"),
                        match == null ? null : match.type(),
                        match != null && match.fieldId() == DataFile.PARTITION_ID);
                position++;
            }
        }
    }

    private void fillInArray(ObjectNode array, @Nullable Type known) {
        if (known != null && known.isMapType()) {
            array.put("logicalType", "map");
            fillIn(array.get("items"), known, false);
        } else {
            NestedField element = known != null && known.isListType()
                    ? known.asListType().fields().getFirst()
                    : null;
            giveId(array, "element-id", element);
            fillIn(array.get("items"), element == null ? null : element.type(), false);
        }
    }

    private static @Nullable NestedField find(JsonNode field, List<NestedField> known) {
        return known.stream()
                .filter(it -> field.has("field-id")
                        ? field.get("field-id").asInt(-1) == it.fieldId()
                        : field.path("name").asText().equals(AvroSchemaUtil.makeCompatibleName(it.name())))
                .findFirst()
                .orElse(null);
    }

    private void giveId(ObjectNode holder, String property, @Nullable NestedField known) {
        if (!holder.has(property)) {
            holder.put(property, known == null ? nextSpareId++ : known.fieldId());
        }
    }
}
