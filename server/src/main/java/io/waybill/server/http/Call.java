package io.waybill.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.vertx.core.MultiMap;
import io.waybill.catalog.Principal;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Problem;
import io.waybill.protocol.WarehouseId;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * A request that has arrived whole.
 *
 * @param variables the decoded segments that the route's template names
 * @param connection the sender's address and port
 * @param abandoned completes if that connection closes before the reply has left
 */
public record Call(
        Map<String, String> variables,
        Map<String, String> query,
        MultiMap headers,
        byte[] body,
        String connection,
        Principal principal,
        CompletableFuture<Void> abandoned) {

    /** The variable that holds a warehouse's prefix, which may follow {@code /v1/} in any path. */
    public static final String PREFIX = "prefix";

    /** The one that the path names, or else {@link Headers#PREFIX}. */
    public WarehouseId warehouse() {
        String inPath = variables.get(PREFIX);
        WarehouseId id = WarehouseId.ofPrefix(inPath != null ? inPath : header(Headers.PREFIX, ""));
        if (id == null) {
            throw new Rejection(Problem.BAD_REQUEST, Headers.PREFIX + " must be the prefix that /v1/config has given");
        }
        return id;
    }

    /** A segment of the path, or empty if the route has none of that name. */
    public String variable(String name) {
        return variables.getOrDefault(name, "");
    }

    public @Nullable String header(String name) {
        return headers.get(name);
    }

    public String header(String name, String fallback) {
        return Objects.requireNonNullElse(header(name), fallback);
    }

    /** What follows a scheme in the {@code Authorization} header, or empty. */
    public String credentials(String scheme) {
        String header = header("Authorization", "");
        return header.startsWith(" ", scheme.length()) && header.regionMatches(true, 0, scheme, 0, scheme.length())
                ? header.substring(scheme.length() + 1).strip()
                : "";
    }

    public JsonNode json() {
        try {
            return JsonUtil.mapper().readTree(body);
        } catch (IOException e) {
            throw new Rejection(Problem.BAD_REQUEST, "The body is not valid JSON");
        }
    }

    /** A string in the JSON body. */
    public String field(String name) {
        JsonNode value = json().path(name);
        if (!value.isTextual()) {
            throw new Rejection(Problem.BAD_REQUEST, "The body needs the string '%s'".formatted(name));
        }
        return value.asText();
    }

    Call with(byte[] content) {
        return new Call(variables, query, headers, content, connection, principal, abandoned);
    }

    public Call by(Principal principal) {
        return new Call(variables, query, headers, body, connection, principal, abandoned);
    }
}
