package io.waybill.tables.state;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.waybill.ledger.Rows;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Territory;
import io.waybill.tables.gzip.Segment;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.validity.DefinitionRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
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

    private static final List<String> OTHER_FIELDS = Stream.concat(
                    Stream.of(
                            "schemas",
                            "last-sequence-number",
                            "last-updated-ms",
                            "current-snapshot-id",
                            "next-row-id",
                            "refs"),
                    Stream.of(ListKind.values()).map(ListKind::field))
            .toList();
    private static final Segment SCHEMAS = Segment.plain(",\"schemas\":[");
    private static final int MANY_SCHEMAS_BYTES = 16 << 10;

    /** Every request to a table needs all of them in memory. */
    private static final long MAX_SCHEMAS_BYTES = 64 << 20;

    private final String settings;
    private final SortedMap<Integer, StoredSchema> schemas;
    private final String schemaJson;
    private final TableMetadata metadata;
    private final List<Segment> fields = new ArrayList<>();
    private final List<Segment> briefFields;
    private final Map<String, Definition> showing = new ConcurrentHashMap<>(2);
    private final long weight;
    private final String metadataDirectory;
    private final Territory territory;
    private final Map<Integer, String> partitionFields = new ConcurrentHashMap<>(2);

    /** @param json every field but the schemas */
    private Definition(String json, SortedMap<Integer, StoredSchema> schemas) {
        Reservation.takeToParse(json);
        int currentId = JsonUtil.parse(json, node -> JsonUtil.getInt("current-schema-id", node));
        this.settings = json.substring(1, json.length() - 1);
        this.schemas = schemas;
        this.schemaJson = requireNonNull(schemas.get(currentId)).json();
        this.metadata = parse(schemaJson);
        this.territory = Territory.of(metadata);
        this.metadataDirectory = LocationUtil.stripTrailingSlash(
                metadata.property(TableProperties.WRITE_METADATA_LOCATION, metadata.location() + "/metadata"));
        Collections.addAll(fields, Segment.compressed(settings.getBytes(UTF_8)), SCHEMAS);
        schemas.values().forEach(schema -> Collections.addAll(fields, schema.segment(), Segment.COMMA));
        fields.set(fields.size() - 1, Segment.END_LIST);
        Segment current = requireNonNull(schemas.get(currentId)).segment();
        long earlier = sizeOf(schemas) - current.size();
        this.briefFields =
                earlier > MANY_SCHEMAS_BYTES ? List.of(fields.getFirst(), SCHEMAS, current, Segment.END_LIST) : fields;
        this.weight = 4096
                + 8L * (settings.length() + schemaJson.length())
                + fields.stream().mapToLong(segment -> 64 + segment.size()).sum();
    }

    private Definition(Definition stored, ShownProperties shown) {
        Reservation.takeToParse(stored.settings);
        String json = JsonUtil.parse("{" + stored.settings + "}", node -> shown.addTo((ObjectNode) node))
                .toString();
        this.settings = json.substring(1, json.length() - 1);
        this.schemas = stored.schemas;
        this.schemaJson = stored.schemaJson;
        this.metadata = stored.metadata;
        this.territory = stored.territory;
        this.metadataDirectory = stored.metadataDirectory;
        this.weight = stored.weight;
        fields.addAll(stored.fields);
        fields.set(0, Segment.compressed(settings.getBytes(UTF_8)));
        this.briefFields = new ArrayList<>(stored.briefFields);
        briefFields.set(0, fields.getFirst());
    }

    /** Which table a definition is of, and where it puts files. */
    public record Placement(String uuid, String location, Map<String, String> properties) {
        public static Placement of(TableMetadata table) {
            return new Placement(table.uuid(), table.location(), table.properties());
        }

        public Territory territory() {
            return new Territory(location, properties);
        }
    }

    /** Reads no schema. Null if there is no such table. */
    public static @Nullable Placement placement(Rows rows, long tableId) {
        byte[] row = rows.get(RowKind.DEFINITION.of(tableId).pack());
        return row == null
                ? null
                : JsonUtil.parse(
                        new String(row, UTF_8),
                        json -> new Placement(
                                json.path("table-uuid").asText(Long.toString(tableId)),
                                JsonUtil.getString("location", json),
                                json.has("properties") ? JsonUtil.getStringMap("properties", json) : Map.of()));
    }

    static Definition read(Rows rows, long tableId) {
        SortedMap<Integer, StoredSchema> schemas = new TreeMap<>();
        RowKind.SCHEMA.forEach(rows, tableId, (id, json) -> {
            StoredSchema schema = StoredSchema.of(new String(json, UTF_8));
            Reservation.take(schema.segment().size());
            schemas.put((int) id.fixed(), schema);
        });
        byte[] json = requireNonNull(rows.get(RowKind.DEFINITION.of(tableId).pack()));
        return of(json, schemas, rows::get);
    }

    private static Definition of(
            byte[] row, SortedMap<Integer, StoredSchema> schemas, Function<byte[], byte @Nullable []> rows) {
        return new Definition(new String(CheckedProperties.shown(row, "/properties", rows), UTF_8), schemas);
    }

    /**
     * Takes the definition out of some metadata, and writes the rows in which it differs from the one before.
     *
     * @param metadata a new table's, or made from {@link #metadataFor}
     */
    static Definition write(TableMetadata metadata, @Nullable Definition before, long tableId, Overlay rows) {
        checkArgument(
                metadata.formatVersion() <= MAX_FORMAT_VERSION,
                "Format version %s is not supported",
                metadata.formatVersion());
        DefinitionRules.check(before == null ? null : before.metadata, metadata);
        SortedMap<Integer, StoredSchema> schemas = before == null ? new TreeMap<>() : new TreeMap<>(before.schemas);
        for (MetadataUpdate change : metadata.changes()) {
            if (change instanceof MetadataUpdate.RemoveSchemas removal) {
                removal.schemaIds().forEach(id -> rows.turnIntoNote(schemaKey(tableId, id)));
                schemas.keySet().removeAll(removal.schemaIds());
            }
        }
        for (Schema schema : metadata.schemas()) {
            schemas.computeIfAbsent(schema.schemaId(), id -> {
                String json = SchemaParser.toJson(schema);
                rows.put(schemaKey(tableId, id), json.getBytes(UTF_8));
                return StoredSchema.of(json);
            });
        }
        if (sizeOf(schemas) > Math.max(MAX_SCHEMAS_BYTES, before == null ? 0 : sizeOf(before.schemas))) {
            throw new Refusal(
                    Problem.TOO_LARGE,
                    "A table's schemas may be %d MB in all, compressed. Remove those that no snapshot uses"
                            .formatted(MAX_SCHEMAS_BYTES >> 20));
        }
        ObjectNode settings = (ObjectNode) JsonUtil.parse(TableMetadataParser.toJson(metadata), node -> node);
        ShownProperties.removeFrom(settings, before == null ? Map.of() : before.metadata.properties());
        byte[] json = settings.remove(OTHER_FIELDS).toString().getBytes(UTF_8);
        boolean isRegistered = metadata.metadataFileLocation() != null;
        byte[] row = isRegistered ? json : CheckedProperties.marked(json);
        rows.put(RowKind.DEFINITION.of(tableId).pack(), row);
        return of(row, schemas, rows::get);
    }

    /** Metadata without snapshots, refs, logs or earlier schemas. */
    public TableMetadata metadata() {
        return metadata;
    }

    /** The {@link #metadata()} with every schema that Iceberg's builder needs in order to apply these updates. */
    public TableMetadata metadataFor(List<MetadataUpdate> updates) {
        Set<Integer> needed = new TreeSet<>(Set.of(metadata.currentSchemaId()));
        for (MetadataUpdate update : updates) {
            switch (update) {
                case MetadataUpdate.SetCurrentSchema set -> needed.add(set.schemaId());
                case MetadataUpdate.RemoveSchemas _ -> needed.addAll(schemas.keySet());
                case MetadataUpdate.AddSchema add -> {
                    // It takes the id of an equal schema, or else the one after the highest.
                    int hash = StoredSchema.columnsHash(SchemaParser.toJson(add.schema()));
                    needed.addAll(Maps.filterValues(schemas, it -> it.columnsHash() == hash)
                            .keySet());
                    needed.add(schemas.lastKey());
                }
                default -> {}
            }
        }
        Collection<StoredSchema> found =
                Maps.filterKeys(schemas, needed::contains).values();
        return found.size() == 1
                ? metadata
                : parse(found.stream().map(StoredSchema::json).collect(joining(",")));
    }

    public @Nullable Schema schema(int id) {
        StoredSchema stored = schemas.get(id);
        return stored == null ? null : SchemaParser.fromJson(stored.json());
    }

    /** Newest first. */
    public Stream<Schema> schemas() {
        return schemas.reversed().values().stream().map(stored -> SchemaParser.fromJson(stored.json()));
    }

    /** A schema that was removed in the last day, while files may still be written with it. */
    public static @Nullable Schema removedSchema(Lineage table, int id) {
        byte[] json = table.rows().note(schemaKey(table.tableId(), id));
        return json == null ? null : SchemaParser.fromJson(new String(json, UTF_8));
    }

    /** The current schema. */
    public String schemaJson() {
        return schemaJson;
    }

    /** The fields of one of its partition specs, as a manifest's header has them. */
    public String partitionFieldsJson(int specId) {
        return partitionFields.computeIfAbsent(
                specId,
                _ -> JsonUtil.parse(
                        PartitionSpecParser.toJson(metadata.spec(specId)),
                        json -> json.get("fields").toString()));
    }

    public int formatVersion() {
        return metadata.formatVersion();
    }

    public Territory territory() {
        return territory;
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
    List<Segment> fields() {
        return fields;
    }

    /** The {@link #fields()} without the earlier schemas, if there are {@linkplain #hasManySchemas many}. */
    List<Segment> briefFields() {
        return briefFields;
    }

    /** The same, whose {@link #fields()} have some properties that its {@link #metadata()} lacks. */
    Definition showing(ShownProperties shown) {
        Definition known = showing.get(shown.tag());
        return known != null ? known : showing.computeIfAbsent(shown.tag(), _ -> new Definition(this, shown));
    }

    public boolean hasManySchemas() {
        return briefFields.size() < fields.size();
    }

    public int schemaCount() {
        return schemas.size();
    }

    long weight() {
        return weight;
    }

    private TableMetadata parse(String schemaList) {
        Reservation.takeToParse(schemaList);
        return TableMetadataParser.fromJson("{" + settings + ",\"schemas\":[" + schemaList
                + "],\"last-sequence-number\":0,\"last-updated-ms\":0,\"next-row-id\":0}");
    }

    private static long sizeOf(Map<Integer, StoredSchema> schemas) {
        return schemas.values().stream().mapToLong(it -> it.segment().size()).sum();
    }

    private static byte[] schemaKey(long tableId, int schemaId) {
        return RowKind.SCHEMA.of(tableId).fixed(schemaId).pack();
    }
}
