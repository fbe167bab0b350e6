package io.waybill.tables.state;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.waybill.ledger.Rows;
import io.waybill.tables.gzip.Segment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.util.LocationUtil;
import org.jspecify.annotations.Nullable;

/**
 * The part of a table that snapshots do not change: schemas, specs, sort orders, properties and location. Iceberg's
 * library checks and applies changes to it, on metadata that has no history.
 */
public final class Definition {
    public static final int MAX_FORMAT_VERSION = 3;

    private static final List<String> CHANGING_FIELDS = Stream.concat(
                    Stream.of("last-sequence-number", "last-updated-ms", "current-snapshot-id", "next-row-id", "refs"),
                    Stream.of(ListKind.values()).map(ListKind::field))
            .toList();

    private final TableMetadata metadata;
    private final Segment fields;
    private final long weight;
    private final String metadataDirectory;

    private Definition(String settings, Collection<String> schemas) {
        String text = settings.substring(1, settings.length() - 1) + ",\"schemas\":[" + String.join(",", schemas) + "]";
        this.metadata = TableMetadataParser.fromJson(
                "{" + text + ",\"last-sequence-number\":0,\"last-updated-ms\":0,\"next-row-id\":0}");
        this.fields = Segment.compressed(text.getBytes(UTF_8));
        this.weight = 4096 + 8L * text.length();
        this.metadataDirectory = LocationUtil.stripTrailingSlash(
                metadata.property(TableProperties.WRITE_METADATA_LOCATION, metadata.location() + "/metadata"));
    }

    static Definition read(Rows rows, long tableId) {
        List<String> schemas = new ArrayList<>();
        RowKind.SCHEMA.forEach(rows, tableId, (_, json) -> schemas.add(new String(json, UTF_8)));
        return new Definition(
                new String(
                        requireNonNull(rows.get(RowKind.DEFINITION.of(tableId).pack())), UTF_8),
                schemas);
    }

    /** Takes the definition out of some metadata, and writes the rows in which it differs from the one before. */
    static Definition write(TableMetadata metadata, @Nullable Definition before, long tableId, Overlay rows) {
        checkArgument(
                metadata.formatVersion() <= MAX_FORMAT_VERSION,
                "Format version %s is not supported",
                metadata.formatVersion());
        ObjectNode settings = (ObjectNode) JsonUtil.parse(TableMetadataParser.toJson(metadata), node -> node);
        SortedMap<Integer, String> schemas = new TreeMap<>();
        settings.remove("schemas")
                .forEach(schema -> schemas.put(schema.get("schema-id").asInt(), schema.toString()));
        String json = settings.remove(CHANGING_FIELDS).toString();
        Definition definition = new Definition(json, schemas.values());

        rows.put(RowKind.DEFINITION.of(tableId).pack(), json.getBytes(UTF_8));
        Map<Integer, Schema> old = before == null ? Map.of() : before.metadata.schemasById();
        for (int id : Sets.union(old.keySet(), schemas.keySet())) {
            byte[] key = RowKind.SCHEMA.of(tableId).fixed(id).pack();
            String schema = schemas.get(id);
            Schema was = old.get(id);
            if (schema == null) {
                rows.delete(key);
            } else if (was == null || !was.sameSchema(metadata.schemasById().get(id))) {
                rows.put(key, schema.getBytes(UTF_8));
            }
        }
        return definition;
    }

    /** Metadata without snapshots, refs or logs. */
    public TableMetadata metadata() {
        return metadata;
    }

    public int formatVersion() {
        return metadata.formatVersion();
    }

    public String metadataDirectory() {
        return metadataDirectory;
    }

    /** A value that is not a number counts as unset, so that it cannot block the commit that corrects it. */
    public long longProperty(String name, long fallback) {
        String value = metadata.properties().get(name);
        return value == null ? fallback : requireNonNullElse(Longs.tryParse(value.trim()), fallback);
    }

    /** Metadata files are compressed unless the table asks otherwise, because history is kept that way already. */
    boolean compressesFiles() {
        return !metadata.property(TableProperties.METADATA_COMPRESSION, "gzip").equalsIgnoreCase("none");
    }

    /** Its JSON fields, without braces. */
    Segment fields() {
        return fields;
    }

    long weight() {
        return weight;
    }
}
