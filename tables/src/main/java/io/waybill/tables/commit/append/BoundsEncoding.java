package io.waybill.tables.commit.append;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Utf8;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.NaNUtil;
import org.jspecify.annotations.Nullable;

/**
 * How an append writes its files' lower and upper bounds. The REST spec has typed values, and Iceberg's Java library has
 * the hex of their bytes, so "100019" can be either. A wrong bound hides rows, and a missing one only costs a read.
 */
enum BoundsEncoding {
    TYPED,
    HEX,
    /** Each bound is read in the one way that it can be, and dropped if there are two. */
    UNSTATED;

    private static final Pattern NUMBER = Pattern.compile("[1-9]\\d*+(?:[eE]\\d++)?");

    static BoundsEncoding parse(@Nullable String name) {
        return switch (name) {
            case null -> UNSTATED;
            case "typed" -> TYPED;
            case "hex" -> HEX;
            default -> throw new IllegalArgumentException("bounds-encoding must be typed or hex, and is " + name);
        };
    }

    /** Null if the bound is dropped. */
    byte @Nullable [] read(JsonNode value, @Nullable Type type) {
        if (this == HEX) {
            String hex = value.textValue();
            checkArgument(hex != null && isHex(hex), "The bound %s is not hex", value);
            byte[] bound = HexFormat.of().parseHex(hex);
            // Readers fail on bytes that are no value of the column's type.
            return type == null || fits(bound, type) ? bound : null;
        }
        if (type == null || !hasOrder(type)) {
            return null;
        }
        if (this == UNSTATED && value.isTextual() && isHex(value.textValue())) {
            byte[] bound = HexFormat.of().parseHex(value.textValue());
            if (type.typeId() == Type.TypeID.STRING || fits(bound, type)) {
                return hasOtherReading(value.textValue(), type) ? null : bound;
            }
        }
        Object typed = TypedValues.parse(type, value);
        return NaNUtil.isNaN(typed) ? null : ByteBuffers.toByteArray(Conversions.toByteBuffer(type, typed));
    }

    private static boolean hasOrder(Type type) {
        return switch (type.typeId()) {
            case GEOMETRY, GEOGRAPHY, UNKNOWN -> false;
            default -> type.isPrimitiveType();
        };
    }

    private static boolean isHex(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (!HexFormat.isHexDigit(text.charAt(i))) {
                return false;
            }
        }
        return text.length() % 2 == 0;
    }

    /** A long or a double may have been an int or a float when the file was written. */
    private static boolean fits(byte[] bound, Type type) {
        int bytes = bound.length;
        return switch (type.typeId()) {
            case BOOLEAN -> bytes == 1 && (bound[0] == 0 || bound[0] == 1);
            case INTEGER, FLOAT, DATE -> bytes == 4;
            case LONG, DOUBLE -> bytes == 4 || bytes == 8;
            case TIME, TIMESTAMP, TIMESTAMP_NANO -> bytes == 8;
            case UUID -> bytes == 16;
            case DECIMAL -> bytes >= 1 && bytes <= 16;
            case STRING -> Utf8.isWellFormed(bound);
            default -> true;
        };
    }

    /** Some writers quote numbers, and write dates and times as digits. */
    private static boolean hasOtherReading(String hex, Type type) {
        return switch (type.typeId()) {
            case BINARY, FIXED, UUID, BOOLEAN -> false;
            case STRING -> !hex.isEmpty();
            case DECIMAL -> hex.matches("\\d++(?:[eE]\\d++)?");
            default -> NUMBER.matcher(hex).matches();
        };
    }
}
