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
        /** Like {@link #CREATE}, but asked for by a commit's {@code assert-create} requirement. */
        ASSERT_CREATE,
        /** It goes to a new table, and any table that had it is dropped. */
        TAKE_OVER,
        /** It is a mirror's, and goes to a new table. */
        CUT_OVER,
        /** The table is dropped with this version. */
        RELEASE
    }
}
