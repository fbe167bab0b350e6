package io.waybill.tables.footer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.waybill.tables.memory.Reservation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.SizeStatistics;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TProtocolUtil;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Parquet's types as Iceberg's, by the table spec's appendix, and which columns may hold nulls. */
final class ParquetFooter {
    private static final String MAGIC = "PAR1";

    /** The footer's length, and the magic. */
    private static final int TRAILER_BYTES = 8;

    private static final int HEAP_BYTES_PER_CHUNK = 1000;

    private static final short SCHEMA = FileMetaData._Fields.SCHEMA.getThriftFieldId();

    private static final short ROW_GROUPS = FileMetaData._Fields.ROW_GROUPS.getThriftFieldId();
    private static final short KEY_VALUES = FileMetaData._Fields.KEY_VALUE_METADATA.getThriftFieldId();

    private final TCompactProtocol footer;
    private final PageIndexes pages;
    private final Footer.Builder columns = new Footer.Builder();
    private final List<OptionalColumn> optional = new ArrayList<>();
    private int leaves;

    /**
     * @param firstLeaf with {@code endLeaf}, the range of the chunks that hold it or its members
     * @param level the definition level of a value for which this column, and no parent, is null
     */
    private record OptionalColumn(int index, int firstLeaf, int endLeaf, int level) {}

    private ParquetFooter(TCompactProtocol footer, PageIndexes pages) {
        this.footer = footer;
        this.pages = pages;
    }

    static boolean ends(byte[] last) {
        return new String(last, ISO_8859_1).endsWith(MAGIC);
    }

    static Footer read(Footers.End end, PageIndexes pages) throws IOException {
        byte[] trailer = end.read(TRAILER_BYTES);
        int length = ByteBuffer.wrap(trailer).order(LITTLE_ENDIAN).getInt(trailer.length - TRAILER_BYTES);
        byte[] bytes = end.read(Math.addExact(length, TRAILER_BYTES));
        int start = bytes.length - TRAILER_BYTES - length;
        if (length <= 0 || start < 0) {
            throw new IOException("The footer is longer than its file");
        }
        try {
            var footer = new TIOStreamTransport(new ByteArrayInputStream(bytes, start, length));
            return new ParquetFooter(new TCompactProtocol(footer, length, length), pages).parse();
        } catch (TException e) {
            throw new IOException(e);
        }
    }

    /** A column and a row group at a time, since the whole can take far more memory. */
    private Footer parse() throws TException {
        footer.readStructBegin();
        skipTo(SCHEMA);
        footer.readListBegin();
        readMembers(nextElement(), Footer.ROOT, 0);
        skipTo(ROW_GROUPS);
        Reservation.take((long) HEAP_BYTES_PER_CHUNK * leaves);
        for (int left = footer.readListBegin().size; left > 0; left--) {
            RowGroup rows = new RowGroup();
            rows.read(footer);
            if (!rows.getColumns().stream().allMatch(chunk -> isBounded(chunk.getMeta_data()))) {
                columns.noteMissingBounds();
            }
            for (OptionalColumn column : optional) {
                if (rows.getColumns().subList(column.firstLeaf, column.endLeaf).stream()
                        .noneMatch(chunk -> rulesOut(column.level, chunk))) {
                    columns.setNullable(column.index, true);
                }
            }
        }
        if (footer.readFieldBegin().id == KEY_VALUES) {
            for (int left = footer.readListBegin().size; left > 0; left--) {
                KeyValue pair = new KeyValue();
                pair.read(footer);
                columns.noteKey(pair.getKey());
            }
        }
        return columns.build();
    }

    private static boolean isBounded(@Nullable ColumnMetaData chunk) {
        if (chunk == null || !chunk.isSetStatistics()) {
            return false;
        }
        Statistics stated = chunk.getStatistics();
        return (stated.isSetMin_value() && stated.isSetMax_value()) || stated.getNull_count() == chunk.getNum_values();
    }

    /** A count of nulls takes in every level of a nested column. Only a histogram tells them apart. */
    private boolean rulesOut(int level, ColumnChunk stored) {
        ColumnMetaData chunk = stored.getMeta_data();
        if (chunk == null) {
            return false;
        }
        Statistics counts = chunk.getStatistics();
        SizeStatistics sizes = chunk.getSize_statistics();
        return chunk.getNum_values() == 0
                || (sizes != null
                        && level < sizes.getDefinition_level_histogramSize()
                        && sizes.getDefinition_level_histogram().get(level) == 0)
                || ((counts != null && counts.isSetNull_count())
                        ? counts.getNull_count() == 0
                        : pages.ruleOutNullsIn(stored));
    }

    /** @param level the definition level of a value for which the group is there */
    private void readMembers(SchemaElement group, int parent, int level) throws TException {
        Type kind = typeOf(group);
        for (int left = group.getNum_children(); left > 0; left--) {
            SchemaElement member = nextElement();
            // Lists and maps have a repeated group around their members, which is no column.
            boolean isWrapper = member.getRepetition_type() == FieldRepetitionType.REPEATED
                    && (Footers.MAP.equals(kind) || (Footers.LIST.equals(kind) && member.getNum_children() == 1))
                    && !member.isSetField_id();
            int index = isWrapper
                    ? parent
                    : columns.add(
                            parent,
                            member.getName(),
                            member.isSetField_id() ? member.getField_id() : null,
                            typeOf(member));
            int firstLeaf = leaves;
            if (member.isSetType()) {
                leaves++;
            } else {
                readMembers(
                        member, index, member.getRepetition_type() == FieldRepetitionType.REQUIRED ? level : level + 1);
            }
            checkArgument(leaves > firstLeaf, "A group has no members");
            if (member.getRepetition_type() == FieldRepetitionType.OPTIONAL) {
                optional.add(new OptionalColumn(index, firstLeaf, leaves, level));
            }
        }
    }

    private SchemaElement nextElement() throws TException {
        SchemaElement element = new SchemaElement();
        element.read(footer);
        return element;
    }

    private void skipTo(short id) throws TException {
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
