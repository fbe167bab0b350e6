package io.waybill.protocol;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Which schemas read the files of another: by the type promotions that engines know, and by which columns they require. */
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

    /** Names a column that a schema would misread in files of the written types, if there is any. */
    public static Optional<String> misread(Map<Integer, Type> written, Schema reader) {
        for (Map.Entry<Integer, Type> column : written.entrySet()) {
            int id = column.getKey();
            Type read = reader.findType(id);
            if (read != null && !widens(column.getValue(), read)) {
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

    /**
     * Whether engines read files of one type as the other. The members of a nested type are columns themselves. Format 3
     * also lets a date become a timestamp, but Iceberg's Java library and Trino fail on such files, and filter them wrongly.
     */
    public static boolean widens(Type from, Type to) {
        return switch (from.typeId()) {
            case UNKNOWN -> true;
            case STRUCT, LIST, MAP, VARIANT -> from.typeId() == to.typeId();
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
}
