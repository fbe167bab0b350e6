package io.waybill.protocol;

import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Idempotency keys are UUIDv7s: the time inside is how a key that has been forgotten can still be refused. */
public final class Keys {
    private Keys() {}

    /** The key with this time, filled with 74 bits of {@code high} and {@code low}. */
    public static UUID of(long epochMillis, long high, long low) {
        return new UUID(epochMillis << 16 | 0x7000 | (high & 0xFFF), Long.MIN_VALUE | low >>> 2);
    }

    public static UUID mint(long epochMillis, RandomGenerator random) {
        return of(epochMillis, random.nextLong(), random.nextLong());
    }

    /** Reads a key in either letter case, or returns null if the text is not a UUIDv7. */
    public static @Nullable UUID parse(String text) {
        try {
            UUID key = UUID.fromString(text);
            // The JDK also takes signs, short groups and other scripts' digits.
            return key.version() == 7 && key.variant() == 2 && key.toString().equalsIgnoreCase(text) ? key : null;
        } catch (IllegalArgumentException notAUuid) {
            return null;
        }
    }

    public static long mintedAtMillis(UUID key) {
        return key.getMostSignificantBits() >>> 16;
    }
}
