package io.waybill.tables.commit.definition;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import io.waybill.tables.commit.compat.LooseJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdateParser;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Applies the updates of a table's definition with Iceberg's builder, and makes up for what the protocol allows and the
 * builder does not: adding a schema, spec or order that the table once had, and leaving ids to the catalog.
 */
public final class Redefinition {
    private static final int LAST_ADDED = -1;

    /** The last partition field's id, before there is any. */
    private static final int NO_FIELDS = 999;

    private final List<Schema> earlierSchemas = new ArrayList<>();
    private final List<PartitionSpec> earlierSpecs = new ArrayList<>();
    private final List<SortOrder> earlierOrders = new ArrayList<>();
    private final TableMetadata.Builder builder;
    private final int formatVersion;
    private int lastPartitionId;
    private final Ids schemaIds;
    private final Ids specIds;
    private final Ids orderIds;

    private Redefinition(@Nullable TableMetadata before, int formatVersion) {
        if (before != null) {
            earlierSchemas.addAll(before.schemas());
            earlierSpecs.addAll(before.specs());
            earlierOrders.addAll(before.sortOrders());
        }
        this.schemaIds = new Ids("schema", 0, Lists.transform(earlierSchemas, Schema::schemaId));
        this.specIds = new Ids("partition spec", 0, Lists.transform(earlierSpecs, PartitionSpec::specId));
        this.orderIds = new Ids("sort order", 1, Lists.transform(earlierOrders, SortOrder::orderId));
        this.formatVersion = formatVersion;
        this.builder = before == null ? TableMetadata.buildFromEmpty(formatVersion) : TableMetadata.buildFrom(before);
        this.lastPartitionId = before == null ? NO_FIELDS : before.lastAssignedPartitionId();
    }

    /** @param before null for a new table */
    public static TableMetadata apply(@Nullable TableMetadata before, int formatVersion, List<MetadataUpdate> updates) {
        Redefinition redefinition = new Redefinition(before, formatVersion);
        updates.forEach(redefinition::apply);
        List.of(redefinition.schemaIds, redefinition.specIds, redefinition.orderIds)
                .forEach(Ids::requireDefault);
        TableMetadata after = requireNonNull(
                redefinition.builder.build(), "A new table needs a schema, a spec, a sort order and a location");
        checkArgument(before == null || after.uuid().equalsIgnoreCase(before.uuid()), "A table's UUID cannot change");
        return after;
    }

    private void apply(MetadataUpdate update) {
        switch (update) {
            case MetadataUpdate.AddSchema add -> {
                add.applyTo(builder);
                schemaIds.add(earlierId(add.schema()));
            }
            case MetadataUpdate.AddPartitionSpec add -> {
                withFieldIds(add).applyTo(builder);
                specIds.add(earlierSpecId(json(PartitionSpecParser.toJson(add.spec()))));
            }
            case MetadataUpdate.AddSortOrder add -> {
                add.applyTo(builder);
                JsonNode order = json(SortOrderParser.toJson(add.sortOrder()));
                orderIds.add(
                        order.path("fields").isEmpty()
                                ? Optional.of(SortOrder.unsorted().orderId())
                                : earlierOrderId(order));
            }
            case MetadataUpdate.SetCurrentSchema set -> builder.setCurrentSchema(schemaIds.chosen(set.schemaId()));
            case MetadataUpdate.SetDefaultPartitionSpec set ->
                builder.setDefaultPartitionSpec(specIds.chosen(set.specId()));
            case MetadataUpdate.SetDefaultSortOrder set ->
                builder.setDefaultSortOrder(orderIds.chosen(set.sortOrderId()));
            case MetadataUpdate.RemoveSchemas remove -> {
                remove.applyTo(builder);
                schemaIds.present.removeAll(remove.schemaIds());
                earlierSchemas.removeIf(earlier -> remove.schemaIds().contains(earlier.schemaId()));
            }
            case MetadataUpdate.RemovePartitionSpecs remove -> {
                remove.applyTo(builder);
                specIds.present.removeAll(remove.specIds());
                earlierSpecs.removeIf(earlier -> remove.specIds().contains(earlier.specId()));
            }
            default -> update.applyTo(builder);
        }
    }

    private Optional<Integer> earlierId(Schema sent) {
        return earlierSchemas.stream()
                .filter(sent::sameSchema)
                .map(Schema::schemaId)
                .findFirst();
    }

    private Optional<Integer> earlierSpecId(JsonNode sent) {
        return earlierSpecs.stream()
                .filter(known ->
                        lessIds(json(PartitionSpecParser.toJson(known))).equals(lessIds(sent)))
                .map(PartitionSpec::specId)
                .findFirst();
    }

    private Optional<Integer> earlierOrderId(JsonNode sent) {
        return earlierOrders.stream()
                .filter(known -> lessIds(json(SortOrderParser.toJson(known))).equals(lessIds(sent)))
                .map(SortOrder::orderId)
                .findFirst();
    }

    /** A field keeps the id that it had in an earlier spec, and never takes another's. */
    private MetadataUpdate withFieldIds(MetadataUpdate.AddPartitionSpec add) {
        JsonNode update = json(MetadataUpdateParser.toJson(add));
        int position = 0;
        for (JsonNode field : update.at("/spec/fields")) {
            position++;
            if (field.path("field-id").asInt() == LooseJson.NO_ID) {
                int id = formatVersion == 1
                        ? NO_FIELDS + position
                        : earlierFieldId(field).orElse(lastPartitionId + 1);
                ((ObjectNode) field).put("field-id", id);
            }
            lastPartitionId = Math.max(lastPartitionId, field.path("field-id").asInt());
        }
        return MetadataUpdateParser.fromJson(update);
    }

    private Optional<Integer> earlierFieldId(JsonNode sent) {
        return earlierSpecs.stream()
                .flatMap(known -> known.fields().stream())
                .filter(field -> field.sourceId() == sent.path("source-id").asInt()
                        && field.transform()
                                .toString()
                                .equals(sent.path("transform").asText()))
                .map(PartitionField::fieldId)
                .findFirst();
    }

    /** What Iceberg compares to tell whether two specs, or two orders, are the same. */
    private static List<ObjectNode> lessIds(JsonNode specOrOrder) {
        return specOrOrder
                .path("fields")
                .valueStream()
                .map(field -> field.<ObjectNode>deepCopy().<ObjectNode>without("field-id"))
                .toList();
    }

    private static JsonNode json(String text) {
        return JsonUtil.parse(text, node -> node);
    }

    /** The ids of one kind, as the builder gives them out. It does not check that a new default is among them. */
    private static final class Ids {
        private final String kind;
        private final int first;
        private final SortedSet<Integer> present;
        private Optional<Integer> same = Optional.empty();
        private @Nullable Integer lastAdded;
        private @Nullable Integer newDefault;

        Ids(String kind, int first, List<Integer> earlier) {
            this.kind = kind;
            this.first = first;
            this.present = new TreeSet<>(earlier);
        }

        /** @param same the id that it must have, which is an equal one's */
        void add(Optional<Integer> same) {
            this.same = same;
            lastAdded = same.orElse(present.isEmpty() ? first : present.last() + 1);
            present.add(lastAdded);
        }

        int chosen(int id) {
            newDefault = id == LAST_ADDED ? lastAdded : Integer.valueOf(id);
            return id == LAST_ADDED ? same.orElse(LAST_ADDED) : id;
        }

        void requireDefault() {
            checkArgument(
                    newDefault == null || present.contains(newDefault),
                    "Cannot set the default to unknown %s: %s. It was never added, or has been removed",
                    kind,
                    newDefault);
        }
    }
}
