package io.waybill.tables.state;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import io.waybill.tables.Refusal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.SnapshotRef;

/**
 * The snapshot that stands for all that a {@link Window} hides, in standard replies and metadata files. It is never stored.
 *
 * <p>A clean-up learns which files to keep by reading every snapshot's manifest list, and some do so whatever
 * {@code gc.enabled} says. This one's list cannot be read, so they fail before they delete anything. As its list it names the
 * version's metadata file, since a load must not name a file that is missing.
 */
public final class PlaceholderSnapshot {
    /** "Waybill" in ASCII. */
    public static final long ID = 0x57_61_79_62_69_6C_6CL;

    private static final String TAG = "waybill-hidden-history";

    /** It keeps an expiry from removing the snapshot. Also, Iceberg before 1.10 skips unreadable lists if there is one ref. */
    private static final SnapshotRef REF =
            SnapshotRef.tagBuilder(ID).maxRefAgeMs(Long.MAX_VALUE).build();

    private PlaceholderSnapshot() {}

    /** Takes it and its tag out of a table's metadata. */
    public static void removeFrom(JsonNode metadata) {
        for (String field : List.of("snapshots", "refs")) {
            Iterables.removeIf(
                    metadata.path(field), it -> it.path("snapshot-id").asLong() == ID);
        }
    }

    static void requireOtherId(long snapshotId) {
        if (snapshotId == ID) {
            throw Refusal.badRequest("The snapshot id " + ID + " is reserved");
        }
    }

    static boolean isShownIn(TableState table) {
        return table.shown().apply(ListKind.SNAPSHOTS).size()
                < table.list(ListKind.SNAPSHOTS).size();
    }

    /** A user's ref keeps the tag's name. */
    static Map<String, SnapshotRef> withTag(Map<String, SnapshotRef> refs) {
        Map<String, SnapshotRef> shown = new LinkedHashMap<>(refs);
        shown.putIfAbsent(TAG, REF);
        return shown;
    }

    /** It has every field that some reader requires, and is older than any snapshot by each measure. */
    static String json(TableState table) {
        return "{\"snapshot-id\":" + ID + (table.definition().formatVersion() >= 2 ? ",\"sequence-number\":0" : "")
                + ",\"timestamp-ms\":0,\"schema-id\":"
                + table.definition().metadata().currentSchemaId()
                + ",\"summary\":{\"operation\":\"replace\",\"waybill.history.placeholder\":"
                + "\"Stands for the snapshots that the window hides, and cannot be read\"},\"manifest-list\":"
                + MetadataJson.quote(Objects.requireNonNull(table.head().file())) + "}";
    }
}
