package io.waybill.tables.manifest;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import io.waybill.tables.memory.Reservation;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/** Reads an entry's partition, and compares it with the ranges by which filters skip its manifest. */
final class PartitionRanges {
    private final @Nullable List<PartitionFieldSummary> ranges;
    private final boolean fixedHasLength;
    private boolean covered = true;
    private boolean sawFixed;
    private int hash;

    PartitionRanges(@Nullable List<PartitionFieldSummary> ranges, boolean fixedHasLength) {
        this.ranges = ranges;
        this.fixedHasLength = fixedHasLength;
    }

    /** Whether every reader finds the partition within the ranges, if there are any. */
    boolean cover() {
        return covered;
    }

    /** Whether the partition has a value that writers encode in two ways. */
    boolean sawFixed() {
        return sawFixed;
    }

    /** Of the partition's values. */
    int hash() {
        return hash;
    }

    void read(Layout partition, BinaryDecoder in) throws IOException {
        for (int i = 0; i < partition.fields(); i++) {
            Layout type = partition.field(i).resolve(in);
            Object value = readValue(type, in);
            hash = 31 * hash + (value instanceof byte[] bytes ? Arrays.hashCode(bytes) : Objects.hashCode(value));
            covered &= ranges == null
                    || (i < ranges.size() && covers(PartitionRange.of(ranges.get(i)), type.schema(), value));
        }
    }

    private @Nullable Object readValue(Layout type, BinaryDecoder in) throws IOException {
        return switch (type.type()) {
            case BOOLEAN -> new byte[] {(byte) (in.readBoolean() ? 1 : 0)};
            case INT, LONG -> in.readLong();
            case FLOAT -> (double) in.readFloat();
            case DOUBLE -> in.readDouble();
            case STRING, BYTES -> Layout.readBytes(in);
            case FIXED -> readFixed(type.schema(), in);
            default -> {
                type.skip(in);
                yield null;
            }
        };
    }

    private byte[] readFixed(Schema type, BinaryDecoder in) throws IOException {
        if (type.getLogicalType() == null) {
            sawFixed = true;
            checkArgument(!fixedHasLength || in.readLong() == type.getFixedSize());
        }
        Reservation.take(type.getFixedSize());
        byte[] value = new byte[type.getFixedSize()];
        in.readFixed(value);
        return value;
    }

    private static boolean covers(PartitionRange range, Schema type, @Nullable Object value) {
        if (value == null) {
            return range.containsNull();
        }
        if (value instanceof Double number && number.isNaN()) {
            return !Boolean.FALSE.equals(range.containsNaN());
        }
        byte[] lower = range.lower();
        byte[] upper = range.upper();
        if (lower == null || upper == null) {
            return false;
        }
        boolean numeric = isWordSized(lower) && isWordSized(upper);
        return switch (value) {
            case Long number -> numeric && whole(lower) <= number && number <= whole(upper);
            case Double number -> numeric && real(lower) <= number && number <= real(upper);
            default -> covers(lower, (byte[]) value, upper, type.getProp("logicalType"));
        };
    }

    private static boolean covers(byte[] lower, byte[] value, byte[] upper, @Nullable String logicalType) {
        List<byte[]> all = List.of(lower, value, upper);
        if ("decimal".equals(logicalType)) {
            return all.stream().allMatch(it -> it.length > 0) && ascends(all, by(BigInteger::new));
        }
        // Java takes each half of a UUID as signed, and other readers do not.
        return ascends(all, Arrays::compareUnsigned)
                && (!"uuid".equals(logicalType)
                        || (all.stream().allMatch(it -> it.length == 16) && ascends(all, by(UUIDUtil::convert))));
    }

    private static <T extends Comparable<T>> Comparator<byte[]> by(Function<byte[], T> decoder) {
        return Comparator.comparing(decoder);
    }

    private static boolean ascends(List<byte[]> values, Comparator<byte[]> order) {
        return Comparators.isInOrder(values, order);
    }

    /** A bound keeps the width that its column had, which may have been widened since. */
    private static boolean isWordSized(byte[] bound) {
        return bound.length == Integer.BYTES || bound.length == Long.BYTES;
    }

    private static long whole(byte[] bound) {
        long value = bound[bound.length - 1];
        for (int i = bound.length - 2; i >= 0; i--) {
            value = (value << Byte.SIZE) | (bound[i] & 0xFF);
        }
        return value;
    }

    private static double real(byte[] bound) {
        return bound.length == Float.BYTES
                ? Float.intBitsToFloat((int) whole(bound))
                : Double.longBitsToDouble(whole(bound));
    }
}
