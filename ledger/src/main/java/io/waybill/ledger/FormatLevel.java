package io.waybill.ledger;

import org.jspecify.annotations.Nullable;

/**
 * The cluster's formats: what its nodes may write, to the ledger and to each other. One comes into force once every member
 * runs a release that knows it, and never goes out of force. So rows that are out of date can only say too little.
 *
 * <p>To write something that the release before would misread, or must not ignore, add a predicate here that is named for
 * it. Delete the predicate once {@link #OLDEST_SERVED} has reached its level. Rows of every level stay readable.
 */
public enum FormatLevel {
    /** Since 0.1.0. No row says so. */
    V1,
    /** Since 0.4.0: events, managed tables, windows, zones and locks on batches of files. */
    V2,
    /** Since 0.5.0: more rows that guard keys, files and grants. */
    V3,
    /** Since 0.6.0. */
    V4,
    /** Since 0.7.0. */
    V5;

    public static final FormatLevel NEWEST = V5;

    /** That of the oldest release whose nodes may run beside this one's. A node raises the cluster to it before it serves. */
    public static final FormatLevel OLDEST_SERVED = V3;

    /** The key of the row that holds the {@link #number} in force. */
    public static byte[] key() {
        return KeyTag.FORMAT.key().pack();
    }

    public static FormatLevel inForce(Rows rows) {
        return of(rows.get(key()));
    }

    /** A level that this release does not know includes all that it does. The node is about to halt then. */
    public static FormatLevel of(byte @Nullable [] row) {
        return values()[(int) Math.min(numberIn(row), NEWEST.number()) - 1];
    }

    public static long numberIn(byte @Nullable [] row) {
        return row == null ? V1.number() : new Unpacker(row).number();
    }

    public int number() {
        return ordinal() + 1;
    }

    /** A node of 0.6.0 could not read the note of a removed schema unless it is plain JSON. */
    public boolean compressesRemovedSchemas() {
        return isAtLeast(V5);
    }

    /** A node of 0.6.0 would take every snapshot for clean, if an erasure had found the table without a main. */
    public boolean erasesWithoutMain() {
        return isAtLeast(V5);
    }

    /** A node of 0.6.0 would land a cherry-pick and leave no trace of it for an erasure. */
    public boolean notesCherryPicks() {
        return isAtLeast(V5);
    }

    /** A node of 0.5.0 would refuse to page history by a token that also tells which properties its holder was shown. */
    public boolean tokensTellShownProperties() {
        return isAtLeast(V4);
    }

    /** A node of 0.5.0 could not read a forwarded request about a table's upkeep. */
    public boolean hasUpkeep() {
        return isAtLeast(V4);
    }

    /** A node of 0.5.0 could not read a forwarded request that bars its sender from loosening a table's protection. */
    public boolean holdsWritersToProtection() {
        return isAtLeast(V4);
    }

    /** A node of 0.5.0 would serve any warehouse's requests from the first, and take its grants for the first's. */
    public boolean hasWarehouses() {
        return isAtLeast(V4);
    }

    /** A node of 0.5.0 could not read another's request for vended keys. */
    public boolean sharesVendedKeys() {
        return isAtLeast(V4);
    }

    /** A node of 0.5.0 could not apply an edit that adds to a number, and would enforce no quota. */
    public boolean hasQuotas() {
        return isAtLeast(V4);
    }

    /** A node of 0.5.0 could not replay a refusal whose record names its table. */
    public boolean refusalsNameTables() {
        return isAtLeast(V4);
    }

    /** A node of 0.5.0 would let stock writers pack a large table's short manifests together again, all in one commit. */
    public boolean boundsManifests() {
        return isAtLeast(V4);
    }

    /** A node of 0.5.0 could not read a head that holds the ref {@code main} and its logs' newest entries, nor an abbreviated snapshot. */
    public boolean packsVersions() {
        return isAtLeast(V4);
    }

    /** A node of 0.5.0 could not read a mirror's name, and would delete files in its directories. */
    public boolean hasMirrors() {
        return isAtLeast(V4);
    }

    /** A node of 0.5.0 could not read a forwarded request to publish a branch. */
    public boolean forwardsPublications() {
        return isAtLeast(V4);
    }

    /** A node of 0.5.0 could not read a forwarded request to plan a scan, and would let a rewrite by the wrong plan lose rows. */
    public boolean plansScans() {
        return isAtLeast(V4);
    }

    /** A node of 0.6.0 would go on serving a warehouse that another cluster has claimed. */
    public boolean heedsClaims() {
        return isAtLeast(V5);
    }

    public boolean isAtLeast(FormatLevel other) {
        return compareTo(other) >= 0;
    }
}
