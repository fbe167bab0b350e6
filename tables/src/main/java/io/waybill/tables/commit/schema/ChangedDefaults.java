package io.waybill.tables.commit.schema;

import static java.util.Objects.requireNonNullElse;

import io.waybill.tables.files.Warehouse;
import io.waybill.tables.footer.Footer;
import io.waybill.tables.footer.Footers;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.state.Definition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;

/** The rows of a file that lacks one of these columns have taken their value from an initial default that has changed. */
record ChangedDefaults(Set<Integer> columns) implements Misreading {
    /**
     * @param former the schema by which some files were read. For a column that it lacks, they got the default with which
     *     that was added
     * @param lastColumnId any higher one is new, so no file has been read by it
     */
    static Optional<Misreading> since(Schema former, int lastColumnId, Definition table) {
        Schema current = table.metadata().schema();
        if (table.formatVersion() < 3 || former.sameSchema(current)) {
            return Optional.empty();
        }
        Map<Integer, NestedField> now = new HashMap<>(TypeUtil.indexById(current.asStruct()));
        now.keySet().removeIf(id -> id > lastColumnId);
        Map<Integer, NestedField> then = new HashMap<>();
        if (now.keySet().stream().anyMatch(id -> former.findField(id) == null)) {
            table.schemas().forEach(older -> then.putAll(TypeUtil.indexById(older.asStruct())));
        }
        then.putAll(TypeUtil.indexById(former.asStruct()));
        now.values().removeIf(column -> isKept(then.getOrDefault(column.fieldId(), column), column));
        return now.isEmpty() ? Optional.empty() : Optional.of(new ChangedDefaults(new TreeSet<>(now.keySet())));
    }

    /** Java widens a float's default by its bits, and PyIceberg by its digits. */
    static boolean isKept(NestedField then, NestedField now) {
        Literal<?> old = then.initialDefaultLiteral();
        Literal<?> current = now.initialDefaultLiteral();
        if (old == null || current == null) {
            return old == null && current == null;
        }
        return current.equals(then.type().equals(now.type()) ? old : old.to(now.type()))
                || (old.value() instanceof Float single && current.value().equals(Double.valueOf(single.toString())));
    }

    @Override
    public Optional<String> findIn(Manifest manifest, Definition table, Warehouse warehouse) {
        List<String> uncounted = LiveFiles.pathsIn(manifest, table, warehouse, file -> !countsValues(file));
        return new Footers(warehouse)
                .of(uncounted.stream()).keySet().stream()
                        .flatMap(footer -> findIn(footer, table.metadata()).stream())
                        .findFirst();
    }

    @Override
    public Optional<String> assumeOfEncrypted(Definition table) {
        return findIn(Footers.OPAQUE, table.metadata());
    }

    private boolean countsValues(ContentFile<?> file) {
        return requireNonNullElse(file.valueCounts(), Map.of()).keySet().containsAll(columns);
    }

    /** A member of a struct that the file lacks altogether has no value, whatever its default. */
    private Optional<String> findIn(Footer footer, TableMetadata table) {
        Set<Integer> stored = footer.nulls(() -> Footers.mappingOf(table)).keySet();
        Map<Integer, Integer> parents = TypeUtil.indexParents(table.schema().asStruct());
        return columns.stream()
                .filter(id -> !stored.contains(id) && !MissingValues.isInPartitions(id, table))
                .filter(id -> footer.isOpaque() || !parents.containsKey(id) || stored.contains(parents.get(id)))
                .findFirst()
                .map(id -> "column %s takes its value from an initial default that has changed"
                                .formatted(table.schema().findColumnName(id))
                        + ". Give the column its first default, write the rows again, or keep them under a tag");
    }
}
