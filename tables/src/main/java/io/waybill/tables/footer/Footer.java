package io.waybill.tables.footer;

import io.waybill.tables.memory.Reservation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * What a file says of its columns. One that is missing, encrypted or not understood shows none.
 *
 * @param columns each after its parent
 * @param nullable by index, those that the file neither requires nor shows to be free of nulls
 * @param lacksBounds whether a row group of a Parquet file has values in a column, and no bounds for them
 * @param isOfDeletes whether it has the mark that Iceberg's library gives delete files, or a column of position deletes
 */
public record Footer(List<Column> columns, BitSet nullable, boolean lacksBounds, boolean isOfDeletes) {
    /** The parent of a top-level column. */
    public static final int ROOT = -1;

    /** @param type of a nested one, only the kind counts */
    public record Column(
            int parent,
            String name,
            @Nullable Integer id,
            @Nullable Type type) {
        public long heapBytes() {
            return 150 + 2L * name.length();
        }
    }

    public boolean isOpaque() {
        return columns.isEmpty();
    }

    /** Readers turn to the name mapping only for a file that has no field id at all. */
    public boolean hasIds() {
        return columns.stream().anyMatch(column -> column.id != null);
    }

    /** By field id. A file that has no ids takes them from the mapping. */
    public Map<Integer, Type> types(Supplier<NameMapping> mapping) {
        return byId(mapping, index -> columns.get(index).type);
    }

    /** By field id likewise, whether the column may hold nulls. */
    public Map<Integer, Boolean> nulls(Supplier<NameMapping> mapping) {
        return byId(mapping, nullable::get);
    }

    private <T> Map<Integer, T> byId(Supplier<NameMapping> mapping, IntFunction<@Nullable T> valueAt) {
        IntFunction<@Nullable Integer> idAt = hasIds() ? index -> columns.get(index).id : mappedIds(mapping.get())::get;
        Map<Integer, T> values = new HashMap<>();
        for (int index = 0; index < columns.size(); index++) {
            Integer id = idAt.apply(index);
            T value = valueAt.apply(index);
            if (id != null && value != null) {
                values.put(id, value);
            }
        }
        return values;
    }

    /** By index. */
    private Map<Integer, Integer> mappedIds(NameMapping mapping) {
        Map<Integer, Integer> ids = new HashMap<>();
        Map<Integer, MappedFields> members = new HashMap<>(Map.of(ROOT, mapping.asMappedFields()));
        for (int index = 0; index < columns.size(); index++) {
            MappedFields siblings = members.get(columns.get(index).parent);
            Integer id = siblings == null ? null : siblings.id(columns.get(index).name);
            if (siblings != null && id != null) {
                ids.put(index, id);
                members.put(index, siblings.field(id).nestedMapping());
            }
        }
        return ids;
    }

    static final class Builder {
        private final List<Column> columns = new ArrayList<>();
        private final BitSet nullable = new BitSet();
        private boolean lacksBounds;
        private boolean isOfDeletes;

        /** Returns its index. */
        int add(int parent, String name, @Nullable Integer id, @Nullable Type type) {
            columns.add(new Column(parent, mappedName(parent, name), id, type));
            Reservation.take(columns.getLast().heapBytes());
            isOfDeletes |= id != null && id == MetadataColumns.DELETE_FILE_POS.fieldId();
            return columns.size() - 1;
        }

        /** A name mapping has its own names for the members of lists and maps. */
        private String mappedName(int parent, String name) {
            Type kind = parent == ROOT ? null : columns.get(parent).type;
            if (Footers.MAP.equals(kind)) {
                return columns.size() == parent + 1 ? "key" : "value";
            }
            return Footers.LIST.equals(kind) ? "element" : name;
        }

        void setNullable(int index, boolean mayHoldNulls) {
            nullable.set(index, mayHoldNulls);
        }

        void noteMissingBounds() {
            lacksBounds = true;
        }

        /** For each key of the metadata that its writer added. */
        void noteKey(String key) {
            isOfDeletes |= key.equals("delete-type");
        }

        Footer build() {
            return new Footer(columns, nullable, lacksBounds, isOfDeletes);
        }
    }
}
