package io.waybill.tables.cleanup;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import io.waybill.tables.state.Reprieves;
import java.util.function.Function;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/** How much history a table's owner wants. As in Iceberg, a branch may set its own age and count. */
public record Retention(long maxAgeMillis, long minSnapshots) {
    /**
     * Has the catalog expire snapshots, which keeps stock loads and commits small. Unless the table is managed it is
     * off by default, since this expiry leaves the removed data files in storage. Turn it on for a busy table that only
     * gets appends. See journal/expiry.md.
     */
    public static final String ENABLED = "waybill.expire.enabled";

    /** Null if nothing is to expire. */
    public static @Nullable Retention of(Function<String, @Nullable String> properties, boolean byDefault) {
        String enabled = properties.apply(ENABLED);
        if (!(enabled == null ? byDefault : Boolean.parseBoolean(enabled))) {
            return null;
        }
        return new Retention(
                number(
                        properties.apply(TableProperties.MAX_SNAPSHOT_AGE_MS),
                        TableProperties.MAX_SNAPSHOT_AGE_MS_DEFAULT),
                number(
                        properties.apply(TableProperties.MIN_SNAPSHOTS_TO_KEEP),
                        TableProperties.MIN_SNAPSHOTS_TO_KEEP_DEFAULT));
    }

    public Retention of(SnapshotRef branch) {
        Integer count = branch.minSnapshotsToKeep();
        return new Retention(
                requireNonNullElse(branch.maxSnapshotAgeMs(), maxAgeMillis), count == null ? minSnapshots : count);
    }

    /**
     * How long {@linkplain Reprieves a reprieve} lasts. An engine's expiry takes the snapshot that was main's head one age ago, so
     * the whole age would fail nearly every one.
     */
    public long reprieveMillis(@Nullable SnapshotRef main) {
        return Math.min(maxAgeMillis, main == null ? maxAgeMillis : of(main).maxAgeMillis) / 2;
    }

    /** The first release stored any text. What is not a number keeps everything, since the default may be less than was meant. */
    private static long number(@Nullable String text, long unset) {
        return text == null ? unset : requireNonNullElse(Longs.tryParse(text.trim()), Long.MAX_VALUE);
    }
}
