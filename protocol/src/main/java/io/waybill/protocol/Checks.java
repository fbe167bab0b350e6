package io.waybill.protocol;

import java.util.Locale;

/**
 * The names in a commit's checks, which say what its writer asked Iceberg to validate. The table's owner runs them on the
 * snapshots that follow the one which the commit asserts. A catalog that ignores them finds that assertion false, so it
 * can refuse such a commit but never land it unchecked.
 */
public final class Checks {
    /** The field that holds them, beside a standard commit's requirements and updates. */
    public static final String FIELD = "waybill-checks";

    /** How the message of a 400 begins if a check has found a conflict. */
    public static final String FAILED = "Validation failed: ";

    public static final String KIND = "kind";
    public static final String CASE_SENSITIVE = "case-sensitive";
    public static final String CONFLICT_FILTER = "conflict-filter";
    public static final String ROW_FILTER = "row-filter";
    public static final String REFERENCED_DATA_FILES = "referenced-data-files";
    public static final String REMOVED_DATA_FILE_COUNT = "removed-data-file-count";
    public static final String VALIDATE = "validate";

    /** Which of Iceberg's updates the commit is. */
    public enum Kind {
        ROW_DELTA,
        OVERWRITE,
        REPLACE_PARTITIONS,
        DELETE,
        /** A compaction of data files. It minds new equality deletes only with {@link Option#NO_CONFLICTING_DELETES}. */
        REWRITE
    }

    /** The options of those updates. */
    public enum Option {
        NO_CONFLICTING_DATA,
        NO_CONFLICTING_DELETES,
        /** A row delta's {@code validateDeletedFiles}. */
        DELETED_FILES
    }

    private Checks() {}

    /** How a kind or an option is written in a request, such as {@code row-delta}. */
    public static String nameOf(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
