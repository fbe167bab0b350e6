package io.waybill.catalog.mirrors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import io.waybill.catalog.Reply;
import io.waybill.catalog.names.Managed;
import io.waybill.ledger.Rows;
import io.waybill.protocol.Placeholders;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.register.Import;
import io.waybill.tables.gzip.Segment;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.memory.Weighed;
import io.waybill.tables.state.CheckedProperties;
import io.waybill.tables.state.Definition.Placement;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.MetadataJson;
import io.waybill.tables.state.ShownProperties;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.JsonUtil;

/**
 * One version of a source's table, ready to be shown.
 *
 * @param outline what Waybill's clients get beside the metadata
 */
record SourceFile(String location, String token, Placement placement, Segment metadata, String outline)
        implements Weighed {
    private static final ShownProperties SHOWN = ShownProperties.NO_GC.with(Mirrors.PROPERTY, "true");
    private static final String NO_DELETES = "\"config\":" + JsonUtil.mapper().valueToTree(Managed.CLIENT_CONFIG) + ",";

    /** @param text the file's JSON */
    static SourceFile of(String location, byte[] text, Rows rows) {
        Reservation.takeToParse(text);
        TableMetadata table = Refusal.ifInvalid(() -> JsonUtil.parse(new String(text, UTF_8), json -> {
            if (Placeholders.areIn(json)) {
                throw Refusal.badRequest(
                        "Its file holds only a window of its history. Set waybill.history.window=0 on it there");
            }
            var _ = Import.repair((ObjectNode) json);
            return TableMetadataParser.fromJson(json);
        }));
        // Iceberg's writer spells out what older files leave unsaid, and Waybill's clients expect the lists last.
        ObjectNode json = (ObjectNode) parse(TableMetadataParser.toJson(table));
        // No table's token begins like it, so a client that holds one gets the whole table after a cut-over.
        String token = "mirror-" + Hashing.murmur3_128().hashString(table.uuid() + location, UTF_8);
        ObjectNode outline = json.objectNode().put("token", token).put("full", true);
        ObjectNode sizes =
                outline.putObject("sizes").put("schemas", table.schemas().size());
        for (ListKind kind : ListKind.values()) {
            JsonNode list = json.remove(kind.field());
            json.set(kind.field(), list == null ? json.arrayNode() : list);
            sizes.put(kind.field(), json.get(kind.field()).size());
        }
        ArrayNode named = outline.putArray("named");
        table.refs().values().stream()
                .map(SnapshotRef::snapshotId)
                .distinct()
                .forEach(id -> named.add(parse(SnapshotParser.toJson(table.snapshot(id)))));
        // The source's writers are no admins here, so their client settings must not reach this catalog's readers.
        byte[] shown = CheckedProperties.shown(SHOWN.addTo(json).toString().getBytes(UTF_8), "/properties", rows::get);
        String fields = outline.toString();
        return new SourceFile(
                location,
                token,
                Placement.of(table),
                Segment.compressed(shown),
                fields.substring(1, fields.length() - 1) + ",");
    }

    @Override
    public long weight() {
        return 2048L + metadata.size() + 2L * outline.length();
    }

    Reply asStandard(String heldTags) {
        String tag = "\"" + token + "\"";
        return heldTags.contains(tag)
                ? new Reply(304, Map.of("ETag", tag), new byte[0], false)
                : reply(Map.of("ETag", tag), "");
    }

    Reply asChanges() {
        return reply(Map.of(), outline);
    }

    private Reply reply(Map<String, String> headers, String fields) {
        String all = fields + NO_DELETES + "\"metadata-location\":" + MetadataJson.quote(location) + ",";
        return new Reply(200, headers, MetadataJson.gzipInside(all, List.of(metadata)), true);
    }

    private static JsonNode parse(String json) {
        return JsonUtil.parse(json, node -> node);
    }
}
