package io.waybill.catalog.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.tables.Refusal;
import java.util.Arrays;
import java.util.Base64;
import java.util.function.BiFunction;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** One page of the names under a prefix. Without a {@code pageToken} the page is the whole list, as the protocol asks. */
public final class Listing {
    private static final int DEFAULT_PAGE_SIZE = 10_000;

    private Listing() {}

    /** The tables or the views in the request's namespace. */
    public static Reply of(Rows rows, Request request, Names.Kind kind) {
        Namespace namespace = request.namespace();
        if (rows.get(Names.key(namespace)) == null) {
            throw Names.noSuchNamespace(namespace);
        }
        JsonNode levels = JsonUtil.mapper().valueToTree(namespace.levels());
        return page(
                rows,
                request,
                Names.namesIn(namespace),
                "identifiers",
                (name, row) -> Names.kindOf(row) == kind
                        ? JsonUtil.mapper().createObjectNode().put("name", name).set("namespace", levels)
                        : null);
    }

    /** @param item a name and its row as JSON, or null to leave it out */
    static Reply page(
            Rows rows,
            Request request,
            Packer prefix,
            String field,
            BiFunction<String, byte[], @Nullable JsonNode> item) {
        String token = request.parameters().get("pageToken");
        int size = token == null ? Integer.MAX_VALUE : pageSize(request);
        byte[] start = prefix.pack();
        byte[] from = token == null
                ? new byte[0]
                : Refusal.ifInvalid(() -> Base64.getUrlDecoder().decode(token));

        ObjectNode page = JsonUtil.mapper().createObjectNode().putNull("next-page-token");
        ArrayNode items = page.putArray(field);
        rows.scan(new Packer().raw(start).raw(from).pack(), prefix.packEnd(), (key, row) -> {
            byte[] name = Arrays.copyOfRange(key, start.length, key.length);
            JsonNode json = item.apply(new String(name, UTF_8), row);
            if (json != null && items.size() == size) {
                page.put(
                        "next-page-token",
                        Base64.getUrlEncoder().withoutPadding().encodeToString(name));
                return false;
            }
            if (json != null) {
                items.add(json);
            }
            return true;
        });
        return Reply.json(page);
    }

    private static int pageSize(Request request) {
        String text = request.parameters().get("pageSize");
        Integer size = text == null ? Integer.valueOf(DEFAULT_PAGE_SIZE) : Ints.tryParse(text);
        if (size == null || size < 1) {
            throw Refusal.badRequest("pageSize must be a whole number, 1 or more");
        }
        return size;
    }
}
