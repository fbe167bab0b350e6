package io.waybill.tables.commit.schema;

import static java.util.Objects.requireNonNull;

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
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a request's new files if they were written with {@link FormerTypes} that the table cannot read, or leave a
 * column that has become required without a value. Only a file itself can tell:
 * Iceberg's library gives a snapshot and its manifests the schema that the table has at the commit,
 * whichever the rows were written with. A table that has lost no type reads no file.
 */
public final class NewFileTypes {
    private final Warehouse warehouse;
    private final Supplier<Stream<String>> paths;
    private final Supplier<Stream<String>> dataPaths;

    /** By path, the file's columns that have one of the {@link #sought} types. */
    private final Map<String, Map<Integer, Type>> found = new ConcurrentHashMap<>();

    /** By path, a data file's columns, and whether each has become required and yet holds nulls. */
    private final Map<String, Map<Integer, Boolean>> nulls = new ConcurrentHashMap<>();

    private @Nullable SetMultimap<Integer, Type> sought;

    /**
     * @param paths the request's new data files and equality deletes
     * @param dataPaths the data files alone
     */
    public NewFileTypes(Warehouse warehouse, Supplier<Stream<String>> paths, Supplier<Stream<String>> dataPaths) {
        this.warehouse = warehouse;
        this.paths = paths;
        this.dataPaths = dataPaths;
    }

    /** Reads each file once, which is best done before the table is locked. */
    public void read(Draft draft) {
        SetMultimap<Integer, Type> former = FormerTypes.before(draft);
        if (!former.equals(sought)) {
            found.clear();
            nulls.clear();
            sought = former;
        }
        if (!former.values().stream().allMatch(FormerTypes.NULL::equals)) {
            readEach(paths.get(), found, path -> formerIn(path, former));
        }
        if (former.containsValue(FormerTypes.NULL)) {
            readEach(
                    dataPaths.get(),
                    nulls,
                    path -> Map.copyOf(Maps.transformEntries(
                            Footers.nullsIn(path, warehouse),
                            (id, hasNulls) -> requireNonNull(hasNulls) && former.containsEntry(id, FormerTypes.NULL))));
        }
    }

    private <T> void readEach(Stream<String> files, Map<String, T> results, Function<String, T> reader) {
        if (warehouse.checksDataFiles()) {
            List<String> unread = files.filter(path -> !results.containsKey(path) && warehouse.contains(path))
                    .toList();
            Interner<T> alike = Interners.newStrongInterner();
            warehouse.parallel().forEach(unread, path -> results.put(path, alike.intern(reader.apply(path))));
        }
    }

    /** @param draft with all updates applied */
    public void require(Draft draft) {
        read(draft);
        TableMetadata table = draft.definition().metadata();
        found.forEach((path, types) ->
                Promotions.misread(types, table.schema(), table).ifPresent(how -> refuse(path, how)));
        SetMultimap<Integer, Type> former = requireNonNull(sought);
        Maps.filterValues(nulls, columns -> !columns.isEmpty())
                .forEach((path, columns) -> Promotions.unfilled(columns, table.schema())
                        .filter(id -> former.containsEntry(id, FormerTypes.NULL))
                        .filter(id -> columns.containsKey(id) || !isInPartitions(id, table))
                        .findFirst()
                        .ifPresent(id -> refuse(path, Promotions.describeUnfilled(id, table.schema()))));
    }

    /** A file may leave out a column whose value readers take from its partition. */
    private static boolean isInPartitions(int columnId, TableMetadata table) {
        return table.specs().stream().allMatch(spec -> spec.identitySourceIds().contains(columnId));
    }

    private static void refuse(String path, String how) {
        throw Refusal.badRequest("In %s, %s. Load the table, and write the rows again".formatted(path, how));
    }

    /** Any other odd type is a writer's own way to store a value, such as a string without its annotation. */
    private Map<Integer, Type> formerIn(String path, SetMultimap<Integer, Type> former) {
        return Map.copyOf(Maps.filterEntries(
                Footers.typesIn(path, warehouse),
                column -> former.get(column.getKey()).stream()
                        .anyMatch(type -> Promotions.widens(column.getValue(), type))));
    }
}
