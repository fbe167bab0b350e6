package io.waybill.harness.bench.setup;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.MoreExecutors;
import io.waybill.harness.bench.client.Session;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Run;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.StaticTableOperations;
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

    private Tables(Layout layout, FileIO io, boolean gzip) {
        this.gzip = gzip;
        this.layout = layout;
        this.io = io;
    }

    public static void create(Run run, List<Session> sessions) {
        Layout layout = run.layout();
        try (FileIO io = run.openStorage()) {
            // Not every catalog reads a compressed metadata file.
            Tables tables = new Tables(layout, io, run.target().waybill());
            IntStream.range(0, Layout.PARTITIONS).forEach(file -> layout.write(io, 0, file));
            Session first = sessions.getFirst();
            layout.namespaces().elementSet().stream()
                    .filter(namespace -> namespace.length() > 1)
                    .gather(Gatherers.mapConcurrent(
                            32,
                            namespace -> first.create(
                                    first.paths().namespaces(),
                                    Map.of("namespace", namespace.levels(), "properties", Map.of()))))
                    .forEach(_ -> {});
            layout.forEachTable(table -> tables.register(table, sessions.get(table % sessions.size())));
        }
    }

    private void register(int table, Session session) {
        String file = layout.metadataPath(table, "00000-" + UUID.randomUUID() + (gzip ? ".gz" : "") + ".metadata.json");
        try (JsonGenerator json = JsonUtil.mapper().createGenerator(open(file))) {
            writeMetadata(table, json);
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
    private void writeMetadata(int table, JsonGenerator json) throws IOException {
        int count = layout.startingSnapshots(table);
        ObjectNode head = (ObjectNode) JsonUtil.mapper().readTree(TableMetadataParser.toJson(layout.blank(table)));
        head.put("table-uuid", UUID.randomUUID().toString()).put("location", layout.location(table));
        if (count == 0) {
            json.writeTree(head);
            return;
        }
        Snapshot first = firstSnapshot(table);
        long[] ids = ThreadLocalRandom.current().longs(count, 1, Long.MAX_VALUE).toArray();
        ids[0] = first.snapshotId();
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
        writeHistory(first, ids, json);
        json.writeEndObject();
    }

    private void writeHistory(Snapshot first, long[] ids, JsonGenerator json) throws IOException {
        ObjectNode snapshot = (ObjectNode) JsonUtil.mapper().readTree(SnapshotParser.toJson(first));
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

    /** Has Iceberg write the manifest and its list, and commits nothing. */
    private Snapshot firstSnapshot(int table) {
        TableMetadata blank = layout.blank(table);
        StaticTableOperations operations = new StaticTableOperations(blank, io, null) {
            @Override
            public String metadataFileLocation(String fileName) {
                return layout.metadataPath(table, fileName);
            }
        };
        AppendFiles append = new BaseTable(operations, "new")
                .newFastAppend()
                .scanManifestsWith(MoreExecutors.newDirectExecutorService())
                .writeManifestsWith(MoreExecutors.newDirectExecutorService(), 1);
        IntStream.range(0, Layout.PARTITIONS)
                .forEach(file -> append.appendFile(layout.dataFile(table, file, file, Layout.ROWS_PER_FILE)));
        return append.apply();
    }
}
