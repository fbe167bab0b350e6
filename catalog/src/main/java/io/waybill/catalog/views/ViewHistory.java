package io.waybill.catalog.views;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;

/**
 * Bounds what Iceberg's builder lets grow for ever. It expires a view's versions, but keeps their schemas, and logs every
 * return to a version that it has. No update removes either.
 */
final class ViewHistory {
    /** How many more entries the log may have than the view has versions. */
    private static final int MAX_RETURNS = 100;

    private ViewHistory() {}

    static ViewMetadata trim(ViewMetadata view) {
        // The highest stays, so that no id is given out again.
        Set<Integer> kept =
                new HashSet<>(Set.of(Collections.max(view.schemasById().keySet())));
        view.versions().forEach(version -> kept.add(version.schemaId()));
        int maxEntries = view.versions().size() + MAX_RETURNS;
        if (kept.containsAll(view.schemasById().keySet()) && view.history().size() <= maxEntries) {
            return view;
        }
        JsonNode json = JsonUtil.parse(ViewMetadataParser.toJson(view), node -> node);
        ((ArrayNode) json.get("schemas"))
                .removeIf(schema -> !kept.contains(schema.get("schema-id").asInt()));
        ArrayNode log = (ArrayNode) json.get("version-log");
        var newest =
                log.valueStream().skip(Math.max(0, log.size() - maxEntries)).toList();
        log.removeAll().addAll(newest);
        return ViewMetadataParser.fromJson(json);
    }
}
