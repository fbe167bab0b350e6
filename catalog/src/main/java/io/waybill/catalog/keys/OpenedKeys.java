package io.waybill.catalog.keys;

import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.protocol.Keys;
import io.waybill.tables.files.Parallel;
import java.util.List;
import java.util.UUID;

/**
 * Keeps a key from being decided twice while only some nodes have {@code auth.off}. Those record it as it is, and the others
 * under its principal, so the two claims would not collide.
 *
 * <p>Such a node first <em>opens</em> the key, and only then looks for a principal's record. Opening moves a fence on which
 * every principal's command for that key depends, so none that is under way can land afterwards. Later ones see that the
 * key is open, and claim it as it is. Keys share a fixed number of fences, since rows never lapse.
 */
public final class OpenedKeys {
    private static final int FENCES = 1 << 16;

    private OpenedKeys() {}

    /** Call it after a sync. Once it returns, the node has every record that a principal will ever have of the key. */
    public static void open(Ledger ledger, UUID key) {
        if (Keys.mintedAtMillis(key) > ledger.now() + Decider.MAX_RECORDED_LEAD.toMillis()) {
            return; // Nothing is recorded under it.
        }
        byte[] position = new Packer()
                .fixed(key.getMostSignificantBits())
                .fixed(key.getLeastSignificantBits())
                .pack();
        Command.Claim mark = new Ticket(KeySpace.ofOpening(key), 0).claim(Outcome.done());
        var _ = Parallel.await(
                ledger.propose(new Command(mark, List.of(), List.of(new Edit.Put(fenceKey(key), position)))));
    }

    static boolean isOpen(Ledger ledger, UUID key) {
        return ledger.rows().get(fenceKey(key)) != null && ledger.record(KeySpace.ofOpening(key)) != null;
    }

    /** Fails once the key is opened after this call. So take it before asking {@link #isOpen}. */
    static Condition fence(Rows rows, UUID key) {
        byte[] fence = fenceKey(key);
        byte[] position = rows.get(fence);
        return position == null ? new Condition.Absent(fence) : new Condition.StartsWith(fence, position);
    }

    /** Not among the rows of access control, any of which says that the cluster has had authentication. */
    private static byte[] fenceKey(UUID key) {
        return KeyTag.KEY_FENCE
                .key()
                .number(key.getLeastSignificantBits() & (FENCES - 1))
                .pack();
    }
}
