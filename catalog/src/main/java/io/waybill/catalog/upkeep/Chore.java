package io.waybill.catalog.upkeep;

/** The kinds of background work. A node repeats each by itself, so that a slow one holds up no other. */
public enum Chore {
    /** Expires snapshots, and writes recent metadata files. */
    UPKEEP,
    /** Erases dropped tables, and purges their files. */
    DROPS,
    /** Deletes the files of the catalog's that no version names any more. */
    GARBAGE,
    /** Searches the files of tables that have come back, and that no request has asked for. */
    CHECKS,
    /** Deletes the files that only the expired snapshots of managed tables reach. */
    COLLECTION
}
