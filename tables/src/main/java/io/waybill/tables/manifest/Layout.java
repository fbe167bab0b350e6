package io.waybill.tables.manifest;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.iceberg.util.ByteBuffers;

/**
 * An Avro type, arranged for reading. Avro's own schemas answer each question about a field through virtual calls and maps, and
 * a manifest asks dozens for each entry.
 */
public final class Layout {
    private final Schema schema;
    private final Schema.Type type;

    /** A record's fields, a union's branches, or the one type of an array's or a map's values. */
    private final Layout[] parts;

    /** Those of a record's fields. */
    private final int[] ids;

    private Layout(Schema schema, ToIntFunction<Schema.Field> idOf, Map<Schema, Layout> known) {
        this.schema = schema;
        this.type = schema.getType();
        List<Schema.Field> fields = type == Schema.Type.RECORD ? schema.getFields() : List.of();
        List<Schema> types = switch (type) {
            case UNION -> schema.getTypes();
            case ARRAY -> List.of(schema.getElementType());
            case MAP -> List.of(schema.getValueType());
            default -> Lists.transform(fields, Schema.Field::schema);
        };
        this.ids = fields.stream().mapToInt(idOf).toArray();
        this.parts = new Layout[types.size()];
        // A record may contain itself.
        known.put(schema, this);
        for (int i = 0; i < parts.length; i++) {
            Layout part = known.get(types.get(i));
            parts[i] = part != null ? part : new Layout(types.get(i), idOf, known);
        }
    }

    static Layout of(Schema schema, ToIntFunction<Schema.Field> idOf) {
        return new Layout(schema, idOf, new IdentityHashMap<>());
    }

    Schema schema() {
        return schema;
    }

    public Schema.Type type() {
        return type;
    }

    public boolean isNull() {
        return type == Schema.Type.NULL;
    }

    /** The number of a record's fields. */
    public int fields() {
        checkArgument(type == Schema.Type.RECORD, "a %s is no record", type);
        return parts.length;
    }

    /** The id that the table spec gives one of a record's fields. */
    int id(int field) {
        return ids[field];
    }

    public Layout field(int field) {
        return parts[field];
    }

    /** The type of an array's or a map's values. */
    public Layout element() {
        checkArgument(type == Schema.Type.ARRAY || type == Schema.Type.MAP, "a %s has no elements", type);
        return parts[0];
    }

    /** The type of the next value: the branch that a union takes here. */
    public Layout resolve(BinaryDecoder in) throws IOException {
        return type == Schema.Type.UNION ? parts[in.readIndex()] : this;
    }

    /** Passes over a value that a reader could read. Avro's own skipping takes negative lengths, and looks into no sized block. */
    public void skip(BinaryDecoder in) throws IOException {
        switch (type) {
            case NULL -> {}
            case BOOLEAN -> in.readBoolean();
            case INT -> in.readInt();
            case LONG -> in.readLong();
            case FLOAT -> in.readFloat();
            case DOUBLE -> in.readDouble();
            case STRING, BYTES -> in.skipFixed(readLength(in));
            case FIXED -> in.skipFixed(schema.getFixedSize());
            case ENUM ->
                Objects.checkIndex(in.readEnum(), schema.getEnumSymbols().size());
            case UNION -> resolve(in).skip(in);
            case RECORD -> {
                for (Layout field : parts) {
                    field.skip(in);
                }
            }
            case ARRAY -> {
                for (long left = in.readArrayStart(); left > 0; left = left > 1 ? left - 1 : in.arrayNext()) {
                    parts[0].skip(in);
                }
            }
            case MAP -> {
                for (long left = in.readMapStart(); left > 0; left = left > 1 ? left - 1 : in.mapNext()) {
                    in.skipFixed(readLength(in));
                    parts[0].skip(in);
                }
            }
        }
    }

    /** A text, or the symbol of an enum. */
    String readText(BinaryDecoder in) throws IOException {
        return type == Schema.Type.ENUM ? schema.getEnumSymbols().get(in.readEnum()) : in.readString();
    }

    static byte[] readBytes(BinaryDecoder in) throws IOException {
        return ByteBuffers.toByteArray(in.readBytes(null));
    }

    /** That of a text, or of some bytes. */
    static int readLength(BinaryDecoder in) throws IOException {
        int length = Math.toIntExact(in.readLong());
        checkArgument(length >= 0, "a value has a negative length");
        return length;
    }
}
