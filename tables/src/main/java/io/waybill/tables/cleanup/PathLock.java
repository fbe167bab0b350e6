package io.waybill.tables.cleanup;

import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;

/**
 * The lock of one file or directory. A {@link LockedBatch} leaves these where its deletions may still be on their way, and
 * releases up to 0.3.0 left them for every deletion.
 *
 * @param untilMillis the time until which the path may be deleted, or 0 if it has no lock
 */
record PathLock(long path, long untilMillis) {
    static PathLock read(Rows rows, long path) {
        byte[] row = rows.get(key(path));
        return new PathLock(path, row == null ? 0 : new Unpacker(row).fixed());
    }

    Condition isUnchanged() {
        return hasTime(key(path), untilMillis);
    }

    /** The time always rises, so that no change lands which was built on the lock as it is. */
    Edit extendedTo(long millis) {
        return new Edit.Put(
                key(path), new Packer().fixed(Math.max(millis, untilMillis + 1)).pack());
    }

    /** The value of every row of the locks begins with a time, for which 0 stands if there is no row. */
    static Condition hasTime(byte[] key, long millis) {
        return millis == 0
                ? new Condition.Absent(key)
                : new Condition.StartsWith(key, new Packer().fixed(millis).pack());
    }

    static byte[] key(long path) {
        return prefix().fixed(path).pack();
    }

    static Packer prefix() {
        return KeyTag.DELETION_LOCK.key();
    }
}
