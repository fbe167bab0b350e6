package io.waybill.protocol;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * The snapshots that partial metadata lists in place of those that it leaves out, whether the catalog wrote it for a window
 * or a client for its workers. None has a manifest list that can be read, so whoever needs what is left out fails. They are
 * never stored. journal/placeholders-in-the-ancestry.md has the reason for each field.
 *
 * <pre>
 * oldest shown snapshot -> its hidden parent -> all earlier ones -> an id that nothing has        the marker
 * </pre>
 */
public final class Placeholders {
    /**
     * The id of the one that marks metadata as partial: "Waybill" in ASCII. It is nobody's ancestor, since only then does
     * Iceberg's expiry choose the clean-up that stops at an unreadable list.
     */
    public static final long MARKER = 0x57_61_79_62_69_6C_6CL;

    /** Spark saves the oldest ancestor as a stream's start before it reads it. From a real id it could later go on. */
    private static final long EARLIER = MARKER + 1;

    /** A validation passes if its walk ends at the first snapshot or at its own base, and this can be neither. */
    private static final long ABSENT = MARKER + 2;

    /** The name of their manifest list in a client's copy. Up to release 0.4.0, a copy had no other mark. */
    public static final String LIST_IN_COPY = "this-copy-lacks-history-load-the-table-from-its-catalog";

    private static final String LABEL = "waybill.history.placeholder";
    private static final String ID = "snapshot-id";
    private static final String PARENT_ID = "parent-snapshot-id";

    /**
     * A snapshot that is left out.
     *
     * @param timestampMillis no earlier than its true time, or a read from a time would start after it
     */
    public record Hidden(long id, long sequenceNumber, long timestampMillis) {}

    private Placeholders() {}

    /**
     * @param parents those of the listed snapshots
     * @param unreadable the location that each gives as its manifest list
     */
    public static List<ObjectNode> of(Collection<Hidden> parents, TableMetadata definition, String unreadable) {
        List<ObjectNode> all = new ArrayList<>();
        all.add(json(new Hidden(MARKER, 0, 0), DataOperations.REPLACE, definition, unreadable));
        // Streams and incremental scans pass over any other operation than an append, without opening its list.
        parents.stream()
                .mapToLong(Hidden::timestampMillis)
                .max()
                .ifPresent(latest ->
                        all.add(json(new Hidden(EARLIER, 0, latest), DataOperations.APPEND, definition, unreadable)
                                .put(PARENT_ID, ABSENT)));
        parents.forEach(parent -> all.add(
                json(parent, DataOperations.APPEND, definition, unreadable).put(PARENT_ID, EARLIER)));
        return all;
    }

    public static boolean isReserved(long snapshotId) {
        return snapshotId >= MARKER && snapshotId <= ABSENT;
    }

    public static boolean include(Snapshot snapshot) {
        return include(snapshot.snapshotId(), Objects.requireNonNullElse(snapshot.parentId(), 0L));
    }

    /** Any writer can set a summary's label, but no snapshot of a table has a reserved id. */
    private static boolean include(long id, long parentId) {
        return isReserved(id) || parentId == EARLIER;
    }

    /** Whether a table's metadata leaves out some of its history. */
    public static boolean areIn(JsonNode metadata) {
        return metadata.path("snapshots").valueStream().anyMatch(Placeholders::include);
    }

    private static boolean include(JsonNode snapshot) {
        return include(snapshot.path(ID).asLong(), snapshot.path(PARENT_ID).asLong())
                || snapshot.path("manifest-list").asText().endsWith("/" + LIST_IN_COPY);
    }

    /** Takes them, and the marker's tag, out of a table's metadata. */
    public static void removeFrom(JsonNode metadata) {
        for (String field : List.of("snapshots", "refs")) {
            for (Iterator<JsonNode> all = metadata.path(field).iterator(); all.hasNext(); ) {
                if (include(all.next())) {
                    all.remove();
                }
            }
        }
    }

    /** It has every field that some reader requires. */
    private static ObjectNode json(Hidden snapshot, String operation, TableMetadata definition, String unreadable) {
        ObjectNode json = JsonNodeFactory.instance.objectNode().put(ID, snapshot.id);
        if (definition.formatVersion() >= 2) {
            json.put("sequence-number", snapshot.sequenceNumber);
        }
        json.put("timestamp-ms", snapshot.timestampMillis)
                .put("schema-id", definition.currentSchemaId())
                .putObject("summary")
                .put("operation", operation)
                .put(LABEL, "Stands for history that the window hides, and cannot be read");
        return json.put("manifest-list", unreadable);
    }
}
