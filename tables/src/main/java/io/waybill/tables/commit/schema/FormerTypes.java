package io.waybill.tables.commit.schema;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.protocol.Promotions;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Encryption;
import io.waybill.tables.footer.Footers;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.RowKind;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * The types that a table's columns have lost other than by a promotion, as in a {@code REPLACE TABLE}. They are kept for
 * good, since a job that was stopped may commit files of such a type at any later time.
 */
final class FormerTypes {
    /** What a column loses by becoming required: the type whose only value is null. */
    static final Type NULL = Types.UnknownType.get();

    private FormerTypes() {}

    /** Those that were lost before this version, and that its schema would misread. */
    static SetMultimap<Integer, Type> unreadableIn(Draft draft) {
        SetMultimap<Integer, Type> types = before(draft);
        types.entries().removeIf(it -> reads(draft.definition().metadata(), it.getKey(), it.getValue()));
        return types;
    }

    private static boolean reads(TableMetadata table, int columnId, Type former) {
        Types.NestedField column = table.schema().findField(columnId);
        return column == null
                || (former.equals(NULL)
                        ? column.isOptional()
                        : Promotions.allows(table, columnId, former, column.type()));
    }

    /** By field id, as of the version before this one. Most tables have none. */
    private static SetMultimap<Integer, Type> before(Draft draft) {
        SetMultimap<Integer, Type> types = LinkedHashMultimap.create();
        byte[] row = draft.lineage().rows().before().get(key(draft));
        if (row != null) {
            for (Unpacker in = new Unpacker(row); in.hasMore(); ) {
                types.put((int) in.number(), Footers.typeNamed(in.text()));
            }
        }
        return types;
    }

    /** Notes those that this version loses, and returns all but {@link #NULL}. */
    static Map<Integer, Type> note(Draft draft, Definition before) {
        if (before.schemaJson().equals(draft.definition().schemaJson())) {
            return Map.of();
        }
        TableMetadata after = draft.definition().metadata();
        Map<Integer, Type> lost = lostBetween(before, after);
        List<Integer> required = Promotions.unfilled(
                        Promotions.nullsOf(before.metadata().schema()), after.schema())
                .toList();
        if (!lost.isEmpty() || !required.isEmpty()) {
            if (Encryption.isOn(before)) {
                int id = lost.isEmpty()
                        ? required.getFirst()
                        : lost.keySet().iterator().next();
                throw Refusal.badRequest(
                        "Column %s of an encrypted table can neither lose its type nor become required, since the catalog could not tell"
                                        .formatted(after.schema().findColumnName(id))
                                + " which files a running job wrote before. Drop it and add one that is optional or has a default, or create a new table");
            }
            SetMultimap<Integer, Type> all = before(draft);
            required.forEach(id -> all.put(id, NULL));
            lost.forEach((id, type) -> all.put(id, Footers.typeNamed(Promotions.nameOf(type))));
            Packer row = new Packer();
            all.forEach((id, type) -> row.number(id).text(Promotions.nameOf(type)));
            draft.lineage().rows().put(key(draft), row.pack());
        }
        return lost;
    }

    /** A dropped column that comes back is held to the newest schema that had it. */
    private static Map<Integer, Type> lostBetween(Definition before, TableMetadata after) {
        Map<Integer, Type> unmatched = Promotions.typesOf(after.schema());
        unmatched.keySet().removeIf(id -> id > before.metadata().lastColumnId());
        Map<Integer, Type> lost = new HashMap<>();
        Iterator<Schema> earlier = Stream.concat(Stream.of(before.metadata().schema()), before.schemas())
                .iterator();
        while (!unmatched.isEmpty() && earlier.hasNext()) {
            Promotions.typesOf(earlier.next()).forEach((id, then) -> {
                Type now = unmatched.remove(id);
                if (now != null && !Promotions.allows(after, id, then, now)) {
                    lost.put(id, then);
                }
            });
        }
        return lost;
    }

    private static byte[] key(Draft draft) {
        return RowKind.FORMER_TYPES.of(draft.tableId()).pack();
    }
}
