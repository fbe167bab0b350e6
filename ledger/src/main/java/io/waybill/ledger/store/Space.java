package io.waybill.ledger.store;

/** The separate key spaces of a replica. Their names are part of the disk format. */
enum Space {
    /** The one {@link Position}. */
    POSITION,
    ROWS,
    /** Records of keys that were decided soon after they were minted, which is nearly all. */
    KEYS,
    /** The other records, which must be kept for up to twice as long. */
    LATE_KEYS,
    NOTES
}
