package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.protocol.Problem;
import io.waybill.tables.memory.Content;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.iceberg.util.JsonUtil;

/**
 * The catalog's answer.
 *
 * @param content JSON, or empty
 * @param gzipped whether the content is gzip-compressed, as table metadata is
 */
public record Reply(int status, Map<String, String> headers, Content content, boolean gzipped) {
    public Reply(int status, Map<String, String> headers, byte[] body, boolean gzipped) {
        this(status, headers, Content.of(body), gzipped);
    }

    /** The content in one array. A table's may be too large for that. */
    public byte[] body() {
        return content.bytes();
    }

    public static Reply json(JsonNode body) {
        return json(200, body);
    }

    static Reply json(int status, JsonNode body) {
        try {
            // A node's toString would make new buffers for each thread, and each request has its own.
            return new Reply(
                    status, Map.of(), JsonUtil.mapper().writeValueAsString(body).getBytes(UTF_8), false);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static Reply noContent() {
        return new Reply(204, Map.of(), new byte[0], false);
    }

    /** A failure in Iceberg's error format. */
    public static Reply error(Problem problem, String message) {
        return json(problem.status(), errorBody(problem, message));
    }

    static ObjectNode errorBody(Problem problem, String message) {
        ObjectNode body = JsonUtil.mapper().createObjectNode();
        body.putObject("error")
                .put("message", message)
                .put("type", problem.type())
                .put("code", problem.status());
        return body;
    }

    public Reply with(String header, Object value) {
        Map<String, String> more = new LinkedHashMap<>(headers);
        more.put(header, value.toString());
        return new Reply(status, more, content, gzipped);
    }
}
