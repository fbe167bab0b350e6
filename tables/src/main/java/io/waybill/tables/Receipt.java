package io.waybill.tables;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;

/**
 * Names the version of a table that a commit made.
 *
 * @param stamp tells this version from a rival with the same number
 * @param snapshotId the last snapshot that the commit added, or {@link #NO_SNAPSHOT}
 */
public record Receipt(long tableId, long version, long stamp, long snapshotId, long sequenceNumber) {
    public static final long NO_SNAPSHOT = -1;

    public static Receipt read(Unpacker in) {
        return new Receipt(in.number(), in.number(), in.number(), in.fixed(), in.number());
    }

    public Packer write(Packer out) {
        return out.number(tableId)
                .number(version)
                .number(stamp)
                .fixed(snapshotId)
                .number(sequenceNumber);
    }

    public boolean hasSnapshot() {
        return snapshotId != NO_SNAPSHOT;
    }
}
