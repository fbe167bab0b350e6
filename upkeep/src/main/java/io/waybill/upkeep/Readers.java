package io.waybill.upkeep;

import java.util.Map;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericDataUtil;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.formats.FormatModelRegistry;
import org.apache.iceberg.formats.ReadBuilder;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.PartitionUtil;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.jspecify.annotations.Nullable;

/** Opens data files with Iceberg's generic readers, unless those would give other values than a file holds. */
record Readers(@Nullable NameMapping mapping) {
    /** Makes a reader return a file's own columns of row lineage. No row inherits these. */
    private static final Map<Integer, Long> NO_INHERITANCE = Map.of(
            MetadataColumns.ROW_ID.fieldId(),
            Long.MIN_VALUE,
            MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER.fieldId(),
            Long.MIN_VALUE);

    /** As a scan reads it, but with its deleted rows. */
    CloseableIterable<Record> ofTable(FileScanTask task, InputFile file, Schema columns) {
        return open(task.file().format(), file, columns, PartitionUtil.constantsMap(task, Readers::generic));
    }

    /** With nothing from a manifest. */
    CloseableIterable<Record> ofItself(FileFormat format, InputFile file, Schema columns) {
        return open(format, file, columns, NO_INHERITANCE);
    }

    private CloseableIterable<Record> open(
            FileFormat format, InputFile file, Schema columns, Map<Integer, ?> constants) {
        if (format == FileFormat.PARQUET) {
            return Parquet.read(file)
                    .project(columns)
                    .withNameMapping(mapping)
                    .createReaderFunc(
                            stored -> GenericParquetReaders.buildReader(columns, checked(stored, columns), constants))
                    .build();
        }
        ReadBuilder<Record, Object> reader = FormatModelRegistry.readBuilder(format, Record.class, file);
        return (mapping == null ? reader : reader.withNameMapping(mapping))
                .project(columns)
                .idToConstant(constants)
                .build();
    }

    /** An imported file may have types that Iceberg never writes. Reading a file back cannot show that they were misread. */
    private static MessageType checked(MessageType stored, Schema columns) {
        for (ColumnDescriptor column : stored.getColumns()) {
            PrimitiveType type = column.getPrimitiveType();
            boolean isRead =
                    type.getId() == null || columns.findField(type.getId().intValue()) != null;
            if (isRead && !isReadExactly(type.getLogicalTypeAnnotation())) {
                throw new LeftAlone("Iceberg's readers for Java may misread its column " + type);
            }
        }
        return stored;
    }

    private static boolean isReadExactly(@Nullable LogicalTypeAnnotation annotation) {
        return switch (annotation) {
            case null -> true;
            case IntLogicalTypeAnnotation integer -> integer.isSigned() || integer.getBitWidth() < Integer.SIZE;
            case LogicalTypeAnnotation.StringLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.EnumLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.JsonLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.DecimalLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.DateLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.TimeLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.TimestampLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.UUIDLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.GeometryLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.GeographyLogicalTypeAnnotation _ -> true;
            default -> false;
        };
    }

    /** A partition's value, as a reader would return it. */
    private static @Nullable Object generic(Type type, @Nullable Object value) {
        return value instanceof CharSequence text ? text.toString() : GenericDataUtil.internalToGeneric(type, value);
    }
}
