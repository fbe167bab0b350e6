package io.waybill.catalog.simulation;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotRefParser;
import org.apache.iceberg.types.Types;

/** The bodies of requests. */
final class Commits {
    private Commits() {}

    static ObjectNode create(String name, Map<String, String> properties) {
        ObjectNode body = Json.object().put("name", name);
        body.set("schema", Json.parse(SchemaParser.toJson(new Schema(column(1)))));
        properties.forEach(body.putObject("properties")::put);
        return body;
    }

    static ObjectNode rename(String from, String to) {
        return Json.object().<ObjectNode>set("source", identifier(from)).set("destination", identifier(to));
    }

    /** A commit, with no update yet, that asserts where a ref is. */
    static ObjectNode asserting(Version base, String ref) {
        ObjectNode body = commitTo(base);
        require(body, "assert-ref-snapshot-id").put("ref", ref).put("snapshot-id", base.headId(ref));
        return body;
    }

    /** A null ref is removed. */
    static void setRef(ObjectNode body, String name, SnapshotRef ref) {
        if (ref == null) {
            update(body, "remove-snapshot-ref").put("ref-name", name);
        } else {
            update(body, "set-snapshot-ref").put("ref-name", name).setAll((ObjectNode)
                    Json.parse(SnapshotRefParser.toJson(ref)));
        }
    }

    static void expire(ObjectNode body, Set<Long> snapshotIds) {
        snapshotIds.forEach(update(body, "remove-snapshots").putArray("snapshot-ids")::add);
    }

    static ObjectNode addingColumn(Version base) {
        List<Types.NestedField> columns =
                new ArrayList<>(base.metadata().schema().columns());
        columns.add(column(columns.size() + 1));
        ObjectNode body = commitTo(base);
        require(body, "assert-current-schema-id")
                .put("current-schema-id", base.metadata().currentSchemaId());
        update(body, "add-schema").set("schema", Json.parse(SchemaParser.toJson(new Schema(columns))));
        update(body, "set-current-schema").put("schema-id", -1);
        return body;
    }

    static ObjectNode append(Version base, Plan plan, int attempt) {
        ObjectNode body = Json.object()
                .put("branch", plan.branch)
                .put("schema-id", base.metadata().currentSchemaId());
        require(body, "assert-table-uuid").put("uuid", base.uuid());
        plan.added.forEach(file -> body.withArray("data-files")
                .add(Json.parse(ContentFileParser.toJson(file, PartitionSpec.unpartitioned()))));
        ObjectNode summary = body.putObject("summary").put(Attempt.NUMBER, "" + attempt);
        Run run = plan.step == null ? null : plan.step.run();
        if (run != null && run.kind == Run.Kind.WRITER) {
            body.putObject("writer").put("name", run.name).put("sequence", run.number);
        } else {
            plan.summary.forEach(summary::put);
        }
        return body;
    }

    static ObjectNode commitTo(Version base) {
        ObjectNode body = Json.object().set("identifier", identifier(base.name()));
        require(body, "assert-table-uuid").put("uuid", base.uuid());
        return body;
    }

    private static ObjectNode require(ObjectNode body, String type) {
        return body.withArray("requirements").addObject().put("type", type);
    }

    static ObjectNode update(ObjectNode body, String action) {
        return body.withArray("updates").addObject().put("action", action);
    }

    static ObjectNode identifier(String name) {
        ObjectNode identifier = Json.object().put("name", name);
        identifier.putArray("namespace").add(World.NAMESPACE);
        return identifier;
    }

    private static Types.NestedField column(int id) {
        return Types.NestedField.optional(id, "c" + id, Types.LongType.get());
    }
}
