package io.waybill.protocol;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Which schemas read the files of another: by the table spec's type promotions, and by which columns they require. */
public final class Promotions {
    /** In the message of a 409 for files whose schema does not fit the table's. */
    public static final String SCHEMA_CHANGED = "the schema has changed";

    private Promotions() {}

    /** By field id, nested columns too. */
    public static Map<Integer, Type> typesOf(Schema schema) {
        Map<Integer, Type> types = new TreeMap<>();
        TypeUtil.indexById(schema.asStruct()).forEach((id, column) -> types.put(id, column.type()));
        return types;
    }

    /** Names a column that one of a table's schemas would misread in files of the written types, if there is any. */
    public static Optional<String> misread(Map<Integer, Type> written, Schema reader, TableMetadata table) {
        for (Map.Entry<Integer, Type> column : written.entrySet()) {
            int id = column.getKey();
            Type read = reader.findType(id);
            if (read != null && !allows(table, id, column.getValue(), read)) {
                return Optional.of("column %s was written as %s, which cannot be read as %s"
                        .formatted(reader.findColumnName(id), nameOf(column.getValue()), nameOf(read)));
            }
        }
        return Optional.empty();
    }

    /** By field id, whether files of this schema may have nulls in the column. */
    public static Map<Integer, Boolean> nullsOf(Schema schema) {
        Map<Integer, Boolean> nulls = new TreeMap<>();
        TypeUtil.indexById(schema.asStruct()).forEach((id, column) -> nulls.put(id, column.isOptional()));
        return nulls;
    }

    /**
     * The ids of a schema's required columns that files may leave without a value. Readers show such a null as zero, and
     * fail on a file that lacks the column, unless it has a default or the file lacks its parent too.
     *
     * @param nulls for each column that the files have, whether it may hold nulls
     */
    public static Stream<Integer> unfilled(Map<Integer, Boolean> nulls, Schema reader) {
        Map<Integer, Integer> parents = TypeUtil.indexParents(reader.asStruct());
        return TypeUtil.indexById(reader.asStruct()).values().stream()
                .filter(Types.NestedField::isRequired)
                .filter(column -> {
                    Integer parent = parents.get(column.fieldId());
                    boolean isNeeded =
                            column.initialDefaultLiteral() == null && (parent == null || nulls.containsKey(parent));
                    return nulls.getOrDefault(column.fieldId(), isNeeded);
                })
                .map(Types.NestedField::fieldId)
                .sorted();
    }

    /** Words one of those as {@link #misread} does. */
    public static String describeUnfilled(int columnId, Schema reader) {
        return "column %s is required now, but may have no value".formatted(reader.findColumnName(columnId));
    }

    /** Whether a column of this table may go from one type to the other while it has files. */
    public static boolean allows(TableMetadata table, int columnId, Type from, Type to) {
        if (from.typeId() == TypeID.DATE && to.typeId() != TypeID.DATE) {
            return widens(from, to) && table.formatVersion() >= 3 && !isPartitionedByValue(table, columnId);
        }
        return widens(from, to);
    }

    /** The same in a table that sets no bounds of its own. The members of a nested type are columns themselves. */
    public static boolean widens(Type from, Type to) {
        return switch (from.typeId()) {
            case UNKNOWN -> true;
            case STRUCT, LIST, MAP, VARIANT -> from.typeId() == to.typeId();
            case DATE ->
                to.equals(from)
                        || to.equals(Types.TimestampType.withoutZone())
                        || to.equals(Types.TimestampNanoType.withoutZone());
            default -> to.isPrimitiveType() && TypeUtil.isPromotionAllowed(from, to.asPrimitiveType());
        };
    }

    /** As in the spec, but without the members of a nested type. */
    public static String nameOf(Type type) {
        return switch (type.typeId()) {
            case STRUCT -> "struct";
            case LIST -> "list";
            case MAP -> "map";
            default -> type.toString();
        };
    }

    /** A day's year, month and day stay the same when it becomes a timestamp. Its value and its hash do not. */
    private static boolean isPartitionedByValue(TableMetadata table, int columnId) {
        return table.specs().stream()
                .flatMap(spec -> spec.getFieldsBySourceId(columnId).stream())
                .anyMatch(field -> field.transform().isIdentity()
                        || field.transform().toString().startsWith("bucket"));
    }
}
