package io.waybill.catalog.upkeep;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.state.Ancestry.Place;
import io.waybill.tables.state.RowKind;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of a table's upkeep that must outlast its owner. Times are the ledger's. */
public record UpkeepRow(
        @Nullable Run lastRun, List<Pause> pauses, @Nullable Erasure erasure) {
    record Run(long atMillis, String worker, String outcome, String detail) {}

    /** @param throughSequence it lets upkeep compact the files that came later */
    record Pause(String id, String principal, long untilMillis, long throughSequence) {}

    static byte[] key(long tableId) {
        return RowKind.UPKEEP.of(tableId).pack();
    }

    public static UpkeepRow read(Rows rows, long tableId) {
        return parse(rows.get(key(tableId)));
    }

    static UpkeepRow parse(byte @Nullable [] row) {
        if (row == null) {
            return new UpkeepRow(null, List.of(), null);
        }
        Unpacker in = new Unpacker(row);
        return new UpkeepRow(
                in.flag() ? new Run(in.number(), in.text(), in.text(), in.text()) : null,
                Stream.generate(() -> new Pause(in.text(), in.text(), in.number(), in.number()))
                        .limit(in.number())
                        .toList(),
                in.flag() ? readErasure(in) : null);
    }

    private static Erasure readErasure(Unpacker in) {
        long askedAt = in.number();
        long throughSequence = in.number();
        long rewrittenAt = in.number();
        Place clean = Place.read(in);
        long throughSerial = in.hasMore() ? in.fixed() : Erasure.UNRECORDED;
        long askedAtSerial = in.hasMore() ? in.fixed() : Erasure.UNRECORDED;
        return new Erasure(askedAt, throughSequence, throughSerial, askedAtSerial, rewrittenAt, clean);
    }

    /** No row is the start of another, as a condition needs. */
    byte[] pack() {
        Packer out = new Packer().flag(lastRun != null);
        if (lastRun != null) {
            out.number(lastRun.atMillis)
                    .text(lastRun.worker)
                    .text(lastRun.outcome)
                    .text(lastRun.detail);
        }
        out.number(pauses.size());
        pauses.forEach(pause -> out.text(pause.id)
                .text(pause.principal)
                .number(pause.untilMillis)
                .number(pause.throughSequence));
        out.flag(erasure != null);
        if (erasure != null) {
            out.number(erasure.askedAtMillis()).number(erasure.throughSequence());
            // The serials are last, where release 0.6.0 overlooks them.
            erasure.clean()
                    .write(out.number(erasure.rewrittenAtMillis()))
                    .fixed(erasure.throughSerial())
                    .fixed(erasure.askedAtSerial());
        }
        return out.pack();
    }

    List<Pause> pausesAt(long nowMillis) {
        return pauses.stream().filter(pause -> pause.untilMillis > nowMillis).toList();
    }

    /** Whether an erasure waits for upkeep to rewrite files. */
    public boolean isErasing() {
        return erasure != null && !erasure.isRewritten();
    }

    UpkeepRow with(Run run) {
        return new UpkeepRow(run, pauses, erasure);
    }

    UpkeepRow with(List<Pause> others) {
        return new UpkeepRow(lastRun, others, erasure);
    }

    UpkeepRow with(Erasure other) {
        return new UpkeepRow(lastRun, pauses, other);
    }
}
