package io.waybill.client;

import io.waybill.protocol.Promotions;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.ValidationException;

/**
 * A commit gives its files the schema that the table has by then, and a replace keeps a column's id whatever its new type
 * is. The catalog looks into the files, but cannot if they are encrypted or out of its reach.
 */
final class ColumnTypes {
    private ColumnTypes() {}

    /** Refuses to carry new files from one version to another that would misread them. */
    static void requireStillRead(TableMetadata then, TableMetadata now) {
        if (!then.schema().sameSchema(now.schema())) {
            Promotions.misread(Promotions.typesOf(then.schema()), now.schema())
                    .or(() -> Promotions.unfilled(Promotions.nullsOf(then.schema()), now.schema())
                            .findFirst()
                            .map(id -> Promotions.describeUnfilled(id, now.schema())))
                    .ifPresent(how -> {
                        throw new ValidationException("The table has changed: %s. Write the files again", how);
                    });
        }
    }
}
