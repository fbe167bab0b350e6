package io.waybill.tables.commit.schema;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.waybill.protocol.Promotions;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.footer.Footers;
import io.waybill.tables.state.Draft;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a request's new files if they were written with {@link FormerTypes} that the table cannot read. Only a file
 * itself can tell: Iceberg's library gives a snapshot and its manifests the schema that the table has at the commit,
 * whichever the rows were written with. A table that has lost no type reads no file.
 */
public final class NewFileTypes {
    private final Warehouse warehouse;
    private final Supplier<Stream<String>> paths;

    /** By path, the file's columns that have one of the {@link #sought} types. */
    private final Map<String, Map<Integer, Type>> found = new ConcurrentHashMap<>();

    private @Nullable SetMultimap<Integer, Type> sought;

    /** @param paths the request's new data files and equality deletes */
    public NewFileTypes(Warehouse warehouse, Supplier<Stream<String>> paths) {
        this.warehouse = warehouse;
        this.paths = paths;
    }

    /** Reads each file once, which is best done before the table is locked. */
    public void read(Draft draft) {
        SetMultimap<Integer, Type> former = FormerTypes.before(draft);
        if (!former.equals(sought)) {
            found.clear();
            sought = former;
        }
        if (!former.isEmpty() && warehouse.checksDataFiles()) {
            List<String> unread = paths.get()
                    .filter(path -> !found.containsKey(path) && warehouse.contains(path))
                    .toList();
            Interner<Map<Integer, Type>> alike = Interners.newStrongInterner();
            warehouse.parallel().forEach(unread, path -> found.put(path, alike.intern(formerIn(path, former))));
        }
    }

    /** @param draft with all updates applied */
    public void require(Draft draft) {
        read(draft);
        TableMetadata table = draft.definition().metadata();
        found.forEach((path, types) -> Promotions.misread(types, table.schema(), table)
                .ifPresent(how -> {
                    throw Refusal.badRequest(
                            "In %s, %s. Load the table, and write the rows again".formatted(path, how));
                }));
    }

    /** Any other odd type is a writer's own way to store a value, such as a string without its annotation. */
    private Map<Integer, Type> formerIn(String path, SetMultimap<Integer, Type> former) {
        return Map.copyOf(Maps.filterEntries(
                Footers.typesIn(path, warehouse),
                column -> former.get(column.getKey()).stream()
                        .anyMatch(type -> Promotions.widens(column.getValue(), type))));
    }
}
