package io.waybill.tables.state;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/** One setting that stands for all that a table with many appends needs. Each property that is set anywhere wins over it. */
public final class Profile {
    /**
     * Lets stock engines append and change rows side by side, and has the table looked after. No table has it by default,
     * since it weakens isolation and hides old snapshots from stock clients. See journal/streaming-profile.md.
     */
    public static final String PROPERTY = "waybill.profile";

    public static final String STREAMING = "streaming";

    /** Takes a table out of its namespace's profile. */
    public static final String NONE = "none";

    /** Has {@code waybill upkeep} compact a table. It is off by default, since an owner may compact by other means. */
    public static final String UPKEEP = "waybill.upkeep";

    /** What {@link #STREAMING} stands for, beside the {@link WriteModes}, which depend on the format. It sets no retention. */
    public static final Map<String, String> IMPLIED = ImmutableSortedMap.of(
            TableProperties.DELETE_ISOLATION_LEVEL,
            "snapshot",
            TableProperties.UPDATE_ISOLATION_LEVEL,
            "snapshot",
            TableProperties.MERGE_ISOLATION_LEVEL,
            "snapshot",
            "waybill.managed",
            "true",
            WindowRule.SIZE,
            "200",
            WindowRule.AGE,
            "90000",
            UPKEEP,
            "true");

    private Profile() {}

    public static boolean isStreaming(@Nullable String value) {
        return STREAMING.equalsIgnoreCase(value);
    }
}
