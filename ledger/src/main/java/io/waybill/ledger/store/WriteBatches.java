package io.waybill.ledger.store;

import io.waybill.ledger.Packer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.rocksdb.WriteBatch;

/**
 * Builds a write batch in the format of RocksDB's write-ahead log, which its releases must keep readable. Adding rows one
 * by one costs a native call each, which would be a fifth of the writing thread's time.
 */
final class WriteBatches {
    /** A sequence number, which RocksDB fills in, and the count of records. */
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    /** A record has a type, a family and two lengths. */
    private static final int MAX_RECORD_OVERHEAD = 12;

    private static final int DELETE = 0x4;
    private static final int PUT = 0x5;
    private static final int DELETE_RANGE = 0xE;

    private WriteBatches() {}

    /** Gives changes with the same effect that are cheaper to store: sorted between range deletions, one for each key. */
    static List<Change> compact(List<Change> changes) {
        List<Change> compacted = new ArrayList<>(changes.size());
        int start = 0;
        for (int i = 0; i < changes.size(); i++) {
            if (changes.get(i).end != null) {
                addLastOfEachKey(changes.subList(start, i), compacted);
                compacted.add(changes.get(i));
                start = i + 1;
            }
        }
        addLastOfEachKey(changes.subList(start, changes.size()), compacted);
        return compacted;
    }

    /** @param familyOf gives the id of a space's column family */
    static WriteBatch encode(List<Change> changes, ToIntFunction<Space> familyOf) {
        long size = HEADER_BYTES;
        for (Change change : changes) {
            size += MAX_RECORD_OVERHEAD + change.bytes();
        }
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        Packer out = new Packer(Math.toIntExact(size))
                .raw(header.putInt(Long.BYTES, changes.size()).array());
        for (Change change : changes) {
            byte[] second = change.end != null ? change.end : change.value;
            out.tag(change.end != null ? DELETE_RANGE : second != null ? PUT : DELETE);
            out.number(familyOf.applyAsInt(change.space)).bytes(change.key);
            if (second != null) {
                out.bytes(second);
            }
        }
        return new WriteBatch(out.pack());
    }

    private static void addLastOfEachKey(List<Change> changes, List<Change> out) {
        Change[] sorted = changes.toArray(Change[]::new);
        Arrays.parallelSort(sorted); // This is stable, and parallel only for the full piles of a busy cluster.
        for (int i = 0; i < sorted.length; i++) {
            if (i + 1 == sorted.length || sorted[i].compareTo(sorted[i + 1]) != 0) {
                out.add(sorted[i]);
            }
        }
    }
}
