package io.waybill.harness.bench.check;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.waybill.harness.bench.client.LiveFiles;
import io.waybill.harness.bench.workload.Layout;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * A table after the run.
 *
 * @param chain the head and its retained ancestors, newest first
 * @param snapshots how many it retains, on the chain or off it
 * @param live its data and delete files, each as often as it is listed
 * @param missing the files that it names and storage does not have
 * @param oldestData the lowest data sequence number among the live data files of each partition
 * @param vectors whether its deletes of rows are deletion vectors, of which a file has one at most
 */
record FinalTable(
        List<Link> chain,
        int snapshots,
        long lastSequence,
        Multiset<Long> live,
        Set<String> columns,
        List<String> missing,
        Map<Integer, Long> oldestData,
        boolean vectors) {
    record Link(long snapshotId, long sequence) {}

    /** @param loaded the table with all of its history */
    static FinalTable read(BaseTable loaded) {
        TableMetadata table = loaded.operations().current();
        LiveFiles files = new LiveFiles(loaded, table.currentSnapshot());
        List<DataFile> data = files.data(Expressions.alwaysTrue());
        List<String> live = Stream.concat(data.stream(), files.deletes(Expressions.alwaysTrue()).stream())
                .map(ContentFile::location)
                .toList();
        Stream<String> named = Stream.of(
                        Stream.of(table.metadataFileLocation()),
                        table.snapshots().stream().map(Snapshot::manifestListLocation),
                        live.stream().filter(path -> Layout.fileOf(path) >= Layout.PARTITIONS))
                .flatMap(paths -> paths);
        return new FinalTable(
                chainOf(table),
                table.snapshots().size(),
                table.lastSequenceNumber(),
                live.stream().map(Layout::fileOf).collect(ImmutableMultiset.toImmutableMultiset()),
                table.schema().columns().stream().map(NestedField::name).collect(Collectors.toSet()),
                named.distinct()
                        .gather(Gatherers.mapConcurrent(
                                16, path -> loaded.io().newInputFile(path).exists() ? "" : path))
                        .filter(path -> !path.isEmpty())
                        .toList(),
                data.stream()
                        .collect(Collectors.toMap(
                                file -> file.partition().get(0, Integer.class),
                                DataFile::dataSequenceNumber,
                                Math::min)),
                table.formatVersion() >= 3);
    }

    /** Whether a table with a window shows the newest part of this history. */
    boolean beginsLike(BaseTable windowed) {
        List<Link> shown = chainOf(windowed.operations().current());
        return shown.isEmpty() == chain.isEmpty()
                && Streams.zip(shown.stream(), chain.stream(), Link::equals).allMatch(same -> same);
    }

    private static List<Link> chainOf(TableMetadata table) {
        return Stream.iterate(table.currentSnapshot(), Objects::nonNull, snapshot -> parent(table, snapshot))
                .limit(table.snapshots().size())
                .map(snapshot -> new Link(snapshot.snapshotId(), snapshot.sequenceNumber()))
                .toList();
    }

    private static @Nullable Snapshot parent(TableMetadata table, Snapshot snapshot) {
        return snapshot.parentId() == null ? null : table.snapshot(snapshot.parentId());
    }
}
