package io.waybill.tables.commit.schema;

import static java.util.Objects.requireNonNullElse;

import io.waybill.protocol.Promotions;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.footer.Footer;
import io.waybill.tables.footer.Footers;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.state.Definition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Readers show a null in one of these required columns as zero, and fail on a file that lacks the column. */
record MissingValues(Set<Integer> columns) implements Misreading {
    private static final String ADVICE =
            ". Make the column optional first, write the rows again, or keep them under a tag";

    /** The required columns that files of another schema may leave without a value. */
    static Set<Integer> unknownTo(@Nullable Schema written, Definition table) {
        Schema current = table.metadata().schema();
        return written == null || written.schemaId() == current.schemaId()
                ? Set.of()
                : Promotions.unfilled(Promotions.nullsOf(written), current).collect(Collectors.toSet());
    }

    static boolean isRequired(int columnId, Definition table) {
        var column = table.metadata().schema().findField(columnId);
        return column != null && column.isRequired();
    }

    /** A file may leave out a column whose value readers take from its partition. */
    static boolean isInPartitions(int columnId, TableMetadata table) {
        return table.specs().stream().allMatch(spec -> spec.identitySourceIds().contains(columnId));
    }

    /** Names one of the columns that a file may leave without a value, if there is any. */
    Optional<String> findIn(Footer footer, TableMetadata table) {
        Map<Integer, Boolean> nulls = footer.nulls(() -> Footers.mappingOf(table));
        return (footer.isOpaque() ? columns.stream() : Promotions.unfilled(nulls, table.schema()))
                .filter(columns::contains)
                .filter(id -> nulls.containsKey(id) || !isInPartitions(id, table))
                .findFirst()
                .map(id -> Promotions.describeUnfilled(id, table.schema()));
    }

    @Override
    public Optional<String> findIn(Manifest manifest, Definition table, Warehouse warehouse) {
        List<String> uncounted = LiveFiles.pathsIn(manifest, table, warehouse, file -> !countsNoNulls(file));
        return new Footers(warehouse)
                        .withNulls(
                                uncounted.stream(),
                                footer -> findIn(footer, table.metadata()).isPresent())
                        .keySet()
                        .stream()
                        .flatMap(footer -> findIn(footer, table.metadata()).stream())
                        .findFirst()
                        .map(how -> how + ADVICE);
    }

    @Override
    public Optional<String> assumeOfEncrypted(Definition table) {
        return findIn(Footers.OPAQUE, table.metadata()).map(how -> how + ADVICE);
    }

    private boolean countsNoNulls(ContentFile<?> file) {
        Map<Integer, Long> nulls = requireNonNullElse(file.nullValueCounts(), Map.of());
        return columns.stream().allMatch(id -> Objects.equals(nulls.get(id), 0L));
    }
}
