package io.waybill.tables.commit.append;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.Set;
import org.apache.iceberg.SingleValueParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.DecimalType;
import org.jspecify.annotations.Nullable;

/** Reads the spec's JSON for a single value, in the spellings that Iceberg's parser refuses too. */
final class TypedValues {
    private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");
    private static final int MAX_DECIMAL_CHARS = 100;

    private TypedValues() {}

    static @Nullable Object parse(Type type, JsonNode value) {
        boolean isNumber = value.isNumber() || (value.isTextual() && NOT_FINITE.contains(value.textValue()));
        if (isNumber && type.typeId() == Type.TypeID.DOUBLE) {
            return Double.valueOf(value.asText());
        }
        if (isNumber && type.typeId() == Type.TypeID.FLOAT) {
            return Float.valueOf(value.asText());
        }
        // A JSON number with a fraction has been rounded to a double by now, so only text will do for those.
        if (type instanceof DecimalType decimal && (value.isTextual() || value.isIntegralNumber())) {
            return decimal(decimal, value.asText());
        }
        return SingleValueParser.fromJson(type, value);
    }

    private static BigDecimal decimal(DecimalType type, String text) {
        checkArgument(text.length() <= MAX_DECIMAL_CHARS, "A value is too long for a %s", type);
        BigDecimal value = new BigDecimal(text).stripTrailingZeros();
        long digits = (long) value.precision() - value.scale() + type.scale();
        checkArgument(
                value.signum() == 0 || (value.scale() <= type.scale() && digits <= type.precision()),
                "%s is no %s",
                text,
                type);
        return value.setScale(type.scale());
    }
}
