package io.waybill.tables.commit.definition;

import io.waybill.tables.Refusal;
import io.waybill.tables.commit.delta.SentSnapshot;
import io.waybill.tables.state.Definition;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.util.JsonUtil;

/**
 * The ids that a request chose for its new schemas, partition specs and sort orders. Iceberg's builder gives another to
 * one whose id a rival has taken, as happens to a REPLACE TABLE, which asserts little. Files that carry the chosen id
 * would then be read with the rival's definition.
 */
public final class ChosenIds {
    private final Definition table;
    private final Set<Integer> lostSchemas = new HashSet<>();
    private final Set<Integer> lostSpecs = new HashSet<>();
    private final Set<Integer> lostOrders = new HashSet<>();

    /** @param table with all of the request's updates applied */
    public ChosenIds(Definition table) {
        this.table = table;
    }

    /** Takes the request's updates in order, and refuses one that names an id which was lost. */
    public void check(MetadataUpdate update) {
        switch (update) {
            case MetadataUpdate.AddSchema add -> {
                Schema holder = table.schema(add.schema().schemaId());
                if (holder != null && !holder.sameSchema(add.schema())) {
                    lostSchemas.add(holder.schemaId());
                }
            }
            case MetadataUpdate.AddPartitionSpec add -> {
                PartitionSpec holder = table.metadata().spec(add.spec().specId());
                if (holder != null
                        && !holder.compatibleWith(Refusal.ifInvalid(
                                () -> add.spec().bind(table.metadata().schema(), true)))) {
                    lostSpecs.add(holder.specId());
                }
            }
            case MetadataUpdate.AddSortOrder add -> {
                int id = JsonUtil.parse(
                        SortOrderParser.toJson(add.sortOrder()), json -> JsonUtil.getInt("order-id", json));
                SortOrder holder = table.metadata().sortOrdersById().get(id);
                if (holder != null && !SortOrderParser.toJson(holder).equals(SortOrderParser.toJson(add.sortOrder()))) {
                    lostOrders.add(id);
                }
            }
            case MetadataUpdate.SetCurrentSchema set -> refuse("schema", lostSchemas, id -> id == set.schemaId());
            case MetadataUpdate.SetDefaultPartitionSpec set ->
                refuse("partition spec", lostSpecs, id -> id == set.specId());
            case MetadataUpdate.SetDefaultSortOrder set ->
                refuse("sort order", lostOrders, id -> id == set.sortOrderId());
            default -> {}
        }
    }

    /** The same for a snapshot. */
    public void check(SentSnapshot snapshot) {
        refuse(
                "schema",
                lostSchemas,
                id -> Integer.valueOf(id).equals(snapshot.sent().schemaId()));
        refuse("partition spec", lostSpecs, snapshot::usesSpec);
        refuse("sort order", lostOrders, snapshot::usesSortOrder);
    }

    private static void refuse(String kind, Set<Integer> lost, IntPredicate isNamed) {
        for (int id : lost) {
            if (isNamed.test(id)) {
                throw Refusal.conflict(
                        "The commit adds a %s as number %d, which another %1$s has taken".formatted(kind, id));
            }
        }
    }
}
