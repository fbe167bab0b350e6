package io.waybill.client;

import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RollingManifestWriter;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.types.Type.TypeID;
import org.jspecify.annotations.Nullable;

/** The body of an append. A few files travel in it; many go into manifests, which it names. */
final class AppendRequest {
    private static final int MOST_INLINE_CHARACTERS = 256 << 10;

    private final ObjectNode json;
    private final Schema schema;
    private final List<String> manifests = new ArrayList<>();

    AppendRequest(
            TableOperations ops,
            TableMetadata table,
            String branch,
            Collection<DataFile> files,
            Map<String, String> summary) {
        schema = table.schema();
        json = to(branch, table.uuid()).put("schema-id", table.currentSchemaId());
        summary.forEach(json.putObject("summary")::put);
        if (!inline(table, files)) {
            long snapshotId = ops.newSnapshotId();
            files.stream()
                    .collect(groupingBy(DataFile::specId))
                    .forEach((specId, group) -> write(ops, table, table.spec(specId), snapshotId, group));
            manifests.forEach(json.put("snapshot-id", snapshotId).putArray("manifests")::add);
        }
    }

    /** The start of any append's body. */
    static ObjectNode to(String branch, String tableUuid) {
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("branch", branch);
        json.putArray("requirements")
                .addObject()
                .put("type", "assert-table-uuid")
                .put("uuid", tableUuid);
        return json;
    }

    JsonNode on(@Nullable Long baseSnapshotId) {
        return json.put("base-snapshot-id", baseSnapshotId);
    }

    /**
     * If the catalog refuses the number of the very schema that the table has, a removed schema has had it too. This then
     * leaves the number out, which means the current schema. Returns whether it did.
     */
    boolean omitSchemaIdIfItIs(Schema current) {
        return schema.sameSchema(current) && json.remove("schema-id") != null;
    }

    /** The manifests that were written for it. */
    List<String> manifests() {
        return manifests;
    }

    private boolean inline(TableMetadata table, Collection<DataFile> files) {
        var entries = json.arrayNode();
        int characters = 0;
        for (DataFile file : files) {
            PartitionSpec spec = table.spec(file.specId());
            if (characters > MOST_INLINE_CHARACTERS || !survivesJson(file, spec)) {
                return false;
            }
            String entry = ContentFileParser.toJson(file, spec);
            characters += entry.length();
            List<Integer> fieldIds =
                    spec.fields().stream().map(PartitionField::fieldId).toList();
            entries.addRawValue(new RawValue(
                    "{\"bounds-encoding\":\"hex\",\"partition-field-ids\":" + fieldIds + "," + entry.substring(1)));
        }
        json.set("data-files", entries);
        return true;
    }

    /** Iceberg's JSON for a data file has no room for NaN, nor for a partition whose column, or all of whose fields, were dropped. */
    private static boolean survivesJson(DataFile file, PartitionSpec spec) {
        return spec.isPartitioned() == (file.partition().size() > 0)
                && spec.partitionType().fields().stream()
                        .map(field -> field.type().typeId())
                        .noneMatch(type -> type == TypeID.FLOAT || type == TypeID.DOUBLE || type == TypeID.UNKNOWN);
    }

    private void write(
            TableOperations ops, TableMetadata table, PartitionSpec spec, long snapshotId, List<DataFile> files) {
        long targetBytes = table.propertyAsLong(
                TableProperties.MANIFEST_TARGET_SIZE_BYTES, TableProperties.MANIFEST_TARGET_SIZE_BYTES_DEFAULT);
        try (var writer = new RollingManifestWriter<>(
                () -> ManifestFiles.write(table.formatVersion(), spec, newManifest(ops), snapshotId), targetBytes)) {
            files.forEach(writer::add);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write a manifest", e);
        }
    }

    private OutputFile newManifest(TableOperations ops) {
        String location = ops.metadataFileLocation(UUID.randomUUID() + "-m0.avro");
        manifests.add(location);
        return ops.io().newOutputFile(location);
    }
}
