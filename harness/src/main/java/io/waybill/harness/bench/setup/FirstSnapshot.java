package io.waybill.harness.bench.setup;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.MoreExecutors;
import io.waybill.harness.bench.workload.Blobs;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.manifest.ManifestListWriter;
import io.waybill.tables.state.SnapshotInfo;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * The first snapshot of all tables that start alike. Iceberg writes it once, and each table gets files of its own with
 * the same content, which is ten times quicker.
 */
final class FirstSnapshot {
    static final long ID = 4_000_000_000_000_000_001L;

    private final int format;
    private final Snapshot snapshot;
    private final Manifest listed;
    private final byte[] manifest;

    FirstSnapshot(Layout layout, int table) {
        TableMetadata blank = layout.blank(table);
        FileIO memory = new InMemoryFileIO();
        StaticTableOperations operations = new StaticTableOperations(blank, memory, null) {
            @Override
            public String metadataFileLocation(String fileName) {
                return layout.metadataPath(table, fileName);
            }

            @Override
            public long newSnapshotId() {
                return ID;
            }
        };
        AppendFiles append = new BaseTable(operations, "new")
                .newFastAppend()
                .scanManifestsWith(MoreExecutors.newDirectExecutorService())
                .writeManifestsWith(MoreExecutors.newDirectExecutorService(), 1);
        IntStream.range(0, Layout.PARTITIONS)
                .forEach(file -> append.appendFile(layout.dataFile(table, file, file, Layout.ROWS_PER_FILE)));
        this.format = blank.formatVersion();
        this.snapshot = append.apply();
        String list = snapshot.manifestListLocation();
        this.listed = ManifestListReader.read(list, Blobs.read(memory, list)).getFirst();
        this.manifest = Blobs.read(memory, listed.path());
        // All such FileIOs keep their files in one static map.
        List.of(list, listed.path()).forEach(memory::deleteFile);
    }

    /** Writes a table's manifest and list, and returns its snapshot. */
    ObjectNode write(FileIO io, String manifestPath, String listPath) throws IOException {
        Blobs.write(io, manifestPath, manifest);
        Blobs.write(
                io,
                listPath,
                ManifestListWriter.writeDescribed(
                        format, SnapshotInfo.of(snapshot), List.of(listed.at(manifestPath, manifest.length))));
        return ((ObjectNode) JsonUtil.mapper().readTree(SnapshotParser.toJson(snapshot)))
                .put("manifest-list", listPath);
    }

    /** How many row ids it takes, from format 3 on. */
    @Nullable
    Long addedRows() {
        return snapshot.addedRows();
    }
}
