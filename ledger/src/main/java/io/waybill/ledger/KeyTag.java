package io.waybill.ledger;

/**
 * The first byte of each key of a row or a note. All modules share one key space, so all take their tags from here. A tag
 * is stored, so it never changes and is never used again. docs/internals/storage-format.md says what follows each.
 *
 * <p>Each warehouse has its own keys under a tag, unless the tag says that the cluster has one set of them.
 */
public enum KeyTag {
    // Names
    /** A namespace, by its parent and its last level. */
    NAMESPACE('s'),
    /** A table's id or a view, by namespace and name. */
    NAME('n'),
    /** A name that a table lost lately. */
    FORMER_NAME('f'),
    /** A dropped table, by its name. */
    DROPPED('x'),
    /** A table's id, by its UUID. */
    UUID('u'),
    /** What outlasts an erased table or view, by its UUID. */
    ERASED('Y'),
    VIEW_CREATOR('O'),
    CATALOG_PROPERTIES('P'),
    /** Other catalogs, the tables that mirror theirs, and those tables' directories. */
    MIRROR('m'),

    // Tables
    /** All parts of a table, by its id, which no other table of the cluster has. Only its own warehouse's rows lead to it. */
    TABLE('t', Scope.CLUSTER),
    /** A table that background work has yet to visit. */
    CHANGED('d'),
    /** When background work is to visit a table that does not change, and which namespaces it has yet to go through. */
    REMINDER('a'),
    /** Whether a table that came back has been searched for missing files. */
    CHECKED('r'),
    /** The runs of an erased table, for a later register. */
    RUN_HANDOVER('N'),
    /** Notes only: who is owed a turn. */
    TURN_CLAIM('Q'),

    // Directories
    /** Which tables have files in which directories. */
    FOOTPRINT('L'),
    VIEW_DIRECTORY('v'),
    /** A directory that is allotted to nothing else. */
    USED_HOME('H'),
    /** A directory that a staged table has. */
    STAGED_HOME('h'),
    /** The file by which nodes know that they see one directory. */
    SEAL('M'),

    // Deletions
    /** A file of the catalog's own, by when it is due. */
    GARBAGE('g'),
    DELETION_LOCK('D'),
    /** The hashes of a locked batch. */
    LOCKED_FILES('G'),
    UNFINISHED_DELETION('E'),
    /** Neither read nor written. Releases up to 0.3.0 left such rows. */
    PURGED_FILE('F'),
    BACKUP_HOLD('B', Scope.CLUSTER),

    // Keys and access
    /** Principals, grants and revocations. */
    ACCESS('A', Scope.CLUSTER),
    /** What keeps one request from being decided under two keys. */
    KEY_FENCE('@', Scope.CLUSTER),

    /** Quotas, and the counts of tables that they cap. */
    QUOTA('q', Scope.CLUSTER),

    // Warehouses
    /** The warehouses after the first, with their settings. */
    WAREHOUSE('W', Scope.CLUSTER),
    /** A warehouse's id in eight bytes, and then one of its own keys. Those of the first warehouse stand alone. */
    IN_WAREHOUSE('w'),
    /** Never stored. A warehouse's view of the rows answers it with its id. */
    OWN_ID('I'),

    // The cluster
    /** The {@link FormatLevel} in force, and what each member says of itself. */
    FORMAT('V', Scope.CLUSTER),
    FEED('e', Scope.CLUSTER),
    STANDSTILL('Z', Scope.CLUSTER),
    TAKEOVER('T', Scope.CLUSTER),
    ARCHIVE_CLAIM(1, Scope.CLUSTER),
    /** What other clusters did with the warehouse. */
    GAP(2, Scope.CLUSTER);

    /** The length of what {@link #IN_WAREHOUSE} puts before a key. */
    public static final int WAREHOUSE_PREFIX_BYTES = 1 + Long.BYTES;

    /** Who has one set of a tag's keys. */
    public enum Scope {
        WAREHOUSE,
        CLUSTER
    }

    private final int value;
    private final Scope scope;

    KeyTag(int value) {
        this(value, Scope.WAREHOUSE);
    }

    KeyTag(int value, Scope scope) {
        this.value = value;
        this.scope = scope;
    }

    public Scope scope() {
        return scope;
    }

    /** Begins a key. */
    public Packer key() {
        return new Packer().tag(value);
    }

    /** The byte, as {@link Unpacker#tag} reads it. */
    public int value() {
        return value;
    }
}
