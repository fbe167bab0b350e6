package io.waybill.harness.bench.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.waybill.harness.bench.workload.Blobs;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.manifest.ManifestListWriter;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.EnvironmentContext;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifierParser;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.metrics.CommitMetrics;
import org.apache.iceberg.metrics.CommitMetricsResult;
import org.apache.iceberg.metrics.DefaultMetricsContext;
import org.apache.iceberg.metrics.ImmutableCommitReport;
import org.apache.iceberg.metrics.Timer;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * The steps of Iceberg's {@code newAppend().commit()} for one file, without the library. Nine stock commits in ten are
 * this, and the library spends most of each on parsing and printing the same schemas again.
 */
final class PlainAppend {
    private final StandIn client;
    private final Layout layout;
    private final FileIO io;
    private final Witness witness;
    private final DataFile file;
    private final UUID commit = UUID.randomUUID();
    private final CommitMetrics metrics = CommitMetrics.of(new DefaultMetricsContext());
    private final List<String> written = new ArrayList<>();
    private long manifestLength;

    private record Built(ObjectNode request, JsonNode snapshot) {}

    PlainAppend(StandIn client, Layout layout, FileIO io, Witness witness, DataFile file) {
        this.client = client;
        this.layout = layout;
        this.io = io;
        this.witness = witness;
        this.file = file;
    }

    /** Commits and returns null, or returns a load that only the library can go on from, as when a merge is due. */
    @Nullable
    TableReply run() {
        Timer.Timed timed = metrics.totalDuration().start();
        while (true) {
            TableReply base = refresh();
            Built built = build(base);
            if (built == null) {
                written.forEach(io::deleteFile);
                return base;
            }
            JsonNode saved;
            try {
                saved = ownIn(client.commit(witness.table(), built.request().toString()));
            } catch (CommitFailedException _) {
                continue;
            }
            timed.stop();
            refresh();
            if (saved != null) {
                cleanUp(saved, witness.sequence());
            }
            return null;
        }
    }

    /** Returns its part of a transaction's request, or null if only the library can build that. */
    @Nullable
    String stage(TableReply base) {
        Timer.Timed timed = metrics.totalDuration().start();
        Built built = build(base);
        if (built == null) {
            return null;
        }
        timed.stop();
        cleanUp(built.snapshot(), base.lastSequence() + 1);
        return built.request()
                .putRawValue("identifier", new RawValue(TableIdentifierParser.toJson(layout.name(witness.table()))))
                .toString();
    }

    private @Nullable Built build(TableReply base) {
        JsonNode table = base.outline(witness.firstSeen());
        lookForOwn(table);
        JsonNode head = snapshot(table, table.path("current-snapshot-id").asLong());
        List<Manifest> inherited = head == null ? List.of() : manifestsOf(head);
        if (head == null || (merges(table) && isMergeDue(inherited))) {
            return null;
        }
        metrics.attempts().increment();
        return request(
                table, writeSnapshot(base, table.path("current-schema-id").asInt(), head, inherited));
    }

    private SnapshotInfo writeSnapshot(TableReply base, int schemaId, JsonNode parent, List<Manifest> inherited) {
        long sequence = base.lastSequence() + 1;
        long id = witness.snapshotId();
        String manifest = path(commit + "-m0.avro");
        if (written.isEmpty()) {
            OneFileManifest format = client.manifests(
                    witness.table(),
                    schemaId,
                    () -> base.metadata(base.lastSequence()).spec());
            manifestLength = write(manifest, format.bytes(file, id));
        }
        List<Manifest> all =
                new ArrayList<>(List.of(OneFileManifest.listed(manifest, manifestLength, file, id, sequence)));
        inherited.stream()
                .filter(Manifest::hasLiveFiles)
                .sorted(Comparator.comparing(Manifest::content))
                .forEach(all::add);
        String list = path("snap-" + id + "-" + written.size() + "-" + commit + ".avro");
        SnapshotInfo snapshot = new SnapshotInfo(
                id,
                parent.path("snapshot-id").asLong(),
                sequence,
                System.currentTimeMillis(),
                summary(parent.path("summary"), all.size() - 1),
                list,
                schemaId,
                null,
                null,
                null);
        write(list, ManifestListWriter.writeDescribed(2, snapshot, all));
        return snapshot;
    }

    private Map<String, String> summary(JsonNode parent, int manifestsKept) {
        SnapshotSummary.Builder added = SnapshotSummary.builder();
        added.addedFile(layout.blank(witness.table()).spec(), file);
        added.set(SnapshotSummary.CREATED_MANIFESTS_COUNT, "1");
        added.set(SnapshotSummary.KEPT_MANIFESTS_COUNT, Integer.toString(manifestsKept));
        added.set(SnapshotSummary.REPLACED_MANIFESTS_COUNT, "0");
        Map<String, String> summary = new LinkedHashMap<>(Map.of(SnapshotInfo.OPERATION, DataOperations.APPEND));
        summary.putAll(added.build());
        Map<String, Long> growth = Map.of(
                SnapshotSummary.TOTAL_RECORDS_PROP,
                file.recordCount(),
                SnapshotSummary.TOTAL_FILE_SIZE_PROP,
                file.fileSizeInBytes(),
                SnapshotSummary.TOTAL_DATA_FILES_PROP,
                1L);
        parent.forEachEntry((name, total) -> {
            if (name.startsWith("total-")) {
                summary.put(name, Long.toString(total.asLong() + growth.getOrDefault(name, 0L)));
            }
        });
        summary.putAll(witness.summary());
        summary.putAll(EnvironmentContext.get());
        return summary;
    }

    private static Built request(JsonNode table, SnapshotInfo snapshot) {
        ObjectNode request = JsonUtil.mapper().createObjectNode();
        ArrayNode requirements = request.putArray("requirements");
        requirements.addObject().put("type", "assert-table-uuid").set("uuid", table.get("table-uuid"));
        requirements
                .addObject()
                .put("type", "assert-ref-snapshot-id")
                .put("ref", "main")
                .put("snapshot-id", snapshot.parentId());
        ArrayNode updates = request.putArray("updates");
        ObjectNode added = updates.addObject()
                .put("action", "add-snapshot")
                .putObject("snapshot")
                .put("sequence-number", snapshot.sequenceNumber())
                .put("snapshot-id", snapshot.id())
                .put("parent-snapshot-id", snapshot.parentId())
                .put("timestamp-ms", snapshot.timestampMillis());
        snapshot.summary().forEach(added.putObject("summary")::put);
        added.put("manifest-list", snapshot.manifestList()).put("schema-id", snapshot.schemaId());
        updates.addObject()
                .put("action", "set-snapshot-ref")
                .put("ref-name", "main")
                .put("snapshot-id", snapshot.id())
                .put("type", "branch");
        return new Built(request, added);
    }

    /** Deletes whatever the committed snapshot does not use, and reports. */
    private void cleanUp(JsonNode saved, long sequence) {
        written.remove(saved.path("manifest-list").asText());
        manifestsOf(saved).forEach(manifest -> written.remove(manifest.path()));
        written.forEach(io::deleteFile);
        client.report(
                witness.table(),
                ImmutableCommitReport.builder()
                        .tableName("bench." + layout.name(witness.table()))
                        .snapshotId(witness.snapshotId())
                        .operation(DataOperations.APPEND)
                        .sequenceNumber(sequence)
                        .metadata(EnvironmentContext.get())
                        .commitMetrics(CommitMetricsResult.from(metrics, JsonUtil.getStringMap("summary", saved)))
                        .build());
    }

    private TableReply refresh() {
        return witness.load(() -> client.refresh(witness.table()), TableReply::lastSequence);
    }

    /** It is the head of a commit's reply, unless that is a late replay. The library finds it in its next refresh. */
    private @Nullable JsonNode ownIn(TableReply reply) {
        witness.acknowledge(reply.lastSequence());
        JsonNode own = lookForOwn(reply.outline(reply.lastSequence()));
        return own != null ? own : lookForOwn(reply.outline(witness.firstSeen()));
    }

    private @Nullable JsonNode lookForOwn(JsonNode table) {
        JsonNode own = snapshot(table, witness.snapshotId());
        if (own != null) {
            witness.found(own.path("sequence-number").asLong());
        }
        return own;
    }

    private static @Nullable JsonNode snapshot(JsonNode table, long id) {
        return table.path("snapshots")
                .valueStream()
                .filter(snapshot -> snapshot.path("snapshot-id").asLong() == id)
                .findAny()
                .orElse(null);
    }

    private static boolean merges(JsonNode table) {
        return table.path("properties")
                .path(TableProperties.MANIFEST_MERGE_ENABLED)
                .asText("true")
                .equalsIgnoreCase("true");
    }

    private static boolean isMergeDue(List<Manifest> inherited) {
        long data = inherited.stream().filter(Manifest::isData).count();
        return Math.max(data + 1, inherited.size() - data) >= TableProperties.MANIFEST_MIN_MERGE_COUNT_DEFAULT
                || inherited.stream().mapToLong(Manifest::length).sum()
                        > TableProperties.MANIFEST_TARGET_SIZE_BYTES_DEFAULT / 2;
    }

    private List<Manifest> manifestsOf(JsonNode snapshot) {
        String list = snapshot.path("manifest-list").asText();
        return ManifestListReader.read(list, Blobs.read(io, list));
    }

    private int write(String path, byte[] bytes) {
        Blobs.write(io, path, bytes);
        written.add(path);
        return bytes.length;
    }

    private String path(String name) {
        return layout.metadataPath(witness.table(), name);
    }
}
