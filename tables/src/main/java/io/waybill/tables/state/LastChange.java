package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotRefParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Enough of a table's last commit, of any kind, to tell whether a metadata file has it.
 *
 * @param atMillis the table's {@code last-updated-ms}
 * @param digest of its refs' heads, its last sequence number and most of its definition, as earlier builds compare it
 * @param content a digest of all that but its paths, and of the rest of its refs and properties. Earlier builds stored none
 */
record LastChange(long atMillis, long digest, @Nullable Long content) {
    static LastChange of(Rows rows, long tableId, Head head) {
        return of(
                head.updatedAtMillis(),
                Definition.read(rows, tableId).metadata(),
                TableState.refsIn(rows, tableId),
                head.lastSequenceNumber());
    }

    static LastChange of(TableMetadata file) {
        return of(file.lastUpdatedMillis(), file, file.refs(), file.lastSequenceNumber());
    }

    static LastChange of(TableState table) {
        Head head = table.head();
        return of(head.updatedAtMillis(), table.definition().metadata(), table.refs(), head.lastSequenceNumber());
    }

    private static LastChange of(long atMillis, TableMetadata table, Map<String, SnapshotRef> refs, long lastNumber) {
        return new LastChange(atMillis, digestOf(table, refs, lastNumber), contentOf(table, refs, lastNumber));
    }

    static LastChange read(Unpacker in) {
        return new LastChange(in.fixed(), in.fixed(), in.hasMore() ? in.fixed() : null);
    }

    Packer write(Packer out) {
        out.fixed(atMillis).fixed(digest);
        return content == null ? out : out.fixed(content);
    }

    /** Whether both left the table alike, at whatever time. */
    boolean hasTheResultOf(LastChange other) {
        return digest == other.digest && Objects.equals(content, other.content);
    }

    /**
     * Whether a file shows the table as this change left it, or is later and has logged the change.
     *
     * @param isOwn whether a gap's mark is of the changed table, so that the change may be in that gap
     */
    boolean isShownBy(TableMetadata file, Predicate<String> isOwn) {
        boolean isLogged = Streams.findLast(
                        file.previousFiles().stream().filter(it -> it.timestampMillis() <= atMillis))
                .filter(it -> it.timestampMillis() == atMillis || (LogGaps.isMark(it.file()) && isOwn.test(it.file())))
                .isPresent();
        return (file.lastUpdatedMillis() > atMillis && isLogged) || !differsFrom(of(file));
    }

    /** Whether a file is later, and its metadata log does not reach back far enough to show this change or its lack. */
    boolean predatesTheLogOf(TableMetadata file) {
        return file.lastUpdatedMillis() > atMillis
                && file.previousFiles().stream().allMatch(it -> it.timestampMillis() > atMillis);
    }

    /** Iceberg's {@code rewrite_table_path} changes a file's paths and keeps its time, which a commit never does. */
    private boolean differsFrom(LastChange file) {
        return content == null
                ? digest != file.digest
                : !content.equals(file.content) || (digest != file.digest && atMillis != file.atMillis);
    }

    private static long contentOf(TableMetadata definition, Map<String, SnapshotRef> refs, long lastSequenceNumber) {
        ObjectNode json = JsonUtil.mapper().valueToTree(Map.of("properties", definition.properties()));
        ShownProperties.removeFrom(json, Map.of());
        Map<String, JsonNode> properties = new TreeMap<>();
        json.path("properties").forEachEntry(properties::put);
        properties.keySet().removeIf(name -> name.startsWith("write.") && name.endsWith(".path"));
        return hash(
                definition, Maps.transformValues(refs, SnapshotRefParser::toJson), lastSequenceNumber, "", properties);
    }

    private static long digestOf(TableMetadata definition, Map<String, SnapshotRef> refs, long lastSequenceNumber) {
        // A window adds these to its files.
        Map<String, String> properties = Maps.filterKeys(
                definition.properties(), name -> !name.startsWith("waybill.history.") && !name.equals("gc.enabled"));
        Map<String, Long> heads = Maps.transformValues(refs, SnapshotRef::snapshotId);
        return hash(definition, heads, lastSequenceNumber, definition.location(), properties);
    }

    private static long hash(
            TableMetadata definition,
            Map<String, ?> refs,
            long lastSequenceNumber,
            String location,
            Map<String, ?> properties) {
        List<Object> parts = List.of(
                new TreeMap<>(refs),
                lastSequenceNumber,
                definition.formatVersion(),
                location,
                definition.currentSchemaId(),
                definition.defaultSpecId(),
                definition.defaultSortOrderId(),
                new TreeMap<>(properties));
        return Hashing.murmur3_128().hashString(parts.toString(), UTF_8).asLong();
    }
}
