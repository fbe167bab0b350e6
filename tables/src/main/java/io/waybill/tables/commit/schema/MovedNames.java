package io.waybill.tables.commit.schema;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.footer.Footer;
import io.waybill.tables.footer.Footers;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.state.Definition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.jspecify.annotations.Nullable;

/**
 * Names that the table's name mapping has taken from their columns. Iceberg's libraries do that when a column gets a name
 * that another has had. The values of an imported file, which has no field ids, then pass to that column.
 *
 * @param former the field id that each name had
 */
record MovedNames(Map<Name, Integer> former, Set<Name> moved) implements Misreading {
    /** The owner's word that imported files are to be read anew, as when their mapping was wrong. */
    private static final String ALLOWED = "waybill.remap.enabled";

    private static final int TOP_LEVEL = -1;

    record Name(int parentId, String text) {
        Name folded() {
            return new Name(parentId, text.toLowerCase(Locale.ROOT));
        }
    }

    static boolean isRemapped(TableMetadata before, TableMetadata after) {
        return !Objects.equals(mappingOf(before), mappingOf(after));
    }

    /**
     * Those that one change of the mapping moves or removes.
     *
     * @param reader the schema by which the files are read
     */
    static Optional<Misreading> between(TableMetadata before, TableMetadata after, Schema reader) {
        String old = mappingOf(before);
        String current = mappingOf(after);
        return old == null || old.equals(current)
                ? Optional.empty()
                : of(idsIn(old), current == null ? Map.of() : idsIn(current), reader, after);
    }

    /** Those that have moved since a snapshot's schema. No earlier mapping is kept, but its names were the schemas'. */
    static Optional<Misreading> since(Schema written, Definition table) {
        String mapping = mappingOf(table.metadata());
        if (mapping == null) {
            return Optional.empty();
        }
        Map<Name, Integer> current = idsIn(mapping);
        Map<Name, Integer> former = idsIn(MappingUtil.create(written));
        table.schemas()
                .filter(older -> older.schemaId() < written.schemaId())
                .forEach(older -> idsIn(MappingUtil.create(older)).forEach(former::putIfAbsent));
        former.keySet().retainAll(current.keySet());
        return of(former, current, table.metadata().schema(), table.metadata());
    }

    /**
     * A name does not count if the reader shows neither the column that had it nor the one that has it. Trino ignores case,
     * and fails if two columns have one name, so it does count if another column has newly got it in another case.
     */
    private static Optional<Misreading> of(
            Map<Name, Integer> former, Map<Name, Integer> current, Schema reader, TableMetadata table) {
        SetMultimap<Name, Integer> given = HashMultimap.create();
        current.forEach((name, id) -> {
            if (!former.containsKey(name)) {
                given.put(name.folded(), id);
            }
        });
        Set<Name> moved = new HashSet<>();
        former.forEach((name, id) -> {
            Integer now = current.get(name);
            if (id.equals(now)
                    ? !Set.of(id).containsAll(given.get(name.folded()))
                    : reader.findField(id) != null || (now != null && reader.findField(now) != null)) {
                moved.add(name);
            }
        });
        Map<Name, Integer> ids = new HashMap<>(current);
        ids.putAll(former);
        return moved.isEmpty() || table.propertyAsBoolean(ALLOWED, false)
                ? Optional.empty()
                : Optional.of(new MovedNames(ids, moved));
    }

    @Override
    public Optional<String> findIn(Manifest manifest, Definition table, Warehouse warehouse) {
        return new Footers(warehouse)
                .of(LiveFiles.pathsIn(manifest, table, warehouse, _ -> true).stream()).keySet().stream()
                        .flatMap(footer -> findIn(footer).stream())
                        .findFirst()
                        .map(name -> """
                                the imported column %s would pass to another column, or to none. Choose another name, or \
                                first run rewrite_data_files with rewrite-all. If that is meant, set %s=true for this change""".formatted(name.text, ALLOWED));
    }

    private Optional<Name> findIn(Footer footer) {
        if (footer.isOpaque()) {
            return moved.stream().findFirst();
        }
        if (footer.hasIds()) {
            return Optional.empty();
        }
        Map<Integer, Integer> idsByIndex = new HashMap<>(Map.of(Footer.ROOT, TOP_LEVEL));
        for (int index = 0; index < footer.columns().size(); index++) {
            Footer.Column column = footer.columns().get(index);
            Integer parentId = idsByIndex.get(column.parent());
            if (parentId != null) {
                Name name = new Name(parentId, column.name());
                if (moved.contains(name)) {
                    return Optional.of(name);
                }
                idsByIndex.put(index, former.get(name));
            }
        }
        return Optional.empty();
    }

    private static @Nullable String mappingOf(TableMetadata table) {
        return table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    }

    /** None if an earlier release stored a mapping that no reader can parse. */
    private static Map<Name, Integer> idsIn(String json) {
        try {
            return idsIn(NameMappingParser.fromJson(json));
        } catch (RuntimeException _) {
            return Map.of();
        }
    }

    private static Map<Name, Integer> idsIn(NameMapping mapping) {
        Map<Name, Integer> ids = new HashMap<>();
        addAll(mapping.asMappedFields(), TOP_LEVEL, ids);
        return ids;
    }

    private static void addAll(@Nullable MappedFields members, int parentId, Map<Name, Integer> ids) {
        if (members != null) {
            for (MappedField member : members.fields()) {
                if (member.id() != null) {
                    member.names().forEach(text -> ids.put(new Name(parentId, text), member.id()));
                    addAll(member.nestedMapping(), member.id(), ids);
                }
            }
        }
    }
}
