package io.waybill.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.Serializable;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/** One version of a table, pieced together from the catalog's changes. History stays text until someone reads it. */
final class Version {
    static final Version NONE = new Version(null, null, JsonNodeFactory.instance.objectNode(), Map.of());

    private static final String SNAPSHOTS = "snapshots";
    private static final List<String> LISTS =
            List.of(SNAPSHOTS, "snapshot-log", "metadata-log", "statistics", "partition-statistics");
    private static final List<String> CHANGING =
            List.of("refs", "current-snapshot-id", "last-sequence-number", "last-updated-ms", "next-row-id");

    /** An entry of one of the lists. Later versions share it, so a snapshot is parsed once and not at every commit. */
    private static final class Entry implements Serializable {
        final long snapshotId;
        final String json;

        /** Held softly, because a snapshot keeps its manifest list once someone has read that. */
        private transient volatile @Nullable SoftReference<Snapshot> parsed;

        Entry(JsonNode entry) {
            snapshotId = entry.path("snapshot-id").asLong();
            json = entry.toString();
        }

        Snapshot snapshot() {
            SoftReference<Snapshot> known = parsed;
            Snapshot snapshot = known == null ? null : known.get();
            if (snapshot == null) {
                snapshot = SnapshotParser.fromJson(json);
                parsed = new SoftReference<>(snapshot);
            }
            return snapshot;
        }
    }

    private final @Nullable String token;
    private final @Nullable String file;
    private final ObjectNode head;
    private final Map<String, List<Entry>> lists;
    private volatile @Nullable TableMetadata brief;
    private volatile @Nullable TableMetadata metadata;

    private Version(@Nullable String token, @Nullable String file, ObjectNode head, Map<String, List<Entry>> lists) {
        this.token = token;
        this.file = file;
        this.head = head;
        this.lists = lists;
    }

    /** A version that came by the standard protocol. It has no token, so the next load is a full one. */
    static Version of(TableMetadata metadata) {
        Version version = new Version(null, metadata.metadataFileLocation(), NONE.head, Map.of());
        version.brief = metadata;
        version.metadata = metadata;
        return version;
    }

    @Nullable
    String token() {
        return token;
    }

    @Nullable
    String uuid() {
        return token == null ? metadata().uuid() : head.path("table-uuid").textValue();
    }

    /** Whether it is likely to be the better start for a load. */
    boolean isAfter(Version other) {
        return head.path("last-updated-ms").asLong()
                > other.head.path("last-updated-ms").asLong();
    }

    boolean hasFile() {
        return file != null;
    }

    /** Applies an answer of the {@code changes} endpoint. Iceberg tells by identity that nothing changed. */
    Version with(JsonNode changes) {
        String newToken = changes.required("token").asText();
        String newFile = changes.path("metadata-location").textValue();
        if (newToken.equals(token) && (newFile == null || Objects.equals(newFile, file))) {
            return this;
        }
        boolean full = changes.path("full").asBoolean();
        ObjectNode changed = (ObjectNode) changes.required("metadata");
        Map<String, List<Entry>> newLists = new HashMap<>();
        for (String name : LISTS) {
            List<Entry> entries = new ArrayList<>(full ? List.of() : list(name));
            changed.path(name).forEach(entry -> entries.add(new Entry(entry)));
            int surplus = entries.size() - changes.path("sizes").path(name).asInt(entries.size());
            entries.subList(0, surplus).clear();
            newLists.put(name, entries);
        }
        ObjectNode newHead = head.objectNode();
        if (!changed.has("format-version")) {
            newHead.<ObjectNode>setAll(head).remove(CHANGING);
        }
        return new Version(
                newToken, newFile, newHead.<ObjectNode>setAll(changed).remove(LISTS), newLists);
    }

    /** Without history: the definition, the refs and the snapshots that they name. */
    TableMetadata brief() {
        TableMetadata known = brief;
        if (known == null) {
            known = parse(List.of());
            brief = known;
        }
        return known;
    }

    /** The rest of the snapshots are parsed on demand, as Iceberg does it for {@code snapshots=refs}. */
    TableMetadata metadata() {
        TableMetadata known = metadata;
        if (known == null) {
            List<Entry> snapshots = list(SNAPSHOTS);
            known = TableMetadata.buildFrom(parse(LISTS.subList(1, LISTS.size())))
                    .withMetadataLocation(file)
                    .setSnapshotsSupplier(
                            () -> snapshots.stream().map(Entry::snapshot).toList())
                    .build();
            metadata = known;
        }
        return known;
    }

    /** A rough size on the heap, parsed form included. */
    int bytes() {
        long columns =
                head.path("last-column-id").asLong() * head.path("schemas").size();
        return (int) Math.min(8_000 + 1_000 * columns + 2_000L * list(SNAPSHOTS).size(), Integer.MAX_VALUE);
    }

    private TableMetadata parse(List<String> wholeLists) {
        ObjectNode json = head.objectNode().setAll(head);
        for (String name : wholeLists) {
            ArrayNode array = json.putArray(name);
            list(name).forEach(entry -> array.addRawValue(new RawValue(entry.json)));
        }
        Set<Long> wanted = new HashSet<>();
        head.path("refs").forEach(ref -> wanted.add(ref.path("snapshot-id").asLong()));
        ArrayNode named = json.putArray(SNAPSHOTS);
        List<Entry> snapshots = list(SNAPSHOTS);
        for (int i = snapshots.size() - 1; i >= 0 && !wanted.isEmpty(); i--) {
            if (wanted.remove(snapshots.get(i).snapshotId)) {
                named.addRawValue(new RawValue(snapshots.get(i).json));
            }
        }
        return TableMetadataParser.fromJson(json.toString());
    }

    private List<Entry> list(String name) {
        return lists.getOrDefault(name, List.of());
    }
}
