package io.waybill.catalog.turns;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Who commits. Many threads may share one client, as in a Spark driver.
 *
 * @param snapshotId which Iceberg's Java library keeps when it retries
 * @param movable whether the commit would be rebased, and so has no use for a turn unless it has lost one itself
 */
public record Writer(String client, @Nullable Long snapshotId, boolean movable) {
    /** Whether a commit may use the turn that this writer lost a race for. */
    boolean covers(Writer other) {
        return client.equals(other.client) && (!other.movable || Objects.equals(snapshotId, other.snapshotId));
    }
}
