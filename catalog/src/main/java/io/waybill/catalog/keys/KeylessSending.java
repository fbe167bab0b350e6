package io.waybill.catalog.keys;

import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.protocol.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One sending of a request that is decided under a spare key. No claim ties it to the request's other sendings, yet it
 * must not land once one of those has told the sender to delete its files.
 *
 * <p>Such a refusal leaves a note, which stops the sendings that are under way. One that arrives later is a new request,
 * as when its sender has created the missing table. A note cannot be a condition, so the refusal also moves a fence.
 * Requests share a fixed number of fences, since rows never lapse.
 */
public final class KeylessSending {
    private static final int FENCES = 1 << 12;

    private final UUID spareKey;
    private final byte[] fence;
    private final byte[] note;
    private final byte @Nullable [] earlierRefusal;

    KeylessSending(UUID spareKey, Fingerprint request, Rows rows) {
        this.spareKey = spareKey;
        Packer key = KeyTag.KEY_FENCE.key().number(request.low() & (FENCES - 1)).tag('r');
        this.fence = key.pack();
        this.note = key.fixed(request.high()).pack();
        this.earlierRefusal = rows.note(note);
    }

    /** Whether another sending has been refused since this one arrived. The transaction applies only while that holds. */
    public boolean isForfeited(Transaction transaction) {
        var _ = transaction.get(fence);
        byte[] refusal = transaction.uncheckedRows().note(note);
        // The time covers its way from the node that received it, which may have led through another owner.
        return refusal != null
                && (!Arrays.equals(refusal, earlierRefusal)
                        || new Unpacker(refusal).fixed() > Keys.mintedAtMillis(spareKey));
    }

    /** Has the transaction, which refuses this sending, stop the others. */
    public void forfeitOthers(Transaction transaction, long nowMillis) {
        byte[] refusal = new Packer()
                .fixed(nowMillis)
                .fixed(spareKey.getLeastSignificantBits())
                .pack();
        transaction.fenceOut(List.of(new Edit.Note(note, refusal), new Edit.Put(fence, refusal)));
    }
}
