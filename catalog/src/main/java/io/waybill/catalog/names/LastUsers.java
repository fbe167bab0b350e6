package io.waybill.catalog.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.catalog.Principal;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * Who may still be at work on a table's files when it loses a name. They are noted at that moment, so that a later grant on
 * the name opens nothing of this table. The notes lapse after a day.
 */
public record LastUsers(TableIdentifier name, String uuid) {
    private static final byte[] READER = {};
    private static final byte[] STRUCK_OFF = {0};

    void note(Transaction transaction, Principal sender, List<String> grantees) {
        transaction.edit(List.of(new Edit.Note(prefix().pack(), sender.id().getBytes(UTF_8))));
        transaction.edit(grantees.stream()
                .map(holder -> new Edit.Note(keyOf(holder), READER))
                .toList());
    }

    /** For a new grant on a name. Its holder may be a later principal or group that is called as a noted one was. */
    static void strikeOff(Transaction transaction, TableIdentifier name, String holder) {
        Rows rows = transaction.uncheckedRows();
        transaction.edit(FormerName.tables(rows, name).stream()
                .flatMap(tableId -> Stream.ofNullable(Uuids.of(new Transaction(rows), tableId)))
                .map(uuid -> new LastUsers(name, uuid))
                .filter(users -> users.hasReader(rows, holder))
                .map(users -> new Edit.Note(users.keyOf(holder), STRUCK_OFF))
                .toList());
    }

    /** Whether a holder had a grant on the name, so that its queries may be running. */
    public boolean hasReader(Rows rows, String holder) {
        return Arrays.equals(rows.note(keyOf(holder)), READER);
    }

    /** Whether a principal sent a plain drop, after which its engine may delete the files, as Spark's PURGE does. */
    public boolean hasDropper(Rows rows, long tableId, Principal principal) {
        return Arrays.equals(rows.note(prefix().pack()), principal.id().getBytes(UTF_8))
                && Dropped.lastToGo(rows, Uuids.tables(rows, uuid)).equals(Optional.of(tableId))
                && Dropped.lastAs(rows, name, List.of(tableId)).isPresent()
                && !Dropped.isToBePurged(rows, tableId)
                && !Dropped.hasDeparted(rows, tableId)
                // Without its namespace, a table that this made managed would pass for an unmanaged one.
                && rows.get(Names.key(name.namespace())) != null;
    }

    private byte[] keyOf(String holder) {
        return prefix().text(holder).pack();
    }

    private Packer prefix() {
        return Names.write(name, KeyTag.ACCESS.key().tag('u')).text(uuid);
    }
}
