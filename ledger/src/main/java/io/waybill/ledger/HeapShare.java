package io.waybill.ledger;

/**
 * How a node divides its heap. Every cache and every bound on memory takes its size from here. It is in this module because all
 * the others of a node build on it.
 *
 * <p>With what some allow themselves beyond their share, these come to 1.2 heaps. No known load fills them all at once: a node
 * either vends credentials or signs, and few have a full share of rules.
 */
public enum HeapShare {
    /** The default of {@code limits.working}. Small requests have an eighth more. */
    WORKING(3),
    /** The default of {@code limits.buffered}. Brief replies have a quarter more. */
    BUFFERED(8),
    /** Files on their way to storage, half for large ones and half for small. */
    WRITING(8),
    /** Manifests that are read on a guess. */
    GUESSED(32),
    /** The default of {@code cache.size}. Derived rows have an eighth more. */
    TABLES(4),
    /** The ledger's own caches and filters. */
    ROWS(16),
    /** Each table's last forwarded reply. */
    FORWARDED(32),
    /** Principals, groups and grants. */
    RULES(16),
    VENDED_CREDENTIALS(16),
    SIGNERS_HANDOUTS(64),
    TABLES_DIRECTORIES(128);

    private final int partsOfHeap;

    HeapShare(int partsOfHeap) {
        this.partsOfHeap = partsOfHeap;
    }

    public long bytes() {
        return Runtime.getRuntime().maxMemory() / partsOfHeap;
    }
}
