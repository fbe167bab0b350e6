package io.waybill.upkeep;

import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * A group of files, and the one in storage that has their rows in the same order.
 *
 * @param output null if no row was left
 */
record Rewritten(List<Input> inputs, @Nullable DataFile output) {
    /**
     * @param start the position in the output of its first row that was kept
     * @param byPosition the positions that its delete files named
     * @param dropped those of all rows that were left out
     */
    record Input(FileScanTask task, long start, Roaring64NavigableMap byPosition, Roaring64NavigableMap dropped) {
        /** Whether the output has the row that was at this position. */
        boolean kept(long position) {
            return position >= 0 && position < task.file().recordCount() && !dropped.contains(position);
        }

        long positionInOutput(long position) {
            return start + position - dropped.rankLong(position);
        }
    }
}
