package io.waybill.catalog.owner;

import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.ForwardingRows;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The ledger as lanes see it: with the notes of censuses that are on their way through the log. So a table's first commit of the day
 * does not wait for that trip too. A census says what a snapshot's manifests hold, which is true whether or not the log takes it.
 */
final class EarlyCensuses extends ForwardingLedger {
    private final Map<ByteBuffer, byte[]> onTheirWay = new ConcurrentHashMap<>();

    EarlyCensuses(Ledger ledger) {
        super(ledger);
    }

    /** @param notes a census's last, which end with the one that lists it */
    CompletableFuture<?> store(List<Edit.Note> notes) {
        notes.forEach(note -> onTheirWay.put(ByteBuffer.wrap(note.key()), note.value()));
        Runnable forget =
                () -> notes.reversed().forEach(note -> onTheirWay.remove(ByteBuffer.wrap(note.key()), note.value()));
        try {
            return propose(new Command(null, List.of(), List.copyOf(notes))).whenComplete((_, _) -> forget.run());
        } catch (RuntimeException e) {
            forget.run();
            throw e;
        }
    }

    @Override
    public Rows rows() {
        return onTheirWay.isEmpty()
                ? super.rows()
                : new ForwardingRows(super.rows()) {
                    @Override
                    public byte @Nullable [] note(byte[] key) {
                        byte[] early = onTheirWay.get(ByteBuffer.wrap(key));
                        return early != null ? early : real.note(key);
                    }
                };
    }
}
