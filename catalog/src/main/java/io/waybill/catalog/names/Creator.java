package io.waybill.catalog.names;

import io.waybill.catalog.Caller;
import io.waybill.catalog.Clearance;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.RowKind;
import java.util.Arrays;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * The row that says who created a table or view, and so may drop and rename it without being its admin. It is written by
 * the command that creates, and goes by identity and not by name on both sides. So the right never passes to another
 * table, nor to a later principal of the same name.
 */
public final class Creator {
    private final byte[] key;

    private Creator(Packer key) {
        this.key = key.pack();
    }

    public static Creator ofTable(long tableId) {
        return new Creator(RowKind.CREATOR.of(tableId));
    }

    public static Creator ofView(String uuid) {
        return new Creator(KeyTag.VIEW_CREATOR.key().text(uuid));
    }

    public void record(Transaction transaction, Caller caller) {
        if (!caller.principal().isAnonymous()) {
            transaction.put(key, rowOf(caller));
        }
    }

    /** The principal's id, which is empty if none is recorded. */
    public String idIn(Rows rows) {
        byte[] row = rows.get(key);
        return row == null ? "" : new Unpacker(row).text();
    }

    public void forget(Transaction transaction) {
        transaction.delete(key);
    }

    /** Refuses a caller whose grant is enough only for the creator, unless it is that. */
    public void requireIfDemanded(Transaction transaction, TableIdentifier name, Caller caller) {
        if (caller.clearance().demands(Clearance.Proviso.IS_CREATOR, name)
                && !Arrays.equals(transaction.get(key), rowOf(caller))) {
            throw new Refusal(
                    Problem.FORBIDDEN,
                    "Principal '%s' needs the grant 'admin' on %s, since it is not recorded as its creator"
                            .formatted(caller.principal().name(), name));
        }
    }

    private static byte[] rowOf(Caller caller) {
        return new Packer().text(caller.principal().id()).pack();
    }
}
