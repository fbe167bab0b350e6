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

    /**
     * A request that the rows which were deleted by some sequence number leave storage.
     *
     * @param rewrittenAtMillis when upkeep found main without a file that has such a row, or 0
     * @param clean the snapshot that it looked at
     */
    record Erasure(long askedAtMillis, long throughSequence, long rewrittenAtMillis, Place clean) {}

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
                in.flag() ? new Erasure(in.number(), in.number(), in.number(), Place.read(in)) : null);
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
            out.number(erasure.askedAtMillis).number(erasure.throughSequence);
            erasure.clean.write(out.number(erasure.rewrittenAtMillis));
        }
        return out.pack();
    }

    List<Pause> pausesAt(long nowMillis) {
        return pauses.stream().filter(pause -> pause.untilMillis > nowMillis).toList();
    }

    /** Whether an erasure waits for upkeep to rewrite files. */
    public boolean isErasing() {
        return erasure != null && erasure.rewrittenAtMillis == 0;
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
