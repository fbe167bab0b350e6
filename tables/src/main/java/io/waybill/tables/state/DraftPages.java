package io.waybill.tables.state;

import io.waybill.ledger.Packer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A draft's {@link LogPage}s: it fills the open ones, stores those that are full, and deletes those that a log has left. */
final class DraftPages {
    private final long tableId;
    private final long version;
    private final Overlay rows;
    private final @Nullable Inline base;
    private final long pagedFrom;
    private final boolean turnsPage;
    private final Map<ListKind, LogPage> open = new EnumMap<>(ListKind.class);

    DraftPages(long tableId, long version, Head baseHead, Overlay rows) {
        this.tableId = tableId;
        this.version = version;
        this.rows = rows;
        this.base = baseHead.inline();
        this.pagedFrom = base != null ? base.pagedFrom() : baseHead.version() == 0 ? version + 1 : version;
        this.turnsPage = version % LogPage.VERSIONS == 0;
    }

    long pagedFrom() {
        return pagedFrom;
    }

    /** Whether a log's entry is in a page, and has no row of its own. */
    boolean holds(long ordinal) {
        return Entry.versionOf(ordinal) >= pagedFrom;
    }

    /** @param directory for a page that has yet to begin */
    LogPage open(ListKind log, String directory) {
        LogPage page = open.getOrDefault(log, base == null || turnsPage ? LogPage.EMPTY : base.page(log));
        return page.isEmpty() ? new LogPage(directory, page.entries()) : page;
    }

    void set(ListKind log, LogPage page) {
        open.put(log, page);
    }

    /**
     * Follows the removal of a log's oldest entries.
     *
     * @param first the ordinal at which the log now starts
     */
    void deleteBefore(ListKind log, List<Long> removed, long first) {
        long kept = LogPage.ordinalFor(Math.min(Entry.versionOf(first), version - 1));
        for (long ordinal : removed) {
            long page = LogPage.ordinalFor(Entry.versionOf(ordinal));
            if (holds(ordinal) && page < kept) {
                rows.delete(log.key(tableId, page));
            }
        }
    }

    /** Gives the base's page a row if this version begins another, unless the log has left it already. */
    void storeFull(ListKind log, long first) {
        long full = LogPage.ordinalFor(version - 1);
        if (turnsPage && base != null && !base.page(log).isEmpty() && first <= full) {
            rows.put(log.key(tableId, full), base.page(log).write(new Packer()).pack());
        }
    }
}
