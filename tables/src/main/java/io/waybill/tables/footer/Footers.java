package io.waybill.tables.footer;

import io.waybill.protocol.Promotions;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.memory.Reservation;
import java.io.IOException;
import java.util.Map;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** The types with which a Parquet, ORC or Avro file was written. It goes by the file's bytes, and not by its name. */
public final class Footers {
    static final Type STRUCT = Types.StructType.of();
    static final Type LIST = Types.ListType.ofOptional(0, STRUCT);
    static final Type MAP = Types.MapType.ofOptional(0, 1, STRUCT, STRUCT);

    static final int HEAP_BYTES_PER_COLUMN = 100;

    /** Enough for most footers. */
    private static final int END_BYTES = 32 << 10;

    /** Reads a file's last bytes: at least so many, or all that it has. */
    interface End {
        byte[] read(int length);
    }

    private interface Reader<T> {
        Map<Integer, T> read(byte[] last, End end) throws IOException;
    }

    private Footers() {}

    /**
     * By field id. It has none for a file that is missing, encrypted or not understood, or whose columns have no ids.
     * Of a nested type, only the kind counts.
     */
    public static Map<Integer, Type> typesIn(String path, Warehouse warehouse) {
        return read(
                path,
                warehouse,
                (last, end) -> ParquetFooter.ends(last)
                        ? ParquetFooter.types(end)
                        : OrcFooter.ends(last) ? OrcFooter.types(end) : avroTypes(path, warehouse));
    }

    /** By field id, whether a column is known to hold nulls. It has none for those files either, nor for any but Parquet. */
    public static Map<Integer, Boolean> nullsIn(String path, Warehouse warehouse) {
        return read(path, warehouse, (last, end) -> ParquetFooter.ends(last) ? ParquetFooter.nulls(end) : Map.of());
    }

    private static <T> Map<Integer, T> read(String path, Warehouse warehouse, Reader<T> reader) {
        return Reservation.apart(() -> {
            try {
                byte[] last = warehouse.readEnd(path, END_BYTES);
                End end = length -> length <= END_BYTES ? last : warehouse.readEnd(path, length);
                return reader.read(last, end);
            } catch (StorageException e) {
                throw e;
            } catch (IOException | RuntimeException | StackOverflowError _) {
                return Map.of();
            }
        });
    }

    /** The reverse of {@link Promotions#nameOf}. */
    public static Type typeNamed(String name) {
        return switch (name) {
            case "struct" -> STRUCT;
            case "list" -> LIST;
            case "map" -> MAP;
            default -> Types.fromTypeName(name);
        };
    }

    static Type timestamp(boolean inNanos, boolean withZone) {
        return typeNamed((withZone ? "timestamptz" : "timestamp") + (inNanos ? "_ns" : ""));
    }

    private static Map<Integer, Type> avroTypes(String path, Warehouse warehouse) {
        Schema schema = new Schema.Parser(NameValidator.NO_VALIDATION)
                .setValidateDefaults(false)
                .parse(AvroFile.fetch(path, warehouse).metadata().get(DataFileConstants.SCHEMA));
        // Iceberg would number the columns itself.
        return schema.getFields().stream().allMatch(AvroSchemaUtil::hasFieldId)
                ? Promotions.typesOf(AvroSchemaUtil.toIceberg(schema))
                : Map.of();
    }
}
