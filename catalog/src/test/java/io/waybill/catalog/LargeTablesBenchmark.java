package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.waybill.catalog.upkeep.Chore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/**
 * Times commits, with their client's work, as one table grows to {@code -Dfiles}. Storage and the ledger are in memory.
 * {@code -Dcolumns} have statistics, and {@code -Dunbounded=true} lets manifests grow to Iceberg's 8 MB.
 */
class LargeTablesBenchmark {
    private static final int FILES = Integer.getInteger("files", 1_000_000);
    private static final int COLUMNS = Integer.getInteger("columns", 10);
    private static final int PER_COMMIT = 500;
    private static final int REPEATS = 9;

    private final TestCatalog catalog = new TestCatalog();
    private final Random random = new Random(1);
    private Table table;
    private int files;

    @Test
    void commitsAsATableGrows() {
        Settings settings = new Settings(List.of(catalog.warehouse), false, 64 << 20, 1000);
        catalog.owner =
                new Catalog(catalog.ledger, catalog.io, settings, Platform.system(), it -> catalog.owner.handle(it));
        table = catalog.create(
                "t",
                Boolean.getBoolean("unbounded") ? Map.of(TableProperties.MANIFEST_MERGE_ENABLED, "true") : Map.of());
        UpdateSchema schema = table.updateSchema();
        for (int column = 0; column < COLUMNS; column++) {
            schema.addColumn("c" + column, Types.LongType.get());
        }
        schema.commit();
        // The first size only has the JVM compile.
        for (int size : List.of(30_000, 50_000, FILES)) {
            while (files < size) {
                append().run();
            }
            table.refresh();
            System.out.printf("%,d files in %d manifests%n", files, manifests().size());
            time("append", this::append);
            time("stock append", this::stockAppend);
            time("compaction", this::compaction);
        }
        for (int hour = 0; hour < 48; hour++) {
            catalog.advance(Duration.ofHours(1));
            catalog.owner.sweep(Chore.UPKEEP, _ -> true);
        }
        time("append after two idle days", this::append);
    }

    private void time(String name, Supplier<Runnable> commits) {
        List<Long> millis = new ArrayList<>();
        for (int i = 0; i < REPEATS; i++) {
            Runnable commit = commits.get();
            Stopwatch watch = Stopwatch.createStarted();
            commit.run();
            millis.add(watch.elapsed().toMillis());
        }
        millis.sort(null);
        System.out.printf("  %s: median %d ms, worst %d ms%n", name, millis.get(REPEATS / 2), millis.getLast());
    }

    private Runnable append() {
        String body = TestCatalog.appendOf(newFiles(PER_COMMIT).toArray(DataFile[]::new))
                .toString();
        return () ->
                assertThat(catalog.send(Operation.APPEND, "t", body).status()).isEqualTo(200);
    }

    private Runnable stockAppend() {
        AppendFiles append = table.newAppend();
        newFiles(PER_COMMIT).forEach(append::appendFile);
        return append::commit;
    }

    /** Of files from the longest manifest. */
    private Runnable compaction() {
        ManifestFile longest = manifests().stream()
                .max(Comparator.comparingInt(it -> it.addedFilesCount() + it.existingFilesCount()))
                .orElseThrow();
        RewriteFiles rewrite =
                table.newRewrite().validateFromSnapshot(table.currentSnapshot().snapshotId());
        try (var entries = ManifestFiles.read(longest, table.io(), table.specs())) {
            Lists.newArrayList(Iterables.limit(entries, PER_COMMIT)).forEach(rewrite::deleteFile);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
        newFiles(1).forEach(rewrite::addFile);
        files -= PER_COMMIT;
        return rewrite::commit;
    }

    private List<ManifestFile> manifests() {
        return table.currentSnapshot().dataManifests(table.io());
    }

    private Stream<DataFile> newFiles(int count) {
        files += count;
        return Stream.generate(this::newFile).limit(count);
    }

    private DataFile newFile() {
        Map<Integer, Long> counts = new HashMap<>();
        Map<Integer, ByteBuffer> lower = new HashMap<>();
        Map<Integer, ByteBuffer> upper = new HashMap<>();
        for (int id = 3; id < 3 + COLUMNS; id++) {
            counts.put(id, 10L);
            lower.put(id, Conversions.toByteBuffer(Types.LongType.get(), -random.nextLong(Long.MAX_VALUE)));
            upper.put(id, Conversions.toByteBuffer(Types.LongType.get(), random.nextLong(Long.MAX_VALUE)));
        }
        return DataFiles.builder(TestCatalog.SPEC)
                .withPath(catalog.warehouse + "/data/" + new UUID(random.nextLong(), random.nextLong()) + ".parquet")
                .withPartitionPath("part=" + files / 20_000)
                .withFileSizeInBytes(1)
                .withMetrics(new Metrics(10L, counts, counts, null, null, lower, upper))
                .build();
    }
}
