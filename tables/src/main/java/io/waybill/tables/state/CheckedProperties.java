package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Bytes;
import io.waybill.ledger.KeyTag;
import io.waybill.protocol.ClientSettings;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link ClientSettings} from readers unless an admin of the catalog set them. Earlier releases let any writer
 * store one, and any writer may have written a file that is registered. So the JSON of a table, view or namespace has a
 * mark if its properties were checked, and without the mark its settings are shown under another name.
 *
 * <p>The mark is a space after the opening brace. Earlier releases read past it, and drop it with any change that they
 * make. A property would not do, since their writers can set any.
 */
public final class CheckedProperties {
    private static final byte[] MARKED = {'{', ' '};

    private CheckedProperties() {}

    /** The row which says that the cluster has authentication. Without it, everyone is an admin. */
    public static byte[] securedKey() {
        return KeyTag.ACCESS.key().tag('s').pack();
    }

    /** For a caller that is no admin of the catalog. It may remove one, which leaves each client to its own. */
    public static void requireNoNewSetting(Map<String, String> before, Map<String, String> after) {
        after.forEach((name, value) -> {
            if (!value.equals(before.get(name)) && ClientSettings.include(name)) {
                throw new Refusal(
                        Problem.FORBIDDEN,
                        "Only an admin of the whole catalog may set the property " + name
                                + ", since it configures the clients of others. Set it in your own client instead."
                                + " A warehouse's own admin may not set it either");
            }
        });
    }

    /** A JSON object to store, of which each client setting is an admin's. */
    public static byte[] marked(byte[] json) {
        return Bytes.concat(MARKED, Arrays.copyOfRange(json, 1, json.length));
    }

    static boolean isMarked(byte[] stored) {
        return stored[1] == MARKED[1];
    }

    /** Whether these properties would be shown otherwise, if they were stored without the mark. */
    public static boolean withholdsAnyOf(Map<String, String> properties, Function<byte[], byte @Nullable []> rows) {
        return properties.keySet().stream().anyMatch(ClientSettings::include) && rows.apply(securedKey()) != null;
    }

    /**
     * A stored JSON object as clients may see it.
     *
     * @param pointer where its properties are
     */
    public static byte[] shown(byte[] stored, String pointer, Function<byte[], byte @Nullable []> rows) {
        if (isMarked(stored)) {
            byte[] json = Arrays.copyOfRange(stored, 1, stored.length);
            json[0] = MARKED[0];
            return json;
        }
        if (rows.apply(securedKey()) == null) {
            return stored;
        }
        JsonNode json = JsonUtil.parse(new String(stored, UTF_8), node -> node);
        List<String> unchecked = json.at(pointer)
                .propertyStream()
                .map(Map.Entry::getKey)
                .filter(ClientSettings::include)
                .toList();
        if (unchecked.isEmpty()) {
            return stored;
        }
        ObjectNode properties = (ObjectNode) json.at(pointer);
        unchecked.forEach(name -> properties.set(ClientSettings.UNCHECKED + name, properties.remove(name)));
        return json.toString().getBytes(UTF_8);
    }
}
