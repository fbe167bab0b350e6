package io.waybill.harness.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;

/** Requests with bodies that the catalog takes, for a namespace that holds a table {@code t} and a view {@code v}. */
final class SoundRequests {
    static final String SCHEMA = """
            {"type": "struct", "schema-id": 0, "identifier-field-ids": [1], "fields": [
              {"id": 1, "name": "id", "type": "long", "required": true, "doc": "d"},
              {"id": 2, "name": "part", "type": "string", "required": false},
              {"id": 3, "name": "price", "type": "decimal(9, 2)", "required": false},
              {"id": 4, "name": "tags", "required": false,
               "type": {"type": "list", "element-id": 5, "element": "string", "element-required": false}}]}""";
    static final String SPEC = """
            {"spec-id": 0, "fields": [{"source-id": 2, "field-id": 1000, "name": "part", "transform": "identity"}]}""";
    private static final String ORDER = """
            {"order-id": 1, "fields": [
              {"source-id": 1, "transform": "identity", "direction": "asc", "null-order": "nulls-first"}]}""";
    private static final String PROPERTIES = """
            {"write.metadata.previous-versions-max": "5", "write.metadata.compression-codec": "gzip",
             "write.metadata.metrics.default": "full", "write.metadata.metrics.column.id": "counts",
             "write.summary.partition-limit": "5", "write.target-file-size-bytes": "1000000",
             "write.parquet.row-group-limit": "100", "write.parquet.page-size-bytes": "10000",
             "write.parquet.bloom-filter-enabled.column.id": "true", "write.parquet.bloom-filter-fpp.column.id": "0.1",
             "write.parquet.bloom-filter-ndv.column.id": "100", "write.parquet.page-version": "v1",
             "write.object-storage.enabled": "true", "write.data.path": "$LOCATION/d", "write.metadata.path": "$LOCATION/m",
             "commit.manifest.min-count-to-merge": "2", "commit.retry.num-retries": "1", "read.split.target-size": "1000",
             "history.expire.min-snapshots-to-keep": "2", "waybill.rebase.enabled": "true"}""";
    private static final String VERSION = """
            {"version-id": 1, "timestamp-ms": 1800000000000, "schema-id": 0, "summary": {"engine-name": "e"},
             "default-catalog": "c", "default-namespace": ["db"],
             "representations": [{"type": "sql", "sql": "select 1", "dialect": "spark"}]}""";
    static final String VIEW = """
            {"name": "v", "schema": %s, "view-version": %s, "properties": {"version.history.num-entries": "5"}}""".formatted(SCHEMA, VERSION);
    private static final String APPEND = """
            {"branch": "main", "snapshot-id": 5, "base-snapshot-id": $HEAD, "schema-id": 0, "data-files": [$FILE],
             "writer": {"name": "w", "sequence": 1}, "summary": {"deleted-records": "0"},
             "requirements": [{"type": "assert-table-uuid", "uuid": "$UUID"}]}""";

    /** Each list of updates makes one commit to the table. */
    private static final List<String> UPDATES = List.of(
            addSchema() + ", {\"action\": \"set-current-schema\", \"schema-id\": -1}",
            addSchema(),
            addSpec() + ", {\"action\": \"set-default-spec\", \"spec-id\": -1}",
            addSpec(),
            """
            {"action": "add-sort-order", "sort-order": %s}, {"action": "set-default-sort-order", "sort-order-id": -1}""".formatted(ORDER),
            "{\"action\": \"set-properties\", \"updates\": %s}".formatted(PROPERTIES),
            """
            {"action": "set-location", "location": "$LOCATION/moved"}, {"action": "assign-uuid", "uuid": "$UUID"},
            {"action": "upgrade-format-version", "format-version": 3}, {"action": "remove-properties", "removals": ["x"]}""",
            """
            {"action": "set-snapshot-ref", "ref-name": "side", "type": "branch", "snapshot-id": $HEAD,
             "min-snapshots-to-keep": 2, "max-snapshot-age-ms": 1000, "max-ref-age-ms": 1000},
            {"action": "remove-snapshot-ref", "ref-name": "gone"}, {"action": "remove-snapshots", "snapshot-ids": [5]},
            {"action": "remove-schemas", "schema-ids": [5]}, {"action": "remove-partition-specs", "spec-ids": [5]}""",
            """
            {"action": "set-statistics", "statistics": {"snapshot-id": $HEAD, "statistics-path": "$PATH",
              "file-size-in-bytes": 1, "file-footer-size-in-bytes": 1, "blob-metadata": [
                {"type": "apache-datasketches-theta-v1", "snapshot-id": $HEAD, "sequence-number": 1, "fields": [1], "properties": {"ndv": "1"}}]}},
            {"action": "set-partition-statistics",
             "partition-statistics": {"snapshot-id": $HEAD, "statistics-path": "$PATH", "file-size-in-bytes": 1}}""");

    /** @param path after {@code /v1/} */
    record Post(String path, String body) {}

    private SoundRequests() {}

    /** @param file written for the table, and not yet in it */
    static List<Post> of(String namespace, Table table, DataFile file) {
        String snapshot = Commit.appendTo(table, file).body();
        String entry = "{\"bounds-encoding\": \"hex\", "
                + ContentFileParser.toJson(file, table.spec()).substring(1);
        List<Post> posts = new ArrayList<>(List.of(
                new Post("$IN/tables/t", snapshot),
                new Post("$IN/tables/t/append", APPEND),
                new Post(
                        "transactions/commit",
                        "{\"table-changes\": [{\"identifier\": $T, %s]}".formatted(snapshot.substring(1))),
                new Post(
                        "transactions/append",
                        "{\"table-changes\": [{\"identifier\": $T, \"append\": %s}]}".formatted(APPEND)),
                new Post("$IN/tables", """
                        {"name": "u", "location": "$LOCATION-u", "schema": %s, "partition-spec": %s, "write-order": %s,
                         "stage-create": false, "properties": {"format-version": "2"}}""".formatted(SCHEMA, SPEC, ORDER)),
                new Post("$IN/tables/u", """
                        {"requirements": [{"type": "assert-create"}], "updates": [
                          {"action": "assign-uuid", "uuid": "%s"}, {"action": "upgrade-format-version", "format-version": 2},
                          {"action": "add-schema", "schema": %s}, {"action": "set-current-schema", "schema-id": -1},
                          {"action": "add-spec", "spec": %s}, {"action": "set-default-spec", "spec-id": -1},
                          {"action": "add-sort-order", "sort-order": %s}, {"action": "set-default-sort-order", "sort-order-id": -1},
                          {"action": "set-location", "location": "$LOCATION-u"}]}""".formatted(UUID.randomUUID(), SCHEMA, SPEC, ORDER)),
                new Post(
                        "tables/rename",
                        "{\"source\": $T, \"destination\": {\"namespace\": [\"$NS\"], \"name\": \"u\"}}"),
                new Post("$IN/views", VIEW.replace("\"v\"", "\"w\"")),
                new Post("$IN/views/v", """
                        {"requirements": [], "updates": [
                          {"action": "add-schema", "schema": %s}, {"action": "add-view-version", "view-version": %s},
                          {"action": "set-current-view-version", "view-version-id": -1},
                          {"action": "set-properties", "updates": {"version.history.num-entries": "1"}},
                          {"action": "set-location", "location": "$LOCATION-v"}]}""".formatted(SCHEMA, VERSION.replace("select 1", "select 2"))),
                new Post("views/rename", """
                        {"source": {"namespace": ["$NS"], "name": "v"}, "destination": {"namespace": ["$NS"], "name": "w"}}"""),
                new Post(
                        "namespaces",
                        "{\"namespace\": [\"$NS\", \"inner\"], \"properties\": {\"location\": \"$LOCATION-n\"}}"),
                new Post("$IN/properties", """
                        {"removals": ["x"], "updates": {"location": "$LOCATION-n", "waybill.rebase.enabled": "true",
                                                        "history.expire.max-snapshot-age-ms": "86400000"}}""")));
        UPDATES.forEach(updates -> posts.add(new Post("$IN/tables/t", Bodies.commit(updates))));
        return posts.stream()
                .map(post -> new Post(
                        post.path.replace("$IN", "namespaces/" + namespace),
                        post.body
                                .replace("$T", "{\"namespace\": [\"$NS\"], \"name\": \"t\"}")
                                .replace("$NS", namespace)
                                .replace("$LOCATION", table.location())
                                .replace("$UUID", table.uuid().toString())
                                .replace(
                                        "$HEAD",
                                        Long.toString(table.currentSnapshot().snapshotId()))
                                .replace("$PATH", file.location())
                                .replace("$FILE", entry)))
                .toList();
    }

    private static String addSchema() {
        String column = "{\"id\": 6, \"name\": \"more\", \"type\": \"int\", \"required\": false}, {\"id\": 3";
        return "{\"action\": \"add-schema\", \"schema\": %s}".formatted(SCHEMA.replace("{\"id\": 3", column));
    }

    private static String addSpec() {
        String field = "}, {\"source-id\": 1, \"field-id\": 1001, \"name\": \"by_id\", \"transform\": \"identity\"}]";
        return "{\"action\": \"add-spec\", \"spec\": %s}".formatted(SPEC.replace("}]", field));
    }
}
