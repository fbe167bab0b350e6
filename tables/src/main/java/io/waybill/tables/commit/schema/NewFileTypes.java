package io.waybill.tables.commit.schema;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.waybill.protocol.Promotions;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.AppendOnly;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.footer.Footer;
import io.waybill.tables.footer.Footers;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.SnapshotInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a request's new files unless they show that they have none of the {@link FormerTypes} that the table cannot
 * read, and a value in each column that has become required. Only a file itself can tell: Iceberg's library gives a
 * snapshot and its manifests the schema that the table has at the commit, whichever the rows were written with. A table
 * that has lost no type reads only appenders' files.
 */
public final class NewFileTypes {
    private final Footers footers;
    private final Supplier<Stream<String>> paths;
    private final Supplier<Stream<String>> dataPaths;

    /**
     * @param paths the request's new data files and equality deletes
     * @param dataPaths the data files alone
     */
    public NewFileTypes(Warehouse warehouse, Supplier<Stream<String>> paths, Supplier<Stream<String>> dataPaths) {
        this.footers = new Footers(warehouse);
        this.paths = warehouse.checksDataFiles() ? paths : Stream::empty;
        this.dataPaths = warehouse.checksDataFiles() ? dataPaths : Stream::empty;
    }

    /** Reads each file once, which is best done before the table is locked. */
    public void read(Draft draft) {
        SetMultimap<Integer, Type> former = FormerTypes.unreadableIn(draft);
        if (former.isEmpty()) {
            return;
        }
        Set<Integer> required = removeNulls(former);
        if (!former.isEmpty()) {
            var _ = allFooters(former, draft.definition().metadata());
        }
        if (!required.isEmpty()) {
            var _ = dataFooters(required, draft.definition().metadata());
        }
    }

    /** Returns the columns that have become required, and leaves the other losses. */
    private static Set<Integer> removeNulls(SetMultimap<Integer, Type> lost) {
        Set<Integer> required = Set.copyOf(
                Multimaps.filterValues(lost, FormerTypes.NULL::equals).keySet());
        required.forEach(id -> lost.remove(id, FormerTypes.NULL));
        return required;
    }

    private Map<Footer, String> allFooters(SetMultimap<Integer, Type> lost, TableMetadata table) {
        Map<Integer, Types.FixedType> fixed = new HashMap<>();
        lost.forEach((id, former) -> {
            if (former.equals(Types.BinaryType.get()) && table.schema().findType(id) instanceof Types.FixedType type) {
                fixed.put(id, type);
            }
        });
        return footers.withLengths(paths.get(), fixed);
    }

    private Map<Footer, String> dataFooters(Set<Integer> required, TableMetadata table) {
        MissingValues missing = new MissingValues(required);
        return footers.withNulls(
                dataPaths.get(), footer -> missing.findIn(footer, table).isPresent());
    }

    /** @param schemaId the one with which an append says that its files were written */
    public void require(Draft draft, @Nullable Integer schemaId) {
        Definition table = draft.definition();
        require(draft, MissingValues.unknownTo(SnapshotSchema.of(schemaId, table), table));
    }

    /**
     * For the files of some snapshots. They also need values in the columns that were required already and that
     * their own schemas do not require, as after a register.
     *
     * @param draft with all updates applied
     * @param before null for a new table
     */
    public void require(Draft draft, Collection<SnapshotInfo> sent, @Nullable Definition before) {
        Definition table = draft.definition();
        Set<Integer> required = new HashSet<>();
        for (SnapshotInfo snapshot : sent) {
            for (int id : MissingValues.unknownTo(SnapshotSchema.of(snapshot, table), table)) {
                if (before != null && MissingValues.isRequired(id, before)) {
                    required.add(id);
                }
            }
        }
        require(draft, required);
    }

    private void require(Draft draft, Set<Integer> alsoRequired) {
        TableMetadata table = draft.definition().metadata();
        SetMultimap<Integer, Type> lost = FormerTypes.unreadableIn(draft);
        Set<Integer> required = lost.isEmpty() ? alsoRequired : Sets.union(removeNulls(lost), alsoRequired);
        if (!lost.isEmpty()) {
            refuseAny(allFooters(lost, table), footer -> misread(footer, lost, table));
        }
        if (!required.isEmpty()) {
            refuseAny(
                    dataFooters(required, table),
                    footer -> new MissingValues(required)
                            .findIn(footer, table)
                            .map(how -> how + ". To restore a sink, first make the column optional"));
        }
    }

    /** For an appender. Readers would fail on any other file, or an engine's expiry would delete it while it is needed. */
    public void requireRows() {
        footers.of(dataPaths.get()).forEach((footer, path) -> {
            if (footer.isOpaque()) {
                throw AppendOnly.refusal(
                        "adds %s, which is missing or is not plain Parquet, ORC or Avro".formatted(path));
            }
            if (footer.isOfDeletes()) {
                throw AppendOnly.refusal("adds the delete file %s as data".formatted(path));
            }
        });
    }

    private static void refuseAny(Map<Footer, String> files, Function<Footer, Optional<String>> faultOf) {
        files.forEach((footer, path) -> faultOf.apply(footer).ifPresent(how -> {
            throw Refusal.badRequest(
                    footer.isOpaque()
                            ? "The catalog cannot read the columns of %s, and must assume that %s. Write it as plain Parquet, ORC or Avro"
                                    .formatted(path, how)
                            : "In %s, %s. Load the table, and write the rows again".formatted(path, how));
        }));
    }

    /** Any other odd type is a writer's own way to store a value, such as a string without its annotation. */
    private static Optional<String> misread(Footer footer, SetMultimap<Integer, Type> lost, TableMetadata table) {
        Map<Integer, Type> suspects = footer.isOpaque()
                ? Maps.toMap(lost.keySet(), id -> lost.get(id).iterator().next())
                : Maps.filterEntries(
                        footer.types(() -> Footers.mappingOf(table)),
                        column -> lost.get(column.getKey()).stream()
                                .anyMatch(type -> Promotions.widens(column.getValue(), type)));
        return Promotions.misread(suspects, table.schema());
    }
}
