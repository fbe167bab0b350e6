package io.waybill.catalog;

import static io.waybill.catalog.ForeignWriter.Habit.DROPS_MANIFESTS;
import static io.waybill.catalog.ForeignWriter.Habit.NO_COUNTS;
import static io.waybill.catalog.ForeignWriter.Habit.NO_PARENT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.MoreExecutors;
import io.waybill.catalog.ForeignWriter.Habit;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends each commit of a writer with another library's habits both to the catalog and to Iceberg's own builder of
 * metadata, which is all that a plain catalog runs. Every commit must land, and a scan must plan the same on both.
 */
class OtherWritersDifferentialTest {
    private static final int COMMITS = 10;
    private static final int PARTITIONS = 3;

    private final TestCatalog catalog = new TestCatalog();

    /** The data files in the order in which they were made, since a seed must choose alike whatever their names. */
    private final List<String> born = new ArrayList<>();

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 48));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatLandsOnAPlainCatalogLandsHereAndReadsAlike(int seed) throws IOException {
        Random random = new Random(new Random(seed).nextLong());
        Set<Habit> habits = habits(random);
        // Paimon builds on metadata of its own, which lacks the catalog's copies and may be older than the table.
        boolean keepsOwnMetadata = habits.contains(NO_PARENT) || random.nextBoolean();
        int unpublished = keepsOwnMetadata ? random.nextInt(3) : 0;
        int formatVersion = random.nextInt(1, 4);
        catalog.create("t", Map.of("format-version", "" + formatVersion, "commit.manifest.min-count-to-merge", "4"));
        ForeignWriter writer = new ForeignWriter(catalog.io, habits);
        TableMetadata plain = catalog.load("t");

        for (int step = 0; step < COMMITS; step++) {
            TableMetadata base = keepsOwnMetadata ? plain : catalog.load("t");
            ObjectNode request = writer.request(new Prepared(base, catalog.io).then(change(random, base)));
            plain = commitPlainly(plain, request);
            if (step < unpublished) {
                continue;
            }
            if (step == unpublished) {
                OnOneTable.baseIn(request).putNull("snapshot-id");
            }
            String story = "step %d of %s in format %d, own metadata: %s, unpublished: %d"
                    .formatted(step, habits, formatVersion, keepsOwnMetadata, unpublished);
            Reply reply = catalog.send(Operation.COMMIT_TABLE, "t", request.toString());
            assertThat(reply.status())
                    .as(() -> story + ": " + TestCatalog.text(reply))
                    .isEqualTo(200);

            TableMetadata ours = TestCatalog.metadata(reply);
            for (int part = 0; part < PARTITIONS; part++) {
                Expression filter = Expressions.equal("part", part);
                assertThat(describe(plan(ours, filter))).as(story).isEqualTo(describe(plan(plain, filter)));
            }
            assertFitForOtherReaders(ours, story);
            if (random.nextInt(5) == 0) {
                catalog.failOver();
            }
        }
    }

    /** Without counts nothing shows that a dropped manifest is meant, and with them a parent's files look brought back. */
    private static Set<Habit> habits(Random random) {
        Set<Habit> habits = EnumSet.allOf(Habit.class);
        habits.removeIf(_ -> random.nextBoolean());
        if (habits.contains(NO_PARENT)) {
            habits.add(NO_COUNTS);
        }
        if (habits.contains(NO_COUNTS)) {
            habits.remove(DROPS_MANIFESTS);
        }
        return habits;
    }

    private Consumer<Table> change(Random random, TableMetadata base) {
        List<FileScanTask> tasks = plan(base, Expressions.alwaysTrue());
        DataFile fresh = newFile(random.nextInt(PARTITIONS));
        if (tasks.isEmpty()) {
            return table -> table.newFastAppend().appendFile(fresh).commit();
        }
        FileScanTask victim = tasks.get(random.nextInt(tasks.size()));
        boolean takesDeletes = base.formatVersion() > 1 && victim.deletes().isEmpty();
        return switch (random.nextInt(takesDeletes ? 9 : 6)) {
            case 0, 1 -> table -> table.newFastAppend().appendFile(fresh).commit();
            case 2 -> table -> table.newAppend().appendFile(fresh).commit();
            case 3 ->
                table -> table.newOverwrite()
                        .deleteFile(victim.file())
                        .addFile(fresh)
                        .commit();
            case 4 -> table -> table.newDelete().deleteFile(victim.file()).commit();
            case 5 -> table -> compact(table, tasks);
            default -> {
                DeleteFile deletes = catalog.newDeletes(victim.file(), random.nextBoolean(), base.formatVersion());
                yield table -> table.newRowDelta().addDeletes(deletes).commit();
            }
        };
    }

    private void compact(Table table, List<FileScanTask> tasks) {
        RewriteFiles rewrite =
                table.newRewrite().validateFromSnapshot(table.currentSnapshot().snapshotId());
        tasks.forEach(task -> rewrite.deleteFile(task.file()));
        tasks.stream().map(FileScanTask::deletes).flatMap(Collection::stream).forEach(rewrite::deleteFile);
        rewrite.addFile(newFile(0)).commit();
    }

    private DataFile newFile(int partition) {
        DataFile file = catalog.newFile(partition);
        born.add(file.location());
        return file;
    }

    /** Through JSON, so that nothing is cached of the files as they were before the writer's edits. */
    private static TableMetadata commitPlainly(TableMetadata table, ObjectNode request) {
        TableMetadata.Builder builder = TableMetadata.buildFrom(table);
        UpdateTableRequestParser.fromJson(request).updates().forEach(update -> update.applyTo(builder));
        return TableMetadataParser.fromJson(table.metadataFileLocation(), TableMetadataParser.toJson(builder.build()));
    }

    private void assertFitForOtherReaders(TableMetadata table, String story) throws IOException {
        Snapshot head = table.currentSnapshot();
        List<String> files = new ArrayList<>(List.of(head.manifestListLocation()));
        for (ManifestFile manifest : head.allManifests(catalog.io)) {
            assertThat(catalog.io.newInputFile(manifest.path()).getLength()).isEqualTo(manifest.length());
            files.add(manifest.path());
        }
        for (String file : files) {
            try (InputStream in = catalog.io.newInputFile(file).newStream()) {
                assertThat(new String(in.readAllBytes(), ISO_8859_1)).as(story).contains("\"element-id\":");
            }
        }
        List<FileScanTask> tasks = plan(table, Expressions.alwaysTrue());
        assertThat(head.summary().get("total-records"))
                .as(story)
                .isIn(
                        null,
                        ""
                                + tasks.stream()
                                        .mapToLong(it -> it.file().recordCount())
                                        .sum());
        if (table.formatVersion() == 3) {
            assertThat(tasks)
                    .as(story)
                    .map(task -> task.file().firstRowId())
                    .doesNotHaveDuplicates()
                    .allMatch(id -> id < table.nextRowId());
        }
        assertThat(table.lastUpdatedMillis()).isLessThanOrEqualTo(System.currentTimeMillis());
    }

    private List<FileScanTask> plan(TableMetadata table, Expression filter) {
        return Streams.stream(new BaseTable(new Prepared(table, catalog.io), "t")
                        .newScan()
                        .filter(filter)
                        .planWith(MoreExecutors.newDirectExecutorService())
                        .planFiles())
                .sorted(Comparator.comparingInt(task -> born.indexOf(task.file().location())))
                .toList();
    }

    private static List<String> describe(List<FileScanTask> tasks) {
        return tasks.stream()
                .map(task -> "%s at %d less %s"
                        .formatted(
                                task.file().location(),
                                task.file().dataSequenceNumber(),
                                task.deletes().stream()
                                        .map(DeleteFile::location)
                                        .sorted()
                                        .toList()))
                .sorted()
                .toList();
    }
}
