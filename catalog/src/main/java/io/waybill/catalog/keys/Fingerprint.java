package io.waybill.catalog.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.waybill.catalog.Request;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A hash of what a request asks. It ignores white space and the order of JSON fields, which a resend may change. */
public record Fingerprint(long high, long low) {
    /** @param body null if it is not JSON */
    public static Fingerprint of(Request request, @Nullable JsonNode body) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        put(hasher, request.operation().name());
        Stream.of(request.namespace().levels()).forEach(level -> put(hasher, level));
        put(hasher, request.name());
        hasher.putBoolean(request.flag("purgeRequested"));
        if (body == null) {
            hasher.putBytes(request.body());
        } else {
            put(hasher, body);
        }
        ByteBuffer hash = ByteBuffer.wrap(hasher.hash().asBytes());
        return new Fingerprint(hash.getLong(), hash.getLong());
    }

    private static void put(Hasher hasher, JsonNode node) {
        hasher.putInt(node.size()).putByte((byte) node.getNodeType().name().charAt(0));
        if (node.isObject()) {
            node.properties().stream().sorted(Map.Entry.comparingByKey()).forEach(field -> {
                put(hasher, field.getKey());
                put(hasher, field.getValue());
            });
        } else if (node.isArray()) {
            node.forEach(element -> put(hasher, element));
        } else {
            put(hasher, node.asText());
        }
    }

    private static void put(Hasher hasher, String text) {
        hasher.putInt(text.length()).putBytes(text.getBytes(UTF_8));
    }
}
