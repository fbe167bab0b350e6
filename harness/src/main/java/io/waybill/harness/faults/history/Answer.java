package io.waybill.harness.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.util.JsonUtil;

/** An HTTP reply, uncompressed, with header names in lower case. */
public record Answer(int status, Map<String, String> headers, byte[] body) {
    /** A timeout or a broken connection. */
    public static final Answer NONE = new Answer(0, Map.of(), new byte[0]);

    private static final Set<Integer> REFUSALS = Set.of(400, 401, 403, 404, 409);

    static boolean settles(int status) {
        return status >= 200 && status < 429;
    }

    static boolean refuses(int status) {
        return REFUSALS.contains(status);
    }

    public boolean settled() {
        return settles(status);
    }

    public boolean refused() {
        return refuses(status);
    }

    public boolean succeeded() {
        return status / 100 == 2;
    }

    public String text() {
        return new String(body, UTF_8);
    }

    public JsonNode json() {
        return parse(body);
    }

    static JsonNode parse(byte[] body) {
        try {
            return JsonUtil.mapper().readTree(body);
        } catch (IOException notJson) {
            return MissingNode.getInstance();
        }
    }
}
