package io.waybill.catalog.turns;

import org.jspecify.annotations.Nullable;

/**
 * Who commits. Many threads may share one client, as in a Spark driver; then only the snapshot id, which Iceberg's Java
 * library keeps when it retries, tells their commits apart.
 *
 * @param snapshotId null for any commit of the client's
 */
public record Writer(String client, @Nullable Long snapshotId) {
    boolean covers(Writer other) {
        return client.equals(other.client) && (snapshotId == null || snapshotId.equals(other.snapshotId));
    }
}
