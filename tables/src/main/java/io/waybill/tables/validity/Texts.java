package io.waybill.tables.validity;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Ascii;
import io.waybill.tables.Refusal;
import java.util.Map;

/** Limits on the texts that become keys in a table's JSON, where Java's parser refuses long ones. */
public final class Texts {
    private static final int MAX_NAME_BYTES = 1024;
    private static final int MAX_KEY_CHARS = 16_384;

    private Texts() {}

    /** The name of a namespace, table, view, ref or column. */
    public static void requireName(String name) {
        if (name.isEmpty() || !isUnicode(name) || name.getBytes(UTF_8).length > MAX_NAME_BYTES) {
            throw Refusal.badRequest("A name must be 1 to " + MAX_NAME_BYTES + " bytes of Unicode text");
        }
    }

    /** Whether every text in it can be stored as it is, which half of a surrogate pair cannot. */
    public static boolean areUnicode(JsonNode json) {
        if (json instanceof ArrayNode array) {
            for (int i = 0; i < array.size(); i++) {
                if (!areUnicode(array.get(i))) {
                    return false;
                }
            }
        } else if (json instanceof ObjectNode object) {
            for (Map.Entry<String, JsonNode> field : object.properties()) {
                if (!isUnicode(field.getKey()) || !areUnicode(field.getValue())) {
                    return false;
                }
            }
        }
        return !(json instanceof TextNode text) || isUnicode(text.textValue());
    }

    private static boolean isUnicode(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i))) {
                return UTF_8.newEncoder().canEncode(text);
            }
        }
        return true;
    }

    /** A key among properties or in a summary, which may spell out a partition. */
    static void requireKey(String key) {
        if (key.length() > MAX_KEY_CHARS) {
            throw Refusal.badRequest(
                    "The key %s is over %d characters long".formatted(Ascii.truncate(key, 50, "..."), MAX_KEY_CHARS));
        }
    }
}
