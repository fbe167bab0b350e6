package io.waybill.tables.manifest;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Lists;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.avro.InternalReader;
import org.apache.iceberg.avro.InternalWriter;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.DecimalType;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.apache.iceberg.types.Types.UnknownType;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Iceberg's schema and codecs for the entries of manifests, made once for each format version and partition type.
 * Iceberg's own reader and writer make them again for every file, which was half of an append's work.
 */
final class ManifestFormat {
    private static final int MAX_FORMATS = 2000;
    private static final int MAX_WRITERS_OF_A_FORMAT = 16;
    private static final String DATA_FILE = "data_file";

    /** For the one field that format version 1 requires and no file has any more. */
    private static final Long V1_BLOCK_SIZE = 64L << 20;

    private static final Cache<Key, ManifestFormat> FORMATS = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_FORMATS)
            .build();

    /** A file's fields, in the order in which Iceberg's own data files give them. */
    private static final List<String> FILE_FIELDS =
            Lists.transform(DataFile.getType(StructType.of()).fields(), NestedField::name);

    static final int PARTITION = positionOf(DataFile.PARTITION_NAME);

    private final int formatVersion;
    private final List<NestedField> partitionFields;
    private final byte[] schemaText;
    private final Schema writtenSchema;
    private final DatumWriter<StructLike> writer;
    private final GenericRecord entryTemplate;
    private final GenericRecord fileTemplate;
    private final PartitionData partitionTemplate;
    private final int[] sources;
    private final LoadingCache<Schema, DatumReader<GenericRecord>> readers;

    private record Key(int formatVersion, StructType partitionType) {}

    private ManifestFormat(int formatVersion, PartitionSpec spec) {
        this.formatVersion = formatVersion;
        this.partitionFields = spec.partitionType().fields();
        this.schemaText = AvroWriter.withoutDescriptions(forEveryReader(
                requireNonNull(emptyManifestsHeader(formatVersion, spec).get(DataFileConstants.SCHEMA))));
        this.writtenSchema = AvroFile.schemaOf(schemaText);
        Schema schema = new Schema.Parser().parse(new String(schemaText, UTF_8));
        StructType entryType = AvroSchemaUtil.convert(schema).asStructType();
        this.writer = InternalWriter.create(schema);
        this.entryTemplate = GenericRecord.create(entryType);
        this.fileTemplate = GenericRecord.create(entryType.fieldType(DATA_FILE).asStructType());
        this.partitionTemplate = new PartitionData(spec.partitionType());
        this.sources = fileTemplate.struct().fields().stream()
                .mapToInt(field -> FILE_FIELDS.indexOf(field.name()))
                .toArray();
        var readType = new org.apache.iceberg.Schema(NestedField.required(
                entryType.field(DATA_FILE).fieldId(), DATA_FILE, DataFile.getType(spec.partitionType())));
        // By identity: AvroFile parses each distinct schema once.
        this.readers = Caffeine.newBuilder()
                .executor(Runnable::run)
                .weakKeys()
                .maximumSize(MAX_WRITERS_OF_A_FORMAT)
                .build(written -> {
                    DatumReader<GenericRecord> reader = InternalReader.create(readType);
                    reader.setSchema(written);
                    return reader;
                });
    }

    static ManifestFormat of(int formatVersion, PartitionSpec spec) {
        return FORMATS.get(new Key(formatVersion, spec.partitionType()), _ -> new ManifestFormat(formatVersion, spec));
    }

    static int positionOf(String fileField) {
        return FILE_FIELDS.indexOf(fileField);
    }

    PartitionData newPartition() {
        return partitionTemplate.copy();
    }

    /** Its {@link #schemaText} as a reader of the file would parse it. */
    Schema writtenSchema() {
        return writtenSchema;
    }

    byte[] schemaText() {
        return schemaText;
    }

    /** The file in an entry that any writer wrote. */
    StructLike readFile(Schema written, Decoder in, boolean fixedHasLength) throws IOException {
        Decoder entry = fixedHasLength ? in : withLengths(written, in);
        StructLike file = readers.get(written).read(null, entry).get(0, StructLike.class);
        StructLike partition = file.get(PARTITION, StructLike.class);
        for (int i = 0; i < partitionFields.size(); i++) {
            NestedField field = partitionFields.get(i);
            checkArgument(
                    fits(partition.get(i, Object.class), field.type()),
                    "the partition field %s is no %s",
                    field.name(),
                    field.type());
        }
        return file;
    }

    /** The type of a dropped column is unknown, and Iceberg's writer would store null for its values. */
    private static boolean fits(@Nullable Object value, Type type) {
        return value == null
                || switch (type) {
                    case UnknownType _ -> false;
                    case DecimalType decimal ->
                        value instanceof BigDecimal number
                                && number.scale() == decimal.scale()
                                && number.precision() <= decimal.precision();
                    default -> type.typeId().javaClass().isInstance(value);
                };
    }

    /** Recodes an entry in plain Avro for Iceberg's reader, which expects a length before a fixed value. */
    private static Decoder withLengths(Schema written, Decoder in) throws IOException {
        ByteArrayOutputStream entry = new ByteArrayOutputStream();
        var recoder = new GenericDatumWriter<>(written) {
            @Override
            protected void writeFixed(Schema type, Object value, Encoder out) throws IOException {
                if (type.getLogicalType() == null) {
                    out.writeLong(type.getFixedSize());
                }
                super.writeFixed(type, value, out);
            }
        };
        recoder.write(
                new GenericDatumReader<>(written).read(null, in),
                EncoderFactory.get().directBinaryEncoder(entry, null));
        return DecoderFactory.get().binaryDecoder(entry.toByteArray(), null);
    }

    void write(ManifestBuilder.Row row, Encoder out) throws IOException {
        GenericRecord file = fileTemplate.copy();
        for (int i = 0; i < sources.length; i++) {
            file.set(i, sources[i] < 0 ? V1_BLOCK_SIZE : row.file().get(sources[i], Object.class));
        }
        GenericRecord entry = entryTemplate.copy();
        entry.setField("status", row.status());
        entry.setField("snapshot_id", row.snapshotId());
        entry.setField(DATA_FILE, file);
        if (formatVersion >= 2) {
            // A file from format version 1 has none.
            file.setField("content", requireNonNullElse(file.getField("content"), FileContent.DATA.id()));
            entry.setField("sequence_number", row.dataSequenceNumber());
            entry.setField("file_sequence_number", row.fileSequenceNumber());
        }
        writer.write(entry, out);
    }

    /**
     * Iceberg's schema, less two things in partitions that only its Java library reads. That library puts a length before
     * a fixed value and expects one, so such a value is declared as bytes. And PyIceberg cannot follow a reference to a
     * named type, so each decimal and UUID gets a name of its own.
     */
    private static String forEveryReader(String icebergs) {
        JsonNode entry = JsonUtil.parse(icebergs, json -> json);
        Schema partition = new Schema.Parser()
                .parse(icebergs)
                .getField(DATA_FILE)
                .schema()
                .getField(DataFile.PARTITION_NAME)
                .schema();
        JsonNode fields =
                typeOf(DataFile.PARTITION_NAME, typeOf(DATA_FILE, entry)).get("fields");
        for (Schema.Field field : partition.getFields()) {
            Schema type = field.schema().isUnion() ? field.schema().getTypes().getLast() : field.schema();
            if (type.getType() == Schema.Type.FIXED) {
                JsonNode own = type.getLogicalType() == null
                        ? TextNode.valueOf("bytes")
                        : JsonUtil.parse(type.toString(), ObjectNode.class::cast)
                                .put("name", type.getName() + "_" + field.pos());
                ((ObjectNode) fields.get(field.pos()))
                        .putArray("type")
                        .add("null")
                        .add(own);
            }
        }
        return entry.toString();
    }

    private static JsonNode typeOf(String field, JsonNode record) {
        return record.get("fields")
                .valueStream()
                .filter(it -> it.get("name").asText().equals(field))
                .findFirst()
                .orElseThrow()
                .get("type");
    }

    private static Map<String, String> emptyManifestsHeader(int formatVersion, PartitionSpec spec) {
        InMemoryOutputFile empty = new InMemoryOutputFile("empty.avro");
        try {
            ManifestFiles.write(formatVersion, spec, empty, 0L).close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return AvroFile.metadata(empty.location(), empty.toByteArray());
    }
}
