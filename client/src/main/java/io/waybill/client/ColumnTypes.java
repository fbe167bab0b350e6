package io.waybill.client;

import static java.util.Objects.requireNonNullElse;

import io.waybill.protocol.Promotions;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.ValidationException;
import org.jspecify.annotations.Nullable;

/**
 * A commit gives its files the schema that the table has by then, and a replace keeps a column's id whatever its new type
 * is. The catalog looks into the files, but cannot if they are encrypted or out of its reach.
 */
final class ColumnTypes {
    /** The columns in which every data file counts no null. Null until there is a file. */
    private @Nullable Set<Integer> filled;

    /** Its counts let a file cross a change to NOT NULL, as a running sink's must. */
    void add(DataFile file) {
        Map<Integer, Long> nulls = requireNonNullElse(file.nullValueCounts(), Map.of());
        filled = filled == null ? new HashSet<>(nulls.keySet()) : filled;
        filled.removeIf(id -> !Objects.equals(nulls.get(id), 0L));
    }

    /** For data files that are not at hand, as those in a manifest. */
    void addUnseen() {
        filled = new HashSet<>();
    }

    /** Refuses to carry new files from one version to another that would misread them. */
    void requireStillRead(TableMetadata then, TableMetadata now) {
        if (!then.schema().sameSchema(now.schema())) {
            Map<Integer, Boolean> nulls = Promotions.nullsOf(then.schema());
            if (filled != null) {
                filled.forEach(id -> nulls.replace(id, false));
            }
            Promotions.misread(Promotions.typesOf(then.schema()), now.schema())
                    .or(() -> Promotions.unfilled(nulls, now.schema())
                            .findFirst()
                            .map(id -> Promotions.describeUnfilled(id, now.schema())))
                    .ifPresent(how -> {
                        throw new ValidationException("The table has changed: %s. Write the files again", how);
                    });
        }
    }
}
