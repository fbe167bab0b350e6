package io.waybill.tables.state;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;

/**
 * One thing that a change did besides adding snapshots, as events and a table's history show it. It is found by comparing
 * two versions, so it does not depend on how an engine words its request.
 *
 * @param subject the column, property or ref, or empty
 * @param value what it became, or empty
 */
public record Alteration(String action, String subject, String value) {
    /** Each event is kept for a day, so a change of a very wide table is described in part. */
    private static final int MOST_STORED = 100;

    private static final int LONGEST_TEXT = 1024;
    private static final String OF_COLUMN = "-column";

    boolean isOfColumn() {
        return action.endsWith(OF_COLUMN);
    }

    /** Dropped columns come first, so that they are the last to be cut from a long list. */
    static List<Alteration> between(TableMetadata before, TableMetadata after) {
        List<Alteration> all = new ArrayList<>();
        if (before.currentSchemaId() != after.currentSchemaId()) {
            all.addAll(ofColumns(before.schema(), after.schema()));
        }
        Map<String, Function<TableMetadata, Object>> settings = new TreeMap<>(Map.of(
                "set-default-spec", TableMetadata::defaultSpecId,
                "set-default-sort-order", TableMetadata::defaultSortOrderId,
                "set-identifier-fields", table -> new TreeSet<>(table.schema().identifierFieldIds()),
                "set-location", TableMetadata::location,
                "upgrade-format-version", TableMetadata::formatVersion));
        settings.forEach((action, setting) -> {
            if (!setting.apply(before).equals(setting.apply(after))) {
                all.add(new Alteration(action, "", setting.apply(after).toString()));
            }
        });
        all.addAll(ofProperties(before.properties(), after.properties()));
        return all;
    }

    /** Values are left out, so that a secret which was set by mistake is gone once its property is. */
    public static List<Alteration> ofProperties(Map<String, String> before, Map<String, String> after) {
        MapDifference<String, String> difference = Maps.difference(before, after);
        List<Alteration> all = new ArrayList<>();
        new TreeSet<>(difference.entriesOnlyOnLeft().keySet())
                .forEach(name -> all.add(new Alteration("remove-property", name, "")));
        new TreeSet<>(Sets.difference(
                        after.keySet(), difference.entriesInCommon().keySet()))
                .forEach(name -> all.add(new Alteration("set-property", name, "")));
        return all;
    }

    public static Packer write(List<Alteration> all, Packer out) {
        out.number(Math.min(all.size(), MOST_STORED + 1));
        for (Alteration one : all.subList(0, Math.min(all.size(), MOST_STORED))) {
            one.write(out);
        }
        if (all.size() > MOST_STORED) {
            new Alteration("more", "", Integer.toString(all.size() - MOST_STORED)).write(out);
        }
        return out;
    }

    private void write(Packer out) {
        out.text(action).text(shortened(subject)).text(shortened(value));
    }

    public static List<Alteration> read(Unpacker in) {
        List<Alteration> all = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            all.add(new Alteration(in.text(), in.text(), in.text()));
        }
        return all;
    }

    /** Adds them to an object as its {@code changes}, if there are any. */
    public static void describe(List<Alteration> all, ObjectNode holder) {
        if (all.isEmpty()) {
            return;
        }
        ArrayNode list = holder.putArray("changes");
        for (Alteration one : all) {
            ObjectNode json = list.addObject().put("action", one.action);
            if (!one.subject.isEmpty()) {
                json.put("subject", one.subject);
            }
            if (!one.value.isEmpty()) {
                json.put("value", one.value);
            }
        }
    }

    private static List<Alteration> ofColumns(Schema before, Schema after) {
        Map<Integer, NestedField> old = new TreeMap<>(TypeUtil.indexById(before.asStruct()));
        Map<Integer, NestedField> now = new TreeMap<>(TypeUtil.indexById(after.asStruct()));
        List<Alteration> all = new ArrayList<>();
        Sets.difference(old.keySet(), now.keySet())
                .forEach(id -> all.add(new Alteration("drop" + OF_COLUMN, before.findColumnName(id), "")));
        now.forEach((id, field) -> {
            NestedField was = old.get(id);
            String name = after.findColumnName(id);
            if (was != null && !was.name().equals(field.name())) {
                all.add(new Alteration("rename" + OF_COLUMN, before.findColumnName(id), name));
            }
            if (was == null || !isAlike(was, field)) {
                all.add(new Alteration((was == null ? "add" : "alter") + OF_COLUMN, name, typeOf(field)));
            }
        });
        return all;
    }

    private static boolean isAlike(NestedField one, NestedField other) {
        return typeOf(one).equals(typeOf(other))
                && Objects.equals(one.doc(), other.doc())
                && Objects.equals(one.writeDefault(), other.writeDefault());
    }

    /** The fields of a nested type are columns of their own. */
    private static String typeOf(NestedField field) {
        String type = switch (field.type().typeId()) {
            case STRUCT -> "struct";
            case LIST -> "list";
            case MAP -> "map";
            default -> field.type().toString();
        };
        return (field.isRequired() ? "required " : "optional ") + type;
    }

    private static String shortened(String text) {
        return text.codePointCount(0, text.length()) <= LONGEST_TEXT
                ? text
                : text.substring(0, text.offsetByCodePoints(0, LONGEST_TEXT)) + "...";
    }
}
