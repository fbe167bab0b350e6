package io.waybill.harness.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.harness.bench.client.LiveFiles;
import io.waybill.harness.bench.workload.Layout;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.FileIO;

/** The data files that tables have when a run begins. It holds only those that earlier runs have changed. */
public final class Baseline {
    private final Map<Integer, long[]> changed = new ConcurrentHashMap<>();

    /** Reads a table that is not as it was created. */
    public void read(int table, Layout layout, JsonNode load, FileIO io) {
        TableMetadata metadata =
                TableMetadataParser.fromJson(load.path("metadata-location").asText(), load.path("metadata"));
        BaseTable loaded = new BaseTable(
                new StaticTableOperations(metadata, io, null),
                layout.name(table).name());
        changed.put(
                table,
                new LiveFiles(loaded, metadata.currentSnapshot())
                        .data(Expressions.alwaysTrue()).stream()
                                .mapToLong(file -> Layout.fileOf(file.location()))
                                .toArray());
    }

    boolean isAsCreated(int table) {
        return !changed.containsKey(table);
    }

    LongStream filesOf(int table, Layout layout) {
        long[] files = changed.get(table);
        return files != null
                ? Arrays.stream(files)
                : LongStream.range(0, layout.startingSnapshots(table) > 0 ? Layout.PARTITIONS : 0);
    }
}
