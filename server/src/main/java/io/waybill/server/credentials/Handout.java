package io.waybill.server.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.Reply;
import io.waybill.tables.gzip.Segment;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * What a client is told in order to reach a table's files. It may hold secrets, which its text form does not show.
 *
 * @param fields the JSON fields {@code config}, {@code storage-credentials} and perhaps {@code remote-signing-config}, and a closing brace
 * @param freshUntil until when it may be given out, or confirmed by a 304
 */
record Handout(Segment fields, Instant freshUntil) implements Slot.Perishable {
    /**
     * @param toEcho what a signer must repeat in each request, or nothing if the client has none
     * @param prefix what the locations begin with that the keys in {@code config} open, or null if it has none
     */
    static Handout of(
            Map<String, String> settings,
            Map<String, String> toEcho,
            @Nullable String kmsKey,
            @Nullable String prefix,
            Instant freshUntil) {
        Map<String, String> config = new TreeMap<>(settings);
        if (kmsKey != null) {
            config.putAll(Map.of("s3.sse.type", "kms", "s3.sse.key", kmsKey));
        }
        // PyIceberg 0.11 reads only the first field. Java and Trino refresh from the second, which must have one entry.
        ObjectNode json = JsonUtil.mapper().createObjectNode().putPOJO("config", config);
        ArrayNode credentials = json.putArray("storage-credentials");
        if (prefix != null) {
            credentials.addObject().put("prefix", prefix).putPOJO("config", config);
        }
        if (!toEcho.isEmpty()) {
            json.putObject("remote-signing-config").putPOJO("properties", toEcho);
        }
        return new Handout(Segment.compressed(json.toString().substring(1).getBytes(UTF_8)), freshUntil);
    }

    Reply alone() {
        return new Reply(
                200, Map.of("Cache-Control", "no-store"), Segment.join(List.of(Segment.plain("{"), fields)), false);
    }
}
