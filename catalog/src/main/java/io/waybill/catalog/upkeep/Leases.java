package io.waybill.catalog.upkeep;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.catalog.Platform;
import io.waybill.catalog.Request;
import io.waybill.catalog.Waits;
import io.waybill.ledger.NonBlocking;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.catalog.TableIdentifierParser;
import org.jspecify.annotations.Nullable;

/** The {@link Lease} of each table that upkeep has lately come to on this node. Any other table costs one look-up. */
public final class Leases {
    private static final int UUID_LENGTH = 36;
    private static final Duration SWEEP_PAUSE = Duration.ofMinutes(10);

    private final Platform platform;
    private final Map<TableIdentifier, Lease> byTable = new ConcurrentHashMap<>();
    private volatile long sweptAt;

    public Leases(Platform platform) {
        this.platform = platform;
        this.sweptAt = now();
    }

    /** Notes a load, and waits for upkeep's commit if the load may begin a statement that the commit would spoil. */
    public void beforeLoad(Request load) {
        Lease lease = byTable.isEmpty() ? null : byTable.get(load.table());
        Lease.Hold hold = lease == null ? null : lease.loading(clientOf(load), now());
        if (hold != null) {
            NonBlocking.leave();
            var _ = new Waits(platform).within(hold.limit(), hold.end());
        }
    }

    /** Call it once a commit has landed, and before its sender is told. */
    public void afterCommit(Request commit, JsonNode body) {
        if (byTable.isEmpty()) {
            return;
        }
        if (!commit.name().isEmpty()) {
            afterCommit(commit.table(), commit, body);
            return;
        }
        for (JsonNode change : body.path("table-changes")) {
            afterCommit(TableIdentifierParser.fromJson(change.path("identifier")), commit, change);
        }
    }

    private void afterCommit(TableIdentifier table, Request commit, JsonNode change) {
        Lease lease = byTable.get(table);
        if (lease != null) {
            boolean endsStatement = change.path("updates")
                    .valueStream()
                    .anyMatch(update -> isStatement(update.path("snapshot").path("summary")));
            lease.committed(clientOf(commit), endsStatement, now());
        }
    }

    /** A sink's upserts name no file of another commit, so no compaction makes them fail. */
    private static boolean isStatement(JsonNode summary) {
        String operation = summary.path("operation").asText();
        return (operation.equals(DataOperations.OVERWRITE) || operation.equals(DataOperations.DELETE))
                && !summary.has("flink.job-id")
                && !summary.has(SnapshotSummary.ADD_EQ_DELETE_FILES_PROP);
    }

    @Nullable
    Lease find(TableIdentifier table) {
        return byTable.get(table);
    }

    /** @param idleMillis how long ago the table last changed */
    Lease open(TableIdentifier table, long idleMillis, long longestStatement) {
        long now = now();
        if (now - sweptAt > SWEEP_PAUSE.toMillis()) {
            sweptAt = now;
            byTable.values().removeIf(lease -> lease.isForgotten(now));
        }
        return byTable.computeIfAbsent(table, _ -> new Lease(now, now - idleMillis, longestStatement));
    }

    long now() {
        return TimeUnit.NANOSECONDS.toMillis(platform.nanoTime());
    }

    /** Waybill's client adds its thread to the id of its catalog, and an engine may load on one thread and commit on another. */
    static String clientOf(Request request) {
        String client = request.caller().client();
        return client.startsWith("-", UUID_LENGTH) ? client.substring(0, UUID_LENGTH) : client;
    }
}
