package io.waybill.tables.state;

import com.google.common.primitives.Longs;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How long a file stays after its table has let go of it, for the readers who hold an older version.
 *
 * @param metadataFileMillis the same for metadata files, which executors open hours after their job loaded the table
 */
public record Grace(long millis, long metadataFileMillis) {
    public static final String PROPERTY = "waybill.managed.grace-ms";
    private static final long MAX_MILLIS = Duration.ofDays(365).toMillis();
    public static final Grace USUAL =
            new Grace(Duration.ofHours(1).toMillis(), Duration.ofHours(6).toMillis());

    /** A registered table may bring any text. What is not a valid time gets the longest. */
    public static Grace of(@Nullable String property) {
        if (property == null) {
            return USUAL;
        }
        Long stated = Longs.tryParse(property.trim());
        long millis = stated == null || stated < 0 ? MAX_MILLIS : Math.min(stated, MAX_MILLIS);
        return new Grace(millis, Math.max(millis, Math.min(6 * millis, USUAL.metadataFileMillis)));
    }
}
