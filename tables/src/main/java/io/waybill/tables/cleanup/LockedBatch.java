package io.waybill.tables.cleanup;

import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lock on a batch of files. It has two rows however many they are: a small one for its state, and their sorted hashes.
 *
 * @param untilMillis when its deletions ended or, while it is open, when its lease does
 */
record LockedBatch(long id, long untilMillis, boolean isOpen) {
    static final char KIND = 'b';

    static @Nullable LockedBatch read(Rows rows, long id) {
        byte[] row = rows.get(key(id));
        if (row == null) {
            return null;
        }
        Unpacker in = new Unpacker(row);
        return new LockedBatch(id, in.fixed(), in.flag());
    }

    /** A batch that has been forgotten since it was read may have had any file. */
    boolean mayHave(long path, Rows rows) {
        byte[] row = rows.get(filesKey());
        if (row == null) {
            return true;
        }
        LongBuffer hashes = ByteBuffer.wrap(row).asLongBuffer();
        int low = 0;
        for (int high = hashes.limit(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (hashes.get(middle) < path) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < hashes.limit() && hashes.get(low) == path;
    }

    List<Edit> creation(Collection<String> files) {
        Packer hashes = new Packer();
        files.stream().mapToLong(DeletionLocks::hash).sorted().forEach(hashes::fixed);
        return List.of(new Edit.Put(key(id), row()), new Edit.Put(filesKey(), hashes.pack()));
    }

    Edit endingAt(long millis) {
        return new Edit.Put(key(id), new LockedBatch(id, millis, false).row());
    }

    List<Long> files(Rows rows) {
        byte[] row = rows.get(filesKey());
        return row == null ? List.of() : new Unpacker(row).untilEnd(Unpacker::fixed);
    }

    List<Edit> removal() {
        return List.of(new Edit.Delete(key(id)), new Edit.Delete(filesKey()));
    }

    Condition isNew() {
        return new Condition.Absent(key(id));
    }

    Condition isUnchanged() {
        return new Condition.StartsWith(key(id), row());
    }

    private byte[] row() {
        return new Packer().fixed(untilMillis).flag(isOpen).pack();
    }

    /** These are under a tag of their own, so that a scan of the locks reads no large row. */
    private byte[] filesKey() {
        return KeyTag.LOCKED_FILES.key().fixed(id).pack();
    }

    private static byte[] key(long id) {
        return PathLock.prefix().fixed(id).tag(KIND).pack();
    }
}
