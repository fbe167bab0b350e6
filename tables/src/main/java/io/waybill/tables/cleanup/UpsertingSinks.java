package io.waybill.tables.cleanup;

import io.waybill.tables.state.Draft;
import io.waybill.tables.state.SinkCheckpoint;
import io.waybill.tables.state.SnapshotInfo;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/**
 * Tells whether a Flink sink may upsert into a table. On format 3, Iceberg validates such a commit back to the table's first
 * snapshot, so a stock sink fails for good after any expiry. A sink that has stopped counts too, since it may be resumed.
 */
public final class UpsertingSinks {
    private UpsertingSinks() {}

    public static boolean mayWrite(Draft table) {
        TableMetadata metadata = table.definition().metadata();
        boolean hasKey = !metadata.schema().identifierFieldIds().isEmpty();
        return metadata.propertyAsBoolean(TableProperties.UPSERT_ENABLED, false)
                || SinkCheckpoint.all(table.lineage()).stream()
                        .filter(SinkCheckpoint::isFlinks)
                        .anyMatch(sink -> hasKey || sink.hasUpserted() || lastUpserted(table, sink));
    }

    /** The checkpoints that earlier releases recorded do not say whether their sinks have upserted. */
    private static boolean lastUpserted(Draft table, SinkCheckpoint sink) {
        SnapshotInfo last = table.lineage().snapshot(sink.snapshotId());
        return last != null && last.is(DataOperations.OVERWRITE);
    }
}
