package io.waybill.tables.commit.append;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.tables.commit.Requirements;
import io.waybill.tables.commit.Snapshots;
import io.waybill.tables.commit.runs.WriterSequence;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.UpdateRequirementParser;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * The body of a call to the append endpoint.
 *
 * @param assertsBase whether it names a base at all; a null base says that the branch was empty
 * @param dataFiles still as JSON, which only the table's partition specs can decode
 */
record AppendRequest(
        String branch,
        boolean assertsBase,
        @Nullable Long baseId,
        @Nullable Long snapshotId,
        @Nullable Integer schemaId,
        Requirements requirements,
        List<JsonNode> dataFiles,
        List<String> manifests,
        Map<String, String> summary) {

    private static final Set<String> FIELDS = Set.of(
            "branch",
            "base-snapshot-id",
            "snapshot-id",
            "schema-id",
            "requirements",
            "data-files",
            "manifests",
            "summary",
            "writer");

    static AppendRequest parse(JsonNode body) {
        checkArgument(body.isObject(), "An append must be a JSON object");
        // A misspelt field would silently drop files or a safeguard.
        for (var field : body.properties()) {
            checkArgument(FIELDS.contains(field.getKey()), "An append has no field %s", field.getKey());
        }
        checkArgument(!"".equals(body.path("branch").textValue()), "A branch's name cannot be empty");
        Map<String, String> summary =
                new LinkedHashMap<>(requireNonNullElse(JsonUtil.getStringMapOrNull("summary", body), Map.of()));
        if (body.hasNonNull("writer")) {
            summary.put(WriterSequence.NAME, JsonUtil.getString("name", body.get("writer")));
            summary.put(WriterSequence.SEQUENCE, Long.toString(JsonUtil.getLong("sequence", body.get("writer"))));
        }
        return new AppendRequest(
                requireNonNullElse(JsonUtil.getStringOrNull("branch", body), SnapshotRef.MAIN_BRANCH),
                body.has("base-snapshot-id"),
                SnapshotInfo.idOrNull(JsonUtil.getLongOrNull("base-snapshot-id", body)),
                SnapshotInfo.idOrNull(JsonUtil.getLongOrNull("snapshot-id", body)),
                JsonUtil.getIntOrNull("schema-id", body),
                Requirements.of(objects("requirements", body, UpdateRequirementParser::fromJson)),
                objects("data-files", body, file -> file),
                body.hasNonNull("manifests") ? JsonUtil.getStringList("manifests", body) : List.of(),
                summary);
    }

    List<String> paths() {
        List<String> paths = new ArrayList<>(dataFiles.size());
        for (JsonNode file : dataFiles) {
            paths.add(file.path("file-path").asText());
        }
        return paths;
    }

    /** Stands for the files that it names. */
    long source() {
        List<String> names = paths();
        names.addAll(manifests);
        Collections.sort(names);
        return Snapshots.sourceOf(String.join("\n", names));
    }

    private static <T> List<T> objects(String field, JsonNode body, JsonUtil.FromJson<T> parser) {
        return body.hasNonNull(field) ? JsonUtil.getObjectList(field, body, parser) : List.of();
    }
}
