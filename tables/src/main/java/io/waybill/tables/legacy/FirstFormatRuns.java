package io.waybill.tables.legacy;

import com.google.common.primitives.Longs;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Receipt;
import io.waybill.tables.state.Ancestry.Place;
import io.waybill.tables.state.Landing;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.Run;
import io.waybill.tables.state.SinkCheckpoint;
import org.jspecify.annotations.Nullable;

/** Reads what the first storage format kept in place of runs' records: each writer's and Spark query's last landing. */
public final class FirstFormatRuns {
    private FirstFormatRuns() {}

    public static @Nullable Landing lastOf(Lineage table, Run series) {
        return switch (series.kind()) {
            case WRITER -> series.principal().isEmpty() ? ofWriter(table, series.name()) : null;
            case SPARK -> ofQuery(table, series.name());
            case FLINK -> null;
        };
    }

    private static @Nullable Landing ofWriter(Lineage table, String name) {
        byte[] row =
                table.rows().get(RowKind.WRITER.of(table.tableId()).text(name).pack());
        if (row == null) {
            return null;
        }
        Unpacker in = new Unpacker(row);
        long number = in.number();
        Receipt receipt = Receipt.read(in);
        return new Landing(number, table.ancestry().placeOf(receipt.snapshotId()), receipt, false);
    }

    private static @Nullable Landing ofQuery(Lineage table, String id) {
        SinkCheckpoint last = SinkCheckpoint.last(table, "spark " + id);
        Long epoch = last == null ? null : Longs.tryParse(last.position().replace("epoch ", ""));
        if (last == null || last.line() != 0 || epoch == null || epoch < 0) {
            return null;
        }
        Lineage.Landed landed = table.landed(last.snapshotId());
        return landed != null
                ? new Landing(epoch, landed.place(), landed.receipt(), false)
                : new Landing(
                        epoch,
                        new Place(0, last.serial()),
                        new Receipt(table.tableId(), 0, 0, last.snapshotId(), 0),
                        false);
    }
}
