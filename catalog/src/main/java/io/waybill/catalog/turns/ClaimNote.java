package io.waybill.catalog.turns;

import io.waybill.catalog.names.Names;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger keeps of a claim, so that it outlasts a move of its table. A stock client carries nothing from one
 * node to the next, and a node that has died hands nothing over.
 *
 * @param atMillis the ledger's time, raised if need be so that each note of a claim is later than the last
 * @param owed false once the client has landed all that it lost, and for a validating writer that is unproven
 */
record ClaimNote(long atMillis, boolean owed, Duration need) {
    static @Nullable ClaimNote read(Rows rows, Claimant claimant, Duration lifetime) {
        byte[] note = rows.recentNote(key(claimant), lifetime.toMillis());
        if (note == null) {
            return null;
        }
        Unpacker in = new Unpacker(note);
        return new ClaimNote(in.number(), in.flag(), Duration.ofMillis(in.number()));
    }

    Edit toEdit(Claimant claimant) {
        return new Edit.Note(
                key(claimant),
                new Packer().number(atMillis).flag(owed).number(need.toMillis()).pack());
    }

    private static byte[] key(Claimant claimant) {
        return KeyTag.TURN_CLAIM
                .key()
                .bytes(Names.key(claimant.table()))
                .text(claimant.client())
                .pack();
    }
}
