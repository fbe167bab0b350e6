package io.waybill.tables.footer;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.waybill.tables.memory.Reservation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TProtocolUtil;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Parquet's types as Iceberg's, by the table spec's appendix. */
final class ParquetFooter {
    private static final String MAGIC = "PAR1";

    /** The footer's length, and the magic. */
    private static final int TRAILER_BYTES = 8;

    private static final short SCHEMA = FileMetaData._Fields.SCHEMA.getThriftFieldId();

    private ParquetFooter() {}

    static boolean ends(byte[] last) {
        return new String(last, ISO_8859_1).endsWith(MAGIC);
    }

    static Map<Integer, Type> types(Footers.End end) throws IOException {
        byte[] trailer = end.read(TRAILER_BYTES);
        int length = ByteBuffer.wrap(trailer).order(LITTLE_ENDIAN).getInt(trailer.length - TRAILER_BYTES);
        byte[] bytes = end.read(Math.addExact(length, TRAILER_BYTES));
        int start = bytes.length - TRAILER_BYTES - length;
        if (length <= 0 || start < 0) {
            throw new IOException("The footer is longer than its file");
        }
        try {
            var footer = new TIOStreamTransport(new ByteArrayInputStream(bytes, start, length));
            return types(new TCompactProtocol(footer, length, length));
        } catch (TException e) {
            throw new IOException(e);
        }
    }

    /** A column at a time, and no further than the schema: the row groups after it can take far more memory. */
    private static Map<Integer, Type> types(TCompactProtocol footer) throws TException {
        footer.readStructBegin();
        for (TField field = footer.readFieldBegin(); field.id != SCHEMA; field = footer.readFieldBegin()) {
            TProtocolUtil.skip(footer, field.type);
        }
        Map<Integer, Type> types = new HashMap<>();
        for (int left = footer.readListBegin().size; left > 0; left--) {
            Reservation.take(Footers.HEAP_BYTES_PER_COLUMN);
            SchemaElement column = new SchemaElement();
            column.read(footer);
            Type type = column.isSetField_id() ? typeOf(column) : null;
            if (type != null) {
                types.put(column.getField_id(), type);
            }
        }
        return types;
    }

    private static @Nullable Type typeOf(SchemaElement column) {
        if (column.isSetLogicalType()) {
            return logical(column.getLogicalType(), column);
        }
        return column.isSetConverted_type() ? converted(column) : physical(column);
    }

    private static @Nullable Type logical(LogicalType type, SchemaElement column) {
        return switch (type.getSetField()) {
            case STRING, ENUM, JSON -> Types.StringType.get();
            case DECIMAL ->
                Types.DecimalType.of(
                        type.getDECIMAL().getPrecision(), type.getDECIMAL().getScale());
            case DATE -> Types.DateType.get();
            case TIME -> Types.TimeType.get();
            case TIMESTAMP ->
                Footers.timestamp(
                        type.getTIMESTAMP().getUnit().isSetNANOS(),
                        type.getTIMESTAMP().isIsAdjustedToUTC());
            case UUID -> Types.UUIDType.get();
            case LIST -> Footers.LIST;
            case MAP -> Footers.MAP;
            case VARIANT -> Types.VariantType.get();
            case INTEGER -> physical(column);
            case null, default -> null;
        };
    }

    /** The annotations of older writers. */
    private static @Nullable Type converted(SchemaElement column) {
        return switch (column.getConverted_type()) {
            case UTF8, ENUM, JSON -> Types.StringType.get();
            case DECIMAL -> Types.DecimalType.of(column.getPrecision(), column.getScale());
            case DATE -> Types.DateType.get();
            case TIME_MILLIS, TIME_MICROS -> Types.TimeType.get();
            case LIST -> Footers.LIST;
            case MAP -> Footers.MAP;
            case INT_8, INT_16, INT_32, INT_64 -> physical(column);
            default -> null;
        };
    }

    private static @Nullable Type physical(SchemaElement column) {
        return switch (column.getType()) {
            case null -> Footers.STRUCT;
            case BOOLEAN -> Types.BooleanType.get();
            case INT32 -> Types.IntegerType.get();
            case INT64 -> Types.LongType.get();
            case FLOAT -> Types.FloatType.get();
            case DOUBLE -> Types.DoubleType.get();
            case BYTE_ARRAY -> Types.BinaryType.get();
            case FIXED_LEN_BYTE_ARRAY -> Types.FixedType.ofLength(column.getType_length());
            case INT96 -> null;
        };
    }
}
