package io.waybill.harness.bench.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.protocol.Placeholders;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** The reply to a load or a commit. Parsing it whole is most of a stock client's cost, so this parses what is asked for. */
record TableReply(Body body, String metadataLocation, long lastSequence) {
    /** Reads no further than the two fields that tell which version this is. */
    static TableReply of(Body body) {
        try (JsonParser json = JsonUtil.factory().createParser(body.open())) {
            String location = null;
            long sequence = -1;
            json.nextToken();
            while ((location == null || sequence < 0) && json.nextToken() != null) {
                if (json.currentToken() == JsonToken.FIELD_NAME) {
                    String field = json.currentName();
                    json.nextToken();
                    switch (field) {
                        case "metadata" -> {}
                        case "metadata-location" -> location = json.getText();
                        case "last-sequence-number" -> sequence = json.getLongValue();
                        default -> json.skipChildren();
                    }
                }
            }
            return new TableReply(
                    body, Objects.requireNonNull(location, "The reply has no metadata-location"), sequence);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The table with its head, the snapshots from this sequence number on, and no logs.  */
    TableMetadata metadata(long since) {
        ObjectNode table = tree(since, Set.of("snapshot-log", "metadata-log"));
        if (!table.path("snapshots").isEmpty()) {
            // Iceberg insists that the log ends with the head.
            ObjectNode entry = table.putArray("snapshot-log").addObject();
            entry.set("timestamp-ms", table.get("last-updated-ms"));
            entry.set("snapshot-id", table.get("current-snapshot-id"));
        }
        return TableMetadataParser.fromJson(metadataLocation, table);
    }

    NamedFiles files() {
        JsonNode table = outline(lastSequence);
        return new NamedFiles(
                metadataLocation,
                table.path("snapshots")
                        .valueStream()
                        .filter(snapshot -> snapshot.path("snapshot-id").equals(table.path("current-snapshot-id")))
                        .map(snapshot -> snapshot.path("manifest-list").asText())
                        .findAny()
                        .orElse(null));
    }

    /** The same as JSON, and without the table's definition. */
    JsonNode outline(long since) {
        return tree(since, Set.of("snapshot-log", "metadata-log", "schemas", "partition-specs"));
    }

    private ObjectNode tree(long wanted, Set<String> skipped) {
        long since = Math.min(wanted, lastSequence);
        try (JsonParser json = open(since)) {
            json.nextToken();
            while (!"metadata".equals(Objects.requireNonNull(json.nextFieldName(), "The reply has no metadata"))) {
                json.nextToken();
                json.skipChildren();
            }
            json.nextToken();
            ObjectNode table = JsonUtil.mapper().createObjectNode();
            for (String field; (field = json.nextFieldName()) != null; ) {
                json.nextToken();
                if (skipped.contains(field)) {
                    json.skipChildren();
                } else if (field.equals("snapshots")) {
                    readSnapshots(json, since, table.path("current-snapshot-id").asLong(), table.putArray(field));
                } else {
                    table.set(field, JsonUtil.mapper().readTree(json));
                }
            }
            Placeholders.removeFrom(table);
            return table;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private JsonParser open(long since) throws IOException {
        try (InputStream whole = body.open()) {
            byte[] abridged = since > 0 ? Abridger.abridge(whole, since) : new byte[0];
            return abridged.length > 0
                    ? JsonUtil.factory().createParser(abridged)
                    : JsonUtil.factory().createParser(body.open());
        }
    }

    private void readSnapshots(JsonParser json, long since, long head, ArrayNode kept) throws IOException {
        for (int read = 1; json.nextToken() == JsonToken.START_OBJECT; read++) {
            JsonNode snapshot = readSnapshot(json, since, head);
            if (snapshot != null) {
                kept.add(snapshot);
            }
            if (read % 1000 == 0) {
                Abridger.giveWay();
            }
        }
    }

    private @Nullable JsonNode readSnapshot(JsonParser json, long since, long head) throws IOException {
        ObjectNode snapshot = JsonUtil.mapper().createObjectNode();
        long sequence = lastSequence;
        long id = head;
        for (String field; (field = json.nextFieldName()) != null; ) {
            json.nextToken();
            sequence = field.equals("sequence-number") ? json.getLongValue() : sequence;
            id = field.equals("snapshot-id") ? json.getLongValue() : id;
            if (sequence < since && id != head) {
                json.skipChildren();
            } else {
                snapshot.set(field, JsonUtil.mapper().readTree(json));
            }
        }
        if (since == 0 && id != head && snapshot.get("summary") instanceof ObjectNode summary) {
            // A whole history is wanted only for its ids and times.
            summary.retain("operation");
        }
        return sequence < since && id != head ? null : snapshot;
    }
}
