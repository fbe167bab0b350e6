package io.waybill.catalog.tables;

import io.waybill.catalog.names.Copies;
import io.waybill.catalog.names.Inherited;
import io.waybill.catalog.names.Managed;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.Ledger;
import io.waybill.tables.commit.compat.Sender;
import io.waybill.tables.commit.rebase.RebaseConsent;
import io.waybill.tables.state.ShownProperties;
import io.waybill.tables.state.TableState;
import io.waybill.tables.state.WriteModes;

/**
 * Decides which {@link ShownProperties} a table has now. Every reply that describes a table asks here, and its ETag or token
 * follows the answer. So a rule may go by inherited settings and by other tables, but must be cheap enough for a load.
 */
final class Shown {
    private final Ledger ledger;
    private final Copies copies;
    private final WriteModes writeModes = new WriteModes();

    Shown(Ledger ledger) {
        this.ledger = ledger;
        this.copies = new Copies(ledger);
    }

    /** For every client. None knows which of a copy's files its original needs, or which files a drill's live cluster does. */
    private ShownProperties toAll(TableState table, Inherited inherited, ShownProperties noGc) {
        return isolation(inherited)
                .and(writeModes.of(table))
                .and(ledger.isDrill() || copies.sharesFilesWithOriginal(table) ? noGc : ShownProperties.NONE);
    }

    /** Engines read the levels from the table alone. The other level is their default. */
    private static ShownProperties isolation(Inherited inherited) {
        ShownProperties levels = ShownProperties.NONE;
        for (String level : RebaseConsent.ISOLATION_LEVELS) {
            levels = "snapshot".equalsIgnoreCase(inherited.get(level)) ? levels.with(level, "snapshot") : levels;
        }
        return levels;
    }

    /** For the endpoints that only Waybill's clients use. */
    ShownProperties toOwnClients(TableState table, Inherited inherited) {
        ShownProperties toAll = toAll(table, inherited, ShownProperties.NO_GC_RESPELLED);
        return toAll.isEmpty() || FormatLevel.inForce(ledger.rows()).tokensTellShownProperties()
                ? toAll
                : ShownProperties.NONE;
    }

    /**
     * For the standard protocol. Iceberg's library cleans up after every snapshot that has gone between two of its loads,
     * those that the catalog expired included, and takes live files in doing so. Waybill's clients spare those.
     */
    ShownProperties toStock(TableState table, Inherited inherited, Sender sender) {
        // Otherwise an owner's own false would never be sent, and the catalog would go on deleting.
        ShownProperties noGc =
                sender.sendsOnlyChangedValues() ? ShownProperties.NO_GC_RESPELLED : ShownProperties.NO_GC;
        ShownProperties toAll = toAll(table, inherited, noGc);
        return new Managed(ledger.rows(), inherited).expires(table.definition()) ? toAll.and(noGc) : toAll;
    }
}
