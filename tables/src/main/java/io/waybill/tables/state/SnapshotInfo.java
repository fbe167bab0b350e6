package io.waybill.tables.state;

import static io.waybill.tables.state.MetadataJson.quote;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot's entry in table metadata. Iceberg's own class cannot be built from outside its package.
 *
 * @param summary with the operation in it
 */
public record SnapshotInfo(
        long id,
        @Nullable Long parentId,
        long sequenceNumber,
        long timestampMillis,
        Map<String, String> summary,
        String manifestList,
        @Nullable Integer schemaId,
        @Nullable Long firstRowId,
        @Nullable Long addedRows,
        @Nullable String keyId) {

    public static final String OPERATION = "operation";

    private static final int BYTES_WITHOUT_SUMMARY = 600;
    private static final int BYTES_PER_KEY = 120;

    /** What a summary says of its snapshot's files. */
    private static final List<String> COUNTS = List.of(
            SnapshotSummary.ADDED_FILES_PROP,
            SnapshotSummary.ADDED_DELETE_FILES_PROP,
            SnapshotSummary.DELETED_FILES_PROP,
            SnapshotSummary.REMOVED_DELETE_FILES_PROP,
            SnapshotSummary.TOTAL_DATA_FILES_PROP,
            SnapshotSummary.TOTAL_DELETE_FILES_PROP);

    public static SnapshotInfo of(Snapshot snapshot) {
        if (snapshot.manifestListLocation() == null || snapshot.snapshotId() == Receipt.NO_SNAPSHOT) {
            throw Refusal.badRequest(
                    "Snapshot " + snapshot.snapshotId() + " needs a manifest-list and an id other than -1");
        }
        Map<String, String> summary = new LinkedHashMap<>();
        if (snapshot.operation() != null) {
            summary.put(OPERATION, snapshot.operation());
            summary.putAll(snapshot.summary());
        }
        return new SnapshotInfo(
                snapshot.snapshotId(),
                idOrNull(snapshot.parentId()),
                snapshot.sequenceNumber(),
                snapshot.timestampMillis(),
                summary,
                snapshot.manifestListLocation(),
                snapshot.schemaId(),
                snapshot.firstRowId(),
                snapshot.addedRows(),
                snapshot.keyId());
    }

    public static SnapshotInfo of(Entry entry) {
        return of(SnapshotParser.fromJson(new String(entry.json(), UTF_8)));
    }

    /** See {@link #brief()}. */
    public static SnapshotInfo briefOf(Entry entry) {
        return (entry.isShort() ? of(entry) : of(SnapshotParser.fromJson(briefJson(entry)))).brief();
    }

    /** It passes over the rest of the summary without decoding it. */
    private static String briefJson(Entry entry) {
        ObjectNode snapshot = JsonUtil.mapper().createObjectNode();
        try (JsonParser in = JsonUtil.mapper().createParser(entry.json())) {
            in.nextToken();
            for (String field; (field = in.nextFieldName()) != null; ) {
                in.nextToken();
                if (!field.equals("summary")) {
                    snapshot.set(field, in.readValueAsTree());
                    continue;
                }
                ObjectNode summary = snapshot.putObject(field);
                for (String key; (key = in.nextFieldName()) != null; ) {
                    in.nextToken();
                    if (key.equals(OPERATION) || COUNTS.contains(key)) {
                        summary.put(key, in.getText());
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return snapshot.toString();
    }

    /** Some clients write -1 for "no snapshot". */
    public static @Nullable Long idOrNull(@Nullable Long id) {
        return id == null || id == Receipt.NO_SNAPSHOT ? null : id;
    }

    public SnapshotInfo datedAt(long millis) {
        return new SnapshotInfo(
                id, parentId, sequenceNumber, millis, summary, manifestList, schemaId, firstRowId, addedRows, keyId);
    }

    public SnapshotInfo withSchema(int other) {
        return new SnapshotInfo(
                id,
                parentId,
                sequenceNumber,
                timestampMillis,
                summary,
                manifestList,
                other,
                firstRowId,
                addedRows,
                keyId);
    }

    public SnapshotInfo withSummary(Map<String, String> other) {
        return new SnapshotInfo(
                id,
                parentId,
                sequenceNumber,
                timestampMillis,
                other,
                manifestList,
                schemaId,
                firstRowId,
                addedRows,
                keyId);
    }

    /**
     * With only the operation and the counts of files in its summary. A summary may have megabytes, so whatever holds many snapshots
     * for the sake of their files holds these.
     */
    public SnapshotInfo brief() {
        Map<String, String> kept = new LinkedHashMap<>();
        if (summary.containsKey(OPERATION)) {
            kept.put(OPERATION, summary.get(OPERATION));
        }
        for (String name : COUNTS) {
            Long count = count(name);
            if (count != null) {
                kept.put(name, count.toString());
            }
        }
        return withSummary(kept);
    }

    /** Of its summary's keys and values together. */
    public long summaryLength() {
        long length = 0;
        for (Map.Entry<String, String> field : summary.entrySet()) {
            length += field.getKey().length() + field.getValue().length();
        }
        return length;
    }

    public long heapBytes() {
        return BYTES_WITHOUT_SUMMARY + (long) BYTES_PER_KEY * summary.size() + Character.BYTES * summaryLength();
    }

    public boolean is(String operation) {
        return operation.equals(summary.get(OPERATION));
    }

    /** A number in the summary, or null. */
    public @Nullable Long count(String name) {
        String value = summary.get(name);
        return value == null ? null : Longs.tryParse(value);
    }

    /** The bytes that Iceberg's generator would write, without the buffers that it makes anew on each request's thread. */
    byte[] json() {
        StringBuilder out = new StringBuilder(1024).append('{');
        if (sequenceNumber > 0) {
            out.append("\"sequence-number\":").append(sequenceNumber).append(',');
        }
        out.append("\"snapshot-id\":").append(id);
        appendIfPresent("parent-snapshot-id", parentId, out);
        out.append(",\"timestamp-ms\":").append(timestampMillis);
        if (!summary.isEmpty()) {
            out.append(",\"summary\":{");
            summary.forEach((name, value) ->
                    out.append(quote(name)).append(':').append(quote(value)).append(','));
            out.setCharAt(out.length() - 1, '}');
        }
        out.append(",\"manifest-list\":").append(quote(manifestList));
        appendIfPresent("schema-id", schemaId, out);
        appendIfPresent("first-row-id", firstRowId, out);
        appendIfPresent("added-rows", addedRows, out);
        appendIfPresent("key-id", keyId == null ? null : quote(keyId), out);
        return out.append('}').toString().getBytes(UTF_8);
    }

    private static void appendIfPresent(String name, @Nullable Object json, StringBuilder out) {
        if (json != null) {
            out.append(",\"").append(name).append("\":").append(json);
        }
    }
}
