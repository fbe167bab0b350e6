package io.waybill.tables.footer;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.waybill.tables.memory.Reservation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TProtocolUtil;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Parquet's types as Iceberg's, by the table spec's appendix, and which columns hold nulls. */
final class ParquetFooter {
    private static final String MAGIC = "PAR1";

    /** The footer's length, and the magic. */
    private static final int TRAILER_BYTES = 8;

    private static final int HEAP_BYTES_PER_CHUNK = 1000;

    private static final short SCHEMA = FileMetaData._Fields.SCHEMA.getThriftFieldId();

    private static final short ROW_GROUPS = FileMetaData._Fields.ROW_GROUPS.getThriftFieldId();

    private interface Reader<T> {
        T read(TCompactProtocol footer) throws TException;
    }

    private ParquetFooter() {}

    static boolean ends(byte[] last) {
        return new String(last, ISO_8859_1).endsWith(MAGIC);
    }

    static Map<Integer, Type> types(Footers.End end) throws IOException {
        return read(end, ParquetFooter::typesIn);
    }

    static Map<Integer, Boolean> nulls(Footers.End end) throws IOException {
        return read(end, ParquetFooter::nullsIn);
    }

    private static <T> T read(Footers.End end, Reader<T> reader) throws IOException {
        byte[] trailer = end.read(TRAILER_BYTES);
        int length = ByteBuffer.wrap(trailer).order(LITTLE_ENDIAN).getInt(trailer.length - TRAILER_BYTES);
        byte[] bytes = end.read(Math.addExact(length, TRAILER_BYTES));
        int start = bytes.length - TRAILER_BYTES - length;
        if (length <= 0 || start < 0) {
            throw new IOException("The footer is longer than its file");
        }
        try {
            var footer = new TIOStreamTransport(new ByteArrayInputStream(bytes, start, length));
            return reader.read(new TCompactProtocol(footer, length, length));
        } catch (TException e) {
            throw new IOException(e);
        }
    }

    /** A column at a time, and no further than the schema: the row groups after it can take far more memory. */
    private static Map<Integer, Type> typesIn(TCompactProtocol footer) throws TException {
        footer.readStructBegin();
        skipTo(SCHEMA, footer);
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

    /** A count takes in the nulls of a column's parents, so it tells only where all of those are required. */
    private static Map<Integer, Boolean> nullsIn(TCompactProtocol footer) throws TException {
        footer.readStructBegin();
        skipTo(SCHEMA, footer);
        footer.readListBegin();
        SchemaElement root = new SchemaElement();
        root.read(footer);
        Map<Integer, Boolean> nulls = new HashMap<>();
        List<OptionalInt> leaves = new ArrayList<>();
        readMembers(root, true, footer, nulls, leaves);
        skipTo(ROW_GROUPS, footer);
        Reservation.take((long) HEAP_BYTES_PER_CHUNK * leaves.size());
        for (int left = footer.readListBegin().size; left > 0; left--) {
            RowGroup rows = new RowGroup();
            rows.read(footer);
            for (int i = 0; i < leaves.size(); i++) {
                ColumnMetaData chunk = rows.getColumns().get(i).getMeta_data();
                if (chunk != null
                        && chunk.isSetStatistics()
                        && chunk.getStatistics().getNull_count() > 0) {
                    leaves.get(i).ifPresent(id -> nulls.put(id, true));
                }
            }
        }
        return nulls;
    }

    /** @param leaves gets each primitive column in order, with its id if its count of nulls is its own */
    private static void readMembers(
            SchemaElement group,
            boolean isAlwaysThere,
            TCompactProtocol footer,
            Map<Integer, Boolean> nulls,
            List<OptionalInt> leaves)
            throws TException {
        for (int left = group.getNum_children(); left > 0; left--) {
            Reservation.take(Footers.HEAP_BYTES_PER_COLUMN);
            SchemaElement member = new SchemaElement();
            member.read(footer);
            if (member.isSetField_id()) {
                nulls.put(member.getField_id(), false);
            }
            if (member.isSetType()) {
                leaves.add(
                        isAlwaysThere && member.isSetField_id()
                                ? OptionalInt.of(member.getField_id())
                                : OptionalInt.empty());
            } else {
                boolean isRequired = member.getRepetition_type() == FieldRepetitionType.REQUIRED;
                readMembers(member, isAlwaysThere && isRequired, footer, nulls, leaves);
            }
        }
    }

    private static void skipTo(short id, TCompactProtocol footer) throws TException {
        for (TField field = footer.readFieldBegin(); field.id != id; field = footer.readFieldBegin()) {
            TProtocolUtil.skip(footer, field.type);
        }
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
