package io.waybill.tables.manifest;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/**
 * One of a file's statistics: a count or a bound for each column. It stays in Avro's encoding, since most files are only
 * written or copied, and a map takes twenty times the memory.
 */
public final class Statistic {
    private static final int HEAP_BYTES_PER_COUNT = 96;
    private static final int HEAP_BYTES_PER_BOUND = 152;

    private final boolean isOfBounds;
    private final int columns;
    private final byte[] pairs;
    private volatile @Nullable Map<Integer, ?> decoded;

    private Statistic(boolean isOfBounds, int columns, byte[] pairs) {
        this.isOfBounds = isOfBounds;
        this.columns = columns;
        this.pairs = pairs;
    }

    /** Builds one after another. */
    public static final class Builder {
        private final AvroBuffer pairs = new AvroBuffer(0);
        private int columns;

        public void add(int column, long count) {
            pairs.writeInt(column);
            pairs.writeLong(count);
            columns++;
        }

        public void add(int column, byte[] bound) {
            pairs.writeInt(column);
            pairs.writeSized(bound);
            columns++;
        }

        public Statistic counts() {
            return build(false);
        }

        public Statistic bounds() {
            return build(true);
        }

        private Statistic build(boolean isOfBounds) {
            Statistic built = new Statistic(isOfBounds, columns, pairs.take());
            columns = 0;
            return built;
        }

        /** Reads a map with whole numbers as keys, which Avro has as an array of pairs. */
        Statistic read(Layout map, boolean isOfBounds, BinaryDecoder in) throws IOException {
            Layout pair = map.element();
            checkArgument(map.type() == Schema.Type.ARRAY && pair.fields() == 2, "a statistic is no map of columns");
            for (long left = in.readArrayStart(); left > 0; left = left > 1 ? left - 1 : in.arrayNext()) {
                checkArgument(pair.field(0).resolve(in).type() == Schema.Type.INT, "a statistic's key is no int");
                pairs.writeInt(in.readInt());
                Schema.Type value = pair.field(1).resolve(in).type();
                if (isOfBounds) {
                    checkArgument(value == Schema.Type.BYTES, "a bound is a %s", value);
                    pairs.copySized(in);
                } else {
                    checkArgument(value == Schema.Type.LONG || value == Schema.Type.INT, "a count is a %s", value);
                    pairs.writeLong(in.readLong());
                }
                columns++;
            }
            return build(isOfBounds);
        }
    }

    @SuppressWarnings("unchecked")
    static @Nullable Map<Integer, Long> counts(@Nullable Statistic counts) {
        return counts == null ? null : (Map<Integer, Long>) counts.byColumn();
    }

    @SuppressWarnings("unchecked")
    static @Nullable Map<Integer, ByteBuffer> bounds(@Nullable Statistic bounds) {
        return bounds == null ? null : (Map<Integer, ByteBuffer>) bounds.byColumn();
    }

    static @Nullable Statistic without(@Nullable Statistic bounds, Set<Integer> columns) {
        Map<Integer, ByteBuffer> all = bounds(bounds);
        if (all == null) {
            return null;
        }
        Builder rest = new Builder();
        Maps.filterKeys(all, column -> !columns.contains(column))
                .forEach((column, bound) -> rest.add(column, ByteBuffers.toByteArray(bound)));
        return rest.bounds();
    }

    static void write(@Nullable Statistic statistic, AvroBuffer out) {
        out.writeInt(statistic == null ? 0 : 1);
        if (statistic != null) {
            if (statistic.columns > 0) {
                out.writeInt(statistic.columns);
                out.writeFixed(statistic.pairs, 0, statistic.pairs.length);
            }
            out.writeZero();
        }
    }

    /** About how much memory it takes once it has been decoded. */
    static long heapBytes(@Nullable Statistic statistic) {
        return statistic == null
                ? 0
                : 2L * statistic.pairs.length
                        + (long) statistic.columns
                                * (statistic.isOfBounds ? HEAP_BYTES_PER_BOUND : HEAP_BYTES_PER_COUNT);
    }

    private Map<Integer, ?> byColumn() {
        Map<Integer, ?> known = decoded;
        if (known != null) {
            return known;
        }
        Map<Integer, Object> values = LinkedHashMap.newLinkedHashMap(columns);
        BinaryDecoder in = DecoderFactory.get().binaryDecoder(pairs, null);
        try {
            for (int i = 0; i < columns; i++) {
                values.put(in.readInt(), isOfBounds ? in.readBytes(null) : (Object) in.readLong());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        decoded = values;
        return values;
    }
}
