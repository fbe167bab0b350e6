package io.waybill.tables.commit.append;

import static java.util.Objects.requireNonNullElse;

import io.waybill.tables.Refusal;
import io.waybill.tables.state.Definition;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/** A table's columns and partitions with the types that a writer knew. A column may have been widened or dropped since. */
public final class WritersTypes {
    private final Definition table;
    private final Schema schema;
    private final Map<Integer, PartitionSpec> specs = new ConcurrentHashMap<>();

    /** @param schemaId the writer's schema; the current one stands in if that is not known */
    public WritersTypes(Definition table, @Nullable Integer schemaId) {
        Schema current = table.metadata().schema();
        this.table = table;
        this.schema = schemaId == null || schemaId == current.schemaId()
                ? current
                : requireNonNullElse(table.schema(schemaId), current);
    }

    int formatVersion() {
        return table.formatVersion();
    }

    Schema schema() {
        return schema;
    }

    public PartitionSpec spec(int id) {
        PartitionSpec current = table.metadata().spec(id);
        if (current == null) {
            throw Refusal.badRequest("The table has no partition spec " + id);
        }
        return schema.schemaId() == current.schema().schemaId() && hasSources(schema, current)
                ? current
                : specs.computeIfAbsent(id, _ -> rebind(current));
    }

    /** A column that the writer's schema lacks may be in another, to which the table can return, so its values are kept. */
    private PartitionSpec rebind(PartitionSpec current) {
        Predicate<Schema> hasSources = it -> hasSources(it, current);
        Schema types = hasSources.test(schema)
                ? schema
                : hasSources.test(current.schema())
                        ? current.schema()
                        : table.schemas().filter(hasSources).findFirst().orElse(schema);
        boolean changed = false;
        for (PartitionField field : current.fields()) {
            Type then = types.findType(field.sourceId());
            Type now = current.schema().findType(field.sourceId());
            if (then == null && now != null) {
                return current; // The spec is newer than the writer's schema.
            }
            changed |= !Objects.equals(then, now);
        }
        return changed ? Refusal.ifInvalid(() -> current.toUnbound().bind(types, true)) : current;
    }

    private static boolean hasSources(Schema schema, PartitionSpec spec) {
        for (PartitionField field : spec.fields()) {
            if (schema.findType(field.sourceId()) == null) {
                return false;
            }
        }
        return true;
    }
}
