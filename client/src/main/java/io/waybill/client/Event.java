package io.waybill.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.stream.StreamSupport;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * One change to a table, a view or a namespace.
 *
 * @param cursor the place just after it, from which a follower can go on
 * @param operation a snapshot's, such as {@code append}, or one like {@code update-table} or {@code drop-view}
 * @param name null for a namespace's event
 * @param principal null for the catalog's own changes, and on a cluster without authentication
 * @param branch the one that took the snapshot, or null if none did
 * @param transaction the same for the events of one atomic change, and null for an event that stands alone
 */
public record Event(
        String cursor,
        Instant time,
        String operation,
        Namespace namespace,
        @Nullable String name,
        @Nullable String tableUuid,
        @Nullable Long snapshotId,
        @Nullable String principal,
        @Nullable String branch,
        @Nullable TableIdentifier renamedFrom,
        @Nullable String transaction,
        List<Change> changes) {

    /** Something that was done besides adding snapshots, such as {@code drop-column} with the column as its subject. */
    public record Change(
            String action,
            @Nullable String subject,
            @Nullable String value) {}

    static Event of(JsonNode json) {
        JsonNode former = json.path("renamed-from");
        return new Event(
                json.required("cursor").asText(),
                Instant.ofEpochMilli(json.required("time-ms").asLong()),
                json.required("operation").asText(),
                namespaceIn(json),
                json.path("name").textValue(),
                json.path("table-uuid").textValue(),
                json.hasNonNull("snapshot-id")
                        ? Long.valueOf(json.get("snapshot-id").asLong())
                        : null,
                json.path("principal").textValue(),
                json.path("branch").textValue(),
                former.isObject()
                        ? TableIdentifier.of(
                                namespaceIn(former), former.required("name").asText())
                        : null,
                json.path("transaction").textValue(),
                each(
                        json.path("changes"),
                        it -> new Change(
                                it.required("action").asText(),
                                it.path("subject").textValue(),
                                it.path("value").textValue())));
    }

    static <T> List<T> each(JsonNode array, Function<JsonNode, T> reader) {
        return StreamSupport.stream(array.spliterator(), false).map(reader).toList();
    }

    private static Namespace namespaceIn(JsonNode json) {
        return Namespace.of(each(json.required("namespace"), JsonNode::asText).toArray(String[]::new));
    }
}
