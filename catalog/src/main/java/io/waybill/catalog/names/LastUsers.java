package io.waybill.catalog.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.catalog.Principal;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * Who may still be at work on a table's files when it loses a name. They are noted at that moment, so that a later grant on
 * the name opens nothing of this table. The notes lapse after a day.
 */
public record LastUsers(TableIdentifier name, String uuid) {
    void note(Transaction transaction, Principal sender, List<String> grantees) {
        transaction.edit(List.of(new Edit.Note(prefix().pack(), sender.id().getBytes(UTF_8))));
        transaction.edit(grantees.stream()
                .map(holder -> new Edit.Note(prefix().text(holder).pack(), new byte[0]))
                .toList());
    }

    /** Whether a holder had a grant on the name, so that its queries may be running. */
    public boolean hasReader(Rows rows, String holder) {
        return rows.note(prefix().text(holder).pack()) != null;
    }

    /** Whether a principal sent a plain drop, after which its engine may delete the files, as Spark's PURGE does. */
    public boolean hasDropper(Rows rows, long tableId, Principal principal) {
        return Arrays.equals(rows.note(prefix().pack()), principal.id().getBytes(UTF_8))
                && Dropped.lastToGo(rows, Uuids.tables(rows, uuid)).equals(Optional.of(tableId))
                && Dropped.lastAs(rows, name, List.of(tableId)).isPresent()
                && !Dropped.isToBePurged(rows, tableId)
                && !Dropped.hasDeparted(rows, tableId);
    }

    private Packer prefix() {
        return Names.write(name, new Packer().tag('A').tag('u')).text(uuid);
    }
}
