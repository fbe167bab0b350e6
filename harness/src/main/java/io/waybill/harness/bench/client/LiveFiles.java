package io.waybill.harness.bench.client;

import com.google.common.collect.ImmutableList;
import io.waybill.harness.bench.workload.Layout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.ManifestEvaluator;
import org.jspecify.annotations.Nullable;

/** The files of one snapshot, read with Iceberg's own readers. */
public record LiveFiles(Table table, @Nullable Snapshot snapshot) {
    private static final int PARALLEL_READS = 16;

    public static Expression partition(int partition) {
        return Expressions.equal(Layout.PARTITION_COLUMN, partition);
    }

    public List<DataFile> data(Expression filter) {
        return snapshot == null
                ? List.of()
                : read(
                        matching(snapshot.dataManifests(table.io()), filter),
                        manifest -> ManifestFiles.read(manifest, table.io(), table.specs())
                                .filterPartitions(filter));
    }

    public List<DeleteFile> deletes(Expression filter) {
        return snapshot == null
                ? List.of()
                : read(
                        matching(snapshot.deleteManifests(table.io()), filter),
                        manifest -> ManifestFiles.readDeleteManifest(manifest, table.io(), table.specs())
                                .filterPartitions(filter));
    }

    private List<ManifestFile> matching(List<ManifestFile> manifests, Expression filter) {
        ManifestEvaluator mayMatch = ManifestEvaluator.forPartitionFilter(filter, table.spec(), true);
        return manifests.stream().filter(mayMatch::eval).toList();
    }

    private static <F extends ContentFile<F>> List<F> read(
            List<ManifestFile> manifests, Function<ManifestFile, ManifestReader<F>> open) {
        return manifests.stream()
                .gather(Gatherers.mapConcurrent(PARALLEL_READS, manifest -> {
                    try (ManifestReader<F> reader = open.apply(manifest)) {
                        return ImmutableList.copyOf(reader);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }))
                .flatMap(List::stream)
                .toList();
    }
}
