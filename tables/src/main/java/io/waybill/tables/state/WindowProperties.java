package io.waybill.tables.state;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/**
 * The properties by which a {@link Window} keeps engines from cleaning up after snapshots that they cannot see. They are
 * shown and never stored, also if a client sends them back or registers a file that has them.
 */
public final class WindowProperties {
    /** Tells a window's {@code gc.enabled=false} from an owner's. */
    private static final String PARTIAL = "waybill.history.partial";

    private static final String OWN_GC = "waybill.history.own-gc";

    private WindowProperties() {}

    public static boolean areIn(JsonNode metadata) {
        return metadata.path("properties").has(PARTIAL);
    }

    public static boolean areIn(TableMetadata metadata) {
        return metadata.properties().containsKey(PARTIAL);
    }

    /** Whether the table itself has a property, and not only its window. */
    public static boolean isOwn(TableMetadata metadata, String property) {
        boolean isCovered = areIn(metadata) && property.equals(TableProperties.GC_ENABLED);
        return metadata.properties().containsKey(isCovered ? OWN_GC : property);
    }

    static ObjectNode addTo(ObjectNode metadata) {
        ObjectNode properties = metadata.withObjectProperty("properties");
        if (properties.has(TableProperties.GC_ENABLED)) {
            properties.set(OWN_GC, properties.get(TableProperties.GC_ENABLED));
        }
        properties.put(TableProperties.GC_ENABLED, "false").put(PARTIAL, "true");
        return metadata;
    }

    /** @param storedGc the table's {@code gc.enabled} so far */
    static void removeFrom(ObjectNode metadata, @Nullable String storedGc) {
        if (!areIn(metadata)) {
            return;
        }
        ObjectNode properties = metadata.withObjectProperty("properties");
        String own = storedGc != null ? storedGc : properties.path(OWN_GC).textValue();
        properties.remove(List.of(PARTIAL, OWN_GC));
        if (properties.path(TableProperties.GC_ENABLED).asText().equals("false")) {
            properties.remove(TableProperties.GC_ENABLED);
            if (own != null) {
                properties.put(TableProperties.GC_ENABLED, own);
            }
        }
    }
}
