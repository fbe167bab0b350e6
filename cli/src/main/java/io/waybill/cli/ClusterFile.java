package io.waybill.cli;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * {@code cluster.json}: tells scripts about a local cluster, and lets a later command take it up again.
 *
 * @param client Iceberg client properties
 * @param port the first of its hundred ports
 * @param voters how many nodes it was founded with
 * @param zones over how many its nodes are dealt, or 0
 */
record ClusterFile(
        List<Entry> nodes,
        Map<String, String> client,
        Entry blob,
        int port,
        int voters,
        @JsonInclude(NON_DEFAULT) int zones) {
    private static final String NAME = "cluster.json";

    record Entry(
            String id,
            URI uri,
            long pid,
            String data,
            @JsonInclude(NON_EMPTY) @Nullable String zone) {
        static Entry of(LocalService service, String zone) {
            return new Entry(
                    service.id(),
                    service.uri(),
                    service.process().pid(),
                    service.data().toString(),
                    zone);
        }
    }

    static ClusterFile of(LocalCluster cluster, int voters, int zones) {
        return new ClusterFile(
                cluster.nodes().stream()
                        .map(node -> Entry.of(node, cluster.zoneOf(node)))
                        .toList(),
                cluster.clientProperties(),
                Entry.of(cluster.blob(), ""),
                cluster.ports().first(),
                voters,
                zones);
    }

    static Optional<ClusterFile> read(Path dir) {
        Path file = dir.resolve(NAME);
        try {
            return Files.exists(file)
                    ? Optional.of(JsonUtil.mapper().readValue(file.toFile(), ClusterFile.class))
                    : Optional.empty();
        } catch (IOException e) {
            throw new Failure("Cannot read " + file + ": " + e.getMessage(), e);
        }
    }

    void write(Path dir) {
        try {
            Path draft = dir.resolve(NAME + ".new");
            JsonUtil.mapper().writerWithDefaultPrettyPrinter().writeValue(draft.toFile(), this);
            Files.move(draft, dir.resolve(NAME), ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
