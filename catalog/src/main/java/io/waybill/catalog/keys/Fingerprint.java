package io.waybill.catalog.keys;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import io.waybill.catalog.Request;
import io.waybill.ledger.Packer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A hash of what a request asks. It ignores white space and the order of JSON fields, which a resend may change. */
public record Fingerprint(long high, long low) {
    /** @param body null if it is not JSON */
    public static Fingerprint of(Request request, @Nullable JsonNode body) {
        // Hashed in one piece, since a hasher is slow to take many small ones.
        Packer out =
                new Packer(request.body().length + 64).text(request.operation().name());
        Stream.of(request.namespace().levels()).forEach(out::text);
        out.text(request.name()).flag(request.flag("purgeRequested"));
        if (body == null) {
            out.raw(request.body());
        } else {
            pack(body, out);
        }
        ByteBuffer hash =
                ByteBuffer.wrap(Hashing.murmur3_128().hashBytes(out.pack()).asBytes());
        return new Fingerprint(hash.getLong(), hash.getLong());
    }

    private static void pack(JsonNode node, Packer out) {
        if (node.isInt() || node.isLong()) {
            out.tag('#').number(node.longValue());
        } else if (node.isObject()) {
            out.tag('{').number(node.size());
            List<Map.Entry<String, JsonNode>> fields = new ArrayList<>(node.properties());
            fields.sort(Map.Entry.comparingByKey());
            for (Map.Entry<String, JsonNode> field : fields) {
                pack(field.getValue(), out.text(field.getKey()));
            }
        } else if (node.isArray()) {
            out.tag('[').number(node.size());
            for (int i = 0; i < node.size(); i++) {
                pack(node.get(i), out);
            }
        } else {
            out.flag(node.isTextual()).text(node.asText());
        }
    }
}
