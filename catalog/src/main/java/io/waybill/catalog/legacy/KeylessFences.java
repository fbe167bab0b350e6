package io.waybill.catalog.legacy;

import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.KeyTag;
import java.util.stream.IntStream;

/** The rows that release 0.5.0 wrote for appends without a key. Nothing reads them any more, and rows never lapse. */
public final class KeylessFences {
    private KeylessFences() {}

    public static void delete(Transaction transaction) {
        IntStream.range(0, 1 << 12)
                .mapToObj(fence -> KeyTag.KEY_FENCE.key().number(fence).tag('r').pack())
                .filter(key -> transaction.uncheckedRows().get(key) != null)
                .forEach(transaction::delete);
    }
}
