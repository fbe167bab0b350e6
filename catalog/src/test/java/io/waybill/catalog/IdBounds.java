package io.waybill.catalog;

import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/** Statistics of a file's first column, by which Iceberg tells whether an equality delete can reach it. */
public final class IdBounds {
    private IdBounds() {}

    public static Metrics ids(long first, long last) {
        return new Metrics(last - first + 1, null, null, null, null, bound(first), bound(last));
    }

    private static Map<Integer, ByteBuffer> bound(long id) {
        return Map.of(1, Conversions.toByteBuffer(Types.LongType.get(), id));
    }
}
