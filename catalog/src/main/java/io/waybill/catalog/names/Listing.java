package io.waybill.catalog.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.primitives.Ints;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.tables.Refusal;
import io.waybill.tables.memory.Effort;
import io.waybill.tables.memory.Reservation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.util.JsonUtil;

/** One page of the names under a prefix. Without a {@code pageToken} the page is the whole list, as the protocol asks. */
public final class Listing {
    private static final int DEFAULT_PAGE_SIZE = 10_000;
    // A name is held as a string, and then with its namespace in the page, first as text and then as bytes.
    private static final long BYTES_PER_NAME = 150;
    private static final long BYTES_PER_LETTER = 4;
    private static final long NANOS_PER_ROW = 700;

    /** Writes a name straight into the reply, since a tree of 300,000 would hold up the node's collector. */
    interface Item {
        void write(String name, JsonGenerator out) throws IOException;
    }

    private Listing() {}

    /** The tables or the views in the request's namespace. */
    public static Reply of(Rows rows, Request request, Names.Kind kind) {
        Namespace namespace = request.namespace();
        if (rows.get(Names.key(namespace)) == null) {
            throw Names.noSuchNamespace(namespace);
        }
        return page(
                rows,
                request,
                Names.namesIn(namespace),
                "identifiers",
                row -> Names.kindOf(row).toClients() == kind,
                (name, out) -> {
                    out.writeStartObject();
                    out.writeStringField("name", name);
                    out.writeFieldName("namespace");
                    out.writeArray(namespace.levels(), 0, namespace.length());
                    out.writeEndObject();
                });
    }

    static Reply page(Rows rows, Request request, Packer prefix, String field, Predicate<byte[]> wanted, Item item) {
        String token = request.parameters().get("pageToken");
        int size = token == null ? Integer.MAX_VALUE : pageSize(request);
        byte[] start = prefix.pack();
        byte[] from = token == null
                ? new byte[0]
                : Refusal.ifInvalid(() -> Base64.getUrlDecoder().decode(token));
        // One more than the page holds, to start the next. So a token too spells only a name that the caller may see.
        List<String> names = new ArrayList<>();
        rows.scan(new Packer().raw(start).raw(from).pack(), prefix.packEnd(), (key, row) -> {
            String name = new String(key, start.length, key.length - start.length, UTF_8);
            if (wanted.test(row) && request.caller().clearance().shows(name)) {
                names.add(name);
                Reservation.take(BYTES_PER_NAME + BYTES_PER_LETTER * (start.length + name.length()));
            } else {
                Effort.spend(NANOS_PER_ROW);
            }
            return names.size() <= size;
        });
        String next = names.size() > size
                ? Base64.getUrlEncoder()
                        .withoutPadding()
                        .encodeToString(names.removeLast().getBytes(UTF_8))
                : null;
        String page = JsonUtil.generate(
                out -> {
                    out.writeStartObject();
                    out.writeStringField("next-page-token", next);
                    out.writeArrayFieldStart(field);
                    for (String name : names) {
                        item.write(name, out);
                        Effort.spend(NANOS_PER_ROW);
                    }
                    out.writeEndArray();
                    out.writeEndObject();
                },
                false);
        return new Reply(200, Map.of(), page.getBytes(UTF_8), false);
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
