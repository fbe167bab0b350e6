package io.waybill.harness.bench.setup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.harness.bench.client.Session;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Part;
import io.waybill.harness.bench.workload.Run;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.JsonUtil;

/**
 * Makes a run's tables. Each is written straight to storage and then registered, so a long history costs one request.
 * A table's first snapshot adds one file to each partition, and the others share its manifest list.
 */
public final class Tables {
    private static final Duration AGE = Duration.ofHours(1);

    private final Layout layout;
    private final FileIO io;
    private final boolean gzip;
    private final long newestMillis = System.currentTimeMillis() - AGE.toMillis();

    // Both by the layout's blank, which tables that start alike share.
    private final Map<TableMetadata, JsonNode> heads = new ConcurrentHashMap<>();
    private final Map<TableMetadata, FirstSnapshot> firstSnapshots = new ConcurrentHashMap<>();

    private record Paths(String metadata, String list, String manifest) {}

    public Tables(Run run, Layout layout, FileIO io) {
        // Not every catalog reads a compressed metadata file.
        this.gzip = run.target().waybill();
        this.layout = layout;
        this.io = io;
    }

    /** Makes all of a small run's tables. */
    public static void create(Run run, List<Session> sessions) {
        Layout layout = run.layout();
        try (FileIO io = run.openStorage()) {
            Tables tables = new Tables(run, layout, io);
            tables.createShared(sessions.getFirst());
            layout.forEachTable(Part.WHOLE, table -> tables.create(table, sessions.get(table % sessions.size())));
        }
    }

    /** Makes the namespaces and the data files, which must be there before any table. */
    public void createShared(Session session) {
        IntStream.range(0, Layout.PARTITIONS).forEach(file -> layout.write(io, 0, file));
        layout.namespaces().elementSet().stream()
                .filter(namespace -> namespace.length() > 1)
                .gather(Gatherers.mapConcurrent(
                        32,
                        namespace -> session.create(
                                session.paths().namespaces(),
                                Map.of("namespace", namespace.levels(), "properties", Map.of()))))
                .forEach(_ -> {});
    }

    /** Whether a load shows the table with the metadata file and the whole history that it was made with, and no more. */
    public boolean isAsCreated(int table, JsonNode load) {
        Paths paths = pathsOf(table);
        JsonNode metadata = load.path("metadata");
        long parent = -1;
        int sequence = 0;
        for (JsonNode snapshot : metadata.path("snapshots")) {
            if (snapshot.path("sequence-number").asLong() != ++sequence
                    || snapshot.path("parent-snapshot-id").asLong(-1) != parent
                    || !snapshot.path("manifest-list").asText().equals(paths.list())) {
                return false;
            }
            parent = snapshot.path("snapshot-id").asLong();
        }
        return sequence == layout.startingSnapshots(table)
                && metadata.path("current-snapshot-id").asLong(-1) == parent
                && load.path("metadata-location").asText().equals(paths.metadata());
    }

    /** The files of its own that a table is made with. */
    public List<String> filesOf(int table) {
        Paths paths = pathsOf(table);
        return layout.startingSnapshots(table) == 0
                ? List.of(paths.metadata())
                : List.of(paths.metadata(), paths.list(), paths.manifest());
    }

    private Paths pathsOf(int table) {
        UUID commit = UUID.nameUUIDFromBytes(layout.location(table).getBytes(UTF_8));
        return new Paths(
                layout.metadataPath(table, "00000-" + commit + (gzip ? ".gz" : "") + ".metadata.json"),
                layout.metadataPath(table, "snap-" + FirstSnapshot.ID + "-1-" + commit + ".avro"),
                layout.metadataPath(table, commit + "-m0.avro"));
    }

    public void create(int table, Session session) {
        Paths paths = pathsOf(table);
        String file = paths.metadata();
        try (JsonGenerator json = JsonUtil.mapper().createGenerator(open(file))) {
            writeMetadata(table, paths, json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        ObjectNode request = JsonUtil.mapper()
                .createObjectNode()
                .put("name", layout.name(table).name())
                .put("metadata-location", file);
        session.submit(session.paths().register(layout.name(table).namespace()), session.newKey(), request.toString())
                .requireSuccess();
    }

    private OutputStream open(String file) throws IOException {
        OutputStream out = io.newOutputFile(file).createOrOverwrite();
        return gzip ? new GZIPOutputStream(out, 1 << 14) : out;
    }

    /** Streamed, because Iceberg's builder would take quadratic time over a long history. */
    private void writeMetadata(int table, Paths paths, JsonGenerator json) throws IOException {
        int count = layout.startingSnapshots(table);
        ObjectNode head = JsonUtil.mapper().createObjectNode();
        heads.computeIfAbsent(
                        layout.blank(table), blank -> JsonUtil.parse(TableMetadataParser.toJson(blank), all -> all))
                .forEachEntry(head::set);
        head.put("table-uuid", UUID.randomUUID().toString()).put("location", layout.location(table));
        if (count == 0) {
            json.writeTree(head);
            return;
        }
        FirstSnapshot first =
                firstSnapshots.computeIfAbsent(layout.blank(table), _ -> new FirstSnapshot(layout, table));
        long[] ids = ThreadLocalRandom.current().longs(count, 1, Long.MAX_VALUE).toArray();
        ids[0] = FirstSnapshot.ID;
        head.remove(List.of("snapshots", "snapshot-log"));
        head.put("last-sequence-number", count).put("current-snapshot-id", ids[count - 1]);
        if (layout.isFormatThree(table)) {
            head.put("next-row-id", first.addedRows());
        }
        head.putObject("refs")
                .putObject("main")
                .put("snapshot-id", ids[count - 1])
                .put("type", "branch");
        json.writeStartObject();
        for (var field : head.properties()) {
            json.writePOJOField(field.getKey(), field.getValue());
        }
        writeHistory(first, first.write(io, paths.manifest(), paths.list()), ids, json);
        json.writeEndObject();
    }

    private void writeHistory(FirstSnapshot first, ObjectNode snapshot, long[] ids, JsonGenerator json)
            throws IOException {
        json.writeArrayFieldStart("snapshots");
        for (int i = 0; i < ids.length; i++) {
            json.writeTree(snapshot.put("sequence-number", i + 1)
                    .put("snapshot-id", ids[i])
                    .put("timestamp-ms", timeOf(i, ids)));
            snapshot.put("parent-snapshot-id", ids[i]);
            if (first.addedRows() != null) {
                snapshot.put("first-row-id", first.addedRows()).put("added-rows", 0);
            }
        }
        json.writeEndArray();
        json.writeArrayFieldStart("snapshot-log");
        for (int i = 0; i < ids.length; i++) {
            json.writePOJO(Map.of("timestamp-ms", timeOf(i, ids), "snapshot-id", ids[i]));
        }
        json.writeEndArray();
    }

    private long timeOf(int index, long[] ids) {
        return newestMillis - 1000L * (ids.length - index);
    }
}
