package io.waybill.catalog.owner;

import io.waybill.tables.commit.Change;
import org.apache.iceberg.catalog.TableIdentifier;

/** A change to the table that has a name. */
public record TableChange(TableIdentifier name, Naming naming, Change change) {
    /** What happens to the name. */
    public enum Naming {
        KEEP,
        /** It must be free, and goes to a new table. */
        CREATE,
        /** The same, as the requirement of a commit. */
        ASSERT_CREATE,
        /** It goes to a new table, and any table that had it is dropped. */
        TAKE_OVER,
        /** The table is dropped with this version. */
        RELEASE
    }
}
