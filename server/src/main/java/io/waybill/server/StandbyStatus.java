package io.waybill.server;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.ledger.store.Backlog;
import io.waybill.server.Replicas.Replica;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** How far a standby has got. It serves nothing, so it keeps this in a file, and may keep metrics in another. */
final class StandbyStatus {
    private static final String JSON = "status.json";

    private final Path directory;
    private final @Nullable Path metrics;

    /** What the last look at the other region found. */
    volatile @Nullable String cannotFence = "It has not been asked yet";

    volatile long archiveLagMillis;

    StandbyStatus(Path directory, @Nullable Path metrics) {
        this.metrics = metrics;
        this.directory = directory;
    }

    static JsonNode readIn(Path directory) throws IOException {
        return JsonUtil.mapper().readTree(Files.readAllBytes(directory.resolve(JSON)));
    }

    /** Before it follows anything. */
    void write(String problem) {
        publish(JsonUtil.mapper().createObjectNode().put("problem", problem));
    }

    void write(String cluster, Backlog backlog, Arrivals arrivals, List<Replica> warehouses, @Nullable String problem) {
        long until = backlog.decidedMillis();
        ObjectNode status = JsonUtil.mapper()
                .createObjectNode()
                .put("cluster", cluster)
                .put("archive-until-at-ms", until)
                .put("archive-lag-seconds", archiveLagMillis / 1000.0)
                .put("pending-changes", backlog.pending().size())
                .put("cannot-fence", cannotFence)
                .put("problem", problem);
        ArrayNode rows = status.putArray("warehouses");
        Map<String, ObjectNode> byName = new LinkedHashMap<>();
        warehouses.forEach(it -> byName.put(
                it.name(),
                rows.addObject()
                        .put("warehouse", it.name())
                        .put("replica", it.place())
                        .put("files-until-at-ms", until)));
        long now = System.currentTimeMillis();
        long oldest = now;
        for (Arrivals.Watch watch : arrivals.watches()) {
            ObjectNode row = byName.remove(watch.replica.name());
            if (row != null) {
                row.put("files-until-at-ms", watch.command.timeMillis())
                        .put("waits-for", watch.lack.isEmpty() ? null : watch.lack);
                oldest = Math.min(oldest, watch.command.timeMillis());
            }
        }
        publish(status.put("files-lag-seconds", (now - oldest) / 1000.0));
    }

    private void publish(ObjectNode status) {
        long now = System.currentTimeMillis();
        replace(directory.resolve(JSON), status.put("written-at-ms", now).toString());
        if (metrics == null) {
            return;
        }
        replace(
                metrics,
                gauge("written_timestamp_seconds", now / 1000)
                        + gauge(
                                "archive_timestamp_seconds",
                                status.path("archive-until-at-ms").asLong() / 1000)
                        + gauge(
                                "archive_lag_seconds",
                                status.path("archive-lag-seconds").asDouble())
                        + gauge(
                                "files_lag_seconds",
                                status.path("files-lag-seconds").asDouble())
                        + gauge(
                                "pending_changes",
                                status.path("pending-changes").asLong())
                        + gauge("problem", status.hasNonNull("problem") ? 1 : 0));
    }

    private static String gauge(String name, Number value) {
        return "# TYPE waybill_standby_%s gauge\nwaybill_standby_%1$s %s\n".formatted(name, value);
    }

    private static void replace(Path file, String text) {
        try {
            Path next = Files.writeString(Path.of(file + ".next"), text);
            Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
