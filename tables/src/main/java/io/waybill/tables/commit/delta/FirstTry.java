package io.waybill.tables.commit.delta;

import com.google.common.primitives.Longs;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.SnapshotInfo;
import java.util.Map;
import java.util.Optional;

/**
 * Where a retried transaction of Iceberg's Java library first stood. Its request does not say, but the library deletes nothing
 * until the transaction has ended. So the first step's first manifest list is still in storage, and its header tells.
 *
 * @param baseNumber the sequence number of the snapshot that it began on. Whatever has a higher one is a rival's
 * @param firstNumber the sequence number that its first step had. Each further step had the next
 */
public record FirstTry(long baseNumber, long firstNumber) {
    /** The header of that list. It is empty if another library wrote the step, or the list is gone. */
    static Map<String, String> headerOf(SnapshotInfo firstStep, Warehouse warehouse) {
        ListName name = ListName.of(firstStep);
        if (name == null || !firstStep.summary().containsKey("iceberg-version")) {
            return Map.of();
        }
        try {
            return AvroFile.fetch(name.ofFirstAttempt(firstStep.id()), warehouse)
                    .metadata();
        } catch (Refusal _) {
            return Map.of();
        }
    }

    /** Empty unless the step still descends from that base, since a rollback may have undone what the transaction read. */
    static Optional<FirstTry> of(Map<String, String> header, SnapshotInfo firstStep, Lineage table) {
        Long number = Longs.tryParse(header.getOrDefault("sequence-number", ""));
        Long baseId = Longs.tryParse(header.getOrDefault("parent-snapshot-id", ""));
        Lineage.Landed base = baseId == null ? null : table.landed(baseId);
        return number != null && base != null && table.isAncestor(base, firstStep.parentId())
                ? Optional.of(new FirstTry(base.receipt().sequenceNumber(), number))
                : Optional.empty();
    }
}
