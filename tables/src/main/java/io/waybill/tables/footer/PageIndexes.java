package io.waybill.tables.footer;

import com.google.common.base.Suppliers;
import io.waybill.tables.memory.Reservation;
import java.io.ByteArrayInputStream;
import java.util.function.Supplier;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/**
 * The column indexes before a Parquet footer, which count each page's nulls. Parquet's Java writer leaves a chunk's own
 * count out if its bounds take over 4 KB. They are fetched once, from the first that is wanted to the file's end.
 */
final class PageIndexes {
    private static final int MAX_BYTES = 16 << 20;

    /** A bound takes one byte at least, and a buffer once it is parsed. */
    private static final long HEAP_BYTES_PER_BYTE = 80;

    private final Footers.End end;
    private final Supplier<Long> fileSize;
    private byte[] last = new byte[0];

    PageIndexes(Footers.End end, Supplier<Long> fileSize) {
        this.end = end;
        this.fileSize = Suppliers.memoize(fileSize::get);
    }

    /** An index that is missing, damaged or out of reach rules nothing out. */
    boolean ruleOutNullsIn(ColumnChunk chunk) {
        int length = chunk.getColumn_index_length();
        if (length <= 0) {
            return false;
        }
        long fromEnd = fileSize.get() - chunk.getColumn_index_offset();
        if (last.length == 0 && length <= fromEnd && fromEnd <= MAX_BYTES) {
            last = end.read((int) fromEnd);
        }
        if (fromEnd < length || fromEnd > last.length) {
            return false;
        }
        Reservation.take(HEAP_BYTES_PER_BYTE * length);
        try {
            var bytes = new ByteArrayInputStream(last, last.length - (int) fromEnd, length);
            ColumnIndex index = new ColumnIndex();
            index.read(new TCompactProtocol(new TIOStreamTransport(bytes), length, length));
            return index.getNull_countsSize() > 0
                    && index.getNull_counts().stream().allMatch(count -> count == 0);
        } catch (TException _) {
            return false;
        } finally {
            Reservation.giveBack(HEAP_BYTES_PER_BYTE * length);
        }
    }
}
