package io.waybill.tables.state;

import com.google.common.primitives.Longs;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How much history a table's owner wants stock clients to see.
 *
 * @param size how many of the newest snapshots they see
 * @param ageMillis for how long they also see every snapshot
 */
public record WindowRule(int size, long ageMillis) {
    /**
     * Makes stock loads and commits cost the same at any length of history. No table has it by default, since stock
     * clients lose sight of the earlier snapshots. Set it where a long history must be kept. See journal/window.md.
     */
    public static final String SIZE = "waybill.history.window";

    public static final String AGE = SIZE + "-ms";

    /** No rule makes a window longer, by either of its numbers. */
    public static final int MAX_SIZE = 1_000_000;

    public static final long MAX_AGE_MILLIS = 365L * 24 * 3600 * 1000;

    /** A commit that takes less time than this finds its base in the window, however busy the table is. */
    private static final long DEFAULT_AGE_MILLIS = 10_000;

    /** Finds a table's rule, which it may inherit. Null stands for no window. */
    public interface Finder {
        @Nullable
        WindowRule of(Definition table);
    }

    /** Null for no window. Earlier releases stored any text, and what is not a number hides nothing. */
    public static @Nullable WindowRule of(Function<String, @Nullable String> properties) {
        Long size = Longs.tryParse(Objects.requireNonNullElse(properties.apply(SIZE), ""));
        if (size == null || size <= 0) {
            return null;
        }
        String text = properties.apply(AGE);
        Long age = text == null ? Long.valueOf(DEFAULT_AGE_MILLIS) : Longs.tryParse(text);
        return age == null ? null : new WindowRule((int) Math.min(size, MAX_SIZE), Math.clamp(age, 0, MAX_AGE_MILLIS));
    }
}
