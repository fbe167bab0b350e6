package io.waybill.tables.commit;

import com.google.common.primitives.Longs;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.RowKind;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A writer's name and rising number, such as a stream's epoch. A repeat is recognised even if its files are new. */
record WriterSequence(String name, long sequence) {
    static final String NAME = "waybill.writer";
    static final String SEQUENCE = "waybill.writer-sequence";

    static @Nullable WriterSequence of(Map<String, String> summary) {
        String name = summary.get(NAME);
        String sequence = summary.get(SEQUENCE);
        if (name == null && sequence == null) {
            return null;
        }
        Long number = sequence == null ? null : Longs.tryParse(sequence);
        if (name == null || name.isEmpty() || number == null || number < 0) {
            throw Refusal.badRequest("A writer needs both a name and a sequence that is a whole number, 0 or more");
        }
        return new WriterSequence(name, number);
    }

    /** The receipt that this number got, or null if it is new. */
    @Nullable
    Receipt earlier(Lineage table) {
        byte[] row = table.rows().get(key(table).pack());
        Unpacker last = row == null ? null : new Unpacker(row);
        long lastSequence = last == null ? -1 : last.number();
        if (last == null || sequence > lastSequence) {
            return null;
        }
        if (sequence == lastSequence) {
            return Receipt.read(last);
        }
        byte[] note = table.rows().note(key(table).number(sequence).pack());
        if (note == null) {
            throw Refusal.alreadyCommitted(
                    "Writer %s has already reached sequence %d, so %d is refused"
                            .formatted(name, lastSequence, sequence),
                    null);
        }
        return Receipt.read(new Unpacker(note));
    }

    void record(Draft draft) {
        Lineage table = draft.lineage();
        Receipt receipt = draft.receipt();
        table.rows()
                .put(
                        key(table).pack(),
                        receipt.write(new Packer().number(sequence)).pack());
        table.rows()
                .putNote(
                        key(table).number(sequence).pack(),
                        receipt.write(new Packer()).pack());
    }

    private Packer key(Lineage table) {
        return RowKind.WRITER.of(table.tableId()).text(name);
    }
}
