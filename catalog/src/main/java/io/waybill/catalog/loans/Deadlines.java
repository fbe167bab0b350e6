package io.waybill.catalog.loans;

import com.google.common.hash.Hashing;
import io.waybill.catalog.Platform;
import io.waybill.catalog.names.Names;
import io.waybill.tables.memory.SharedCaches;
import java.time.Duration;
import org.apache.iceberg.catalog.TableIdentifier;

/** When each table's loan ends, by this node's monotonic clock. An extension never moves an end back. */
final class Deadlines {
    private static final int MAX_LOANS = 50_000;

    private final Platform platform;

    /** By the hash of a name, which may be of any length and no table's. */
    private final SharedCaches.Part<Long, Long> nanos;

    Deadlines(Platform platform, SharedCaches caches, String name) {
        this.nanos = caches.counted(name, MAX_LOANS);
        this.platform = platform;
    }

    boolean outlasts(TableIdentifier table, Duration time) {
        Long end = nanos.get(hashOf(table));
        return end != null && end - platform.nanoTime() > time.toNanos();
    }

    void extend(TableIdentifier table, long endNanos) {
        nanos.merge(hashOf(table), endNanos, (old, asked) -> asked - old > 0 ? asked : old);
    }

    /** Numbered names often share a {@code hashCode}, and a table that seemed to be on loan would never be asked for. */
    private static long hashOf(TableIdentifier table) {
        return Hashing.farmHashFingerprint64().hashBytes(Names.key(table)).asLong();
    }
}
