package io.waybill.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.waybill.catalog.events.Event.Name;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The table that a change is about, as its sender named it. The table need not exist, nor the request be valid. */
final class Subject {
    /** A key's record stays for a day, so a request must not be able to make it large. */
    private static final int MAX_CHARS = 512;

    private Subject() {}

    /** The first, for a transaction. Null if the request names none that is fit to record. */
    static @Nullable Name of(Request request, @Nullable JsonNode json) {
        JsonNode body = Objects.requireNonNullElse(json, MissingNode.getInstance());
        List<String> namespace = List.of(request.namespace().levels());
        Name name = switch (request.operation()) {
            case COMMIT_TABLE, APPEND, DROP_TABLE, UNDROP_TABLE, UNREGISTER_TABLE, ACCEPT_TABLE ->
                new Name(namespace, request.name());
            case CREATE_TABLE, REGISTER_TABLE ->
                new Name(namespace, body.path("name").asText());
            case COMMIT_TRANSACTION, APPEND_TRANSACTION, PUBLISH -> read(body.at("/table-changes/0/identifier"));
            case RENAME_TABLE -> read(body.path("source"));
            default -> null;
        };
        return name == null || name.name().isEmpty() || name.toString().length() > MAX_CHARS ? null : name;
    }

    private static Name read(JsonNode identifier) {
        return new Name(
                identifier.path("namespace").valueStream().map(JsonNode::asText).toList(),
                identifier.path("name").asText());
    }
}
