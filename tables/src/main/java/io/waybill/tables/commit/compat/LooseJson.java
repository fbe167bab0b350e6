package io.waybill.tables.commit.compat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** Rewrites, in place, what the protocol allows in a request and Iceberg's Java parsers refuse. */
public final class LooseJson {
    /** Stands for a partition field's id that the catalog is to assign. */
    public static final int NO_ID = -1;

    private LooseJson() {}

    /** A commit to one table or view. */
    public static JsonNode commit(JsonNode request) {
        for (JsonNode update : request.path("updates")) {
            if (update.has("schema")) {
                schema(update.get("schema"));
            }
            spec(update.path("spec"));
            order(update.path("sort-order"));
        }
        return request;
    }

    /** A default of a floating-point column may be written as a whole number. */
    public static JsonNode schema(JsonNode type) {
        for (JsonNode field : type.path("fields")) {
            if (field instanceof ObjectNode column
                    && column.path("type").asText().matches("float|double")) {
                List.of("initial-default", "write-default").stream()
                        .filter(name -> column.path(name).isIntegralNumber())
                        .forEach(name -> column.put(name, column.get(name).asDouble()));
            }
            schema(field.path("type"));
        }
        List.of("element", "key", "value").stream().filter(type::has).forEach(part -> schema(type.get(part)));
        return type;
    }

    /** A new table's spec, whose ids are all assigned afresh. */
    public static JsonNode firstSpec(JsonNode spec) {
        spec(spec).path("fields").forEach(field -> ((ObjectNode) field).remove("field-id"));
        return spec;
    }

    /** The catalog assigns a spec's id, and may assign those of its fields. */
    private static JsonNode spec(JsonNode spec) {
        if (spec instanceof ObjectNode object && !object.hasNonNull("spec-id")) {
            object.put("spec-id", 0);
        }
        for (JsonNode field : spec.path("fields")) {
            if (field instanceof ObjectNode object && !object.hasNonNull("field-id")) {
                object.put("field-id", NO_ID);
            }
        }
        return spec;
    }

    /** The catalog assigns an order's id too, but the parser insists that it is 0 exactly if nothing is sorted. */
    public static JsonNode order(JsonNode order) {
        if (order instanceof ObjectNode object) {
            object.put(
                    "order-id",
                    order.path("fields").isEmpty()
                            ? 0
                            : Math.max(1, order.path("order-id").asInt()));
        }
        return order;
    }
}
