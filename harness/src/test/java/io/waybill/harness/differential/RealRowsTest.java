package io.waybill.harness.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.waybill.harness.differential.ParquetRows.Row;
import io.waybill.harness.differential.ParquetRows.Stored;
import io.waybill.harness.differential.Writer.Client;
import io.waybill.harness.protocol.PyIceberg;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Statements overtake each other on a table of real files, whose type and spec change on the way. Its rows must be those of a
 * map to which each acknowledged statement is applied. So unlike the comparisons with Iceberg, this shares no fault with it.
 */
class RealRowsTest extends OnADirectory {
    private static final int ROUNDS = 10;

    private enum Kind {
        APPEND,
        COPY_ON_WRITE,
        MERGE_ON_READ,
        /** Into the newest spec, as stock engines do it. */
        COMPACTION,
        /** As Waybill's job does it. */
        COMPACTION_WITHIN_SPEC,
        /** By a sink that keeps the first spec. */
        UPSERT,
        PYTHON_DELETE,
        WIDEN,
        NEW_SPEC
    }

    /** @param effect on the model, if the commit returns */
    private record Statement(String words, Runnable commit, Runnable effect) {}

    @AutoClose
    private static PyIceberg python;

    @AutoClose
    private final Writer stock = new Writer(Client.STOCK, cluster.uris().getFirst());

    @AutoClose
    private final Writer ours = new Writer(Client.OURS, cluster.uris().getFirst());

    @AutoClose
    private final Writer rival = new Writer(Client.OURS, cluster.uris().getLast());

    private final TableIdentifier name = TableIdentifier.of("n" + UUID.randomUUID(), "rows");
    private final Map<Integer, Row> model = new TreeMap<>();
    private final List<String> story = new ArrayList<>();

    /** Those of the newest snapshot, on which every statement is planned. */
    private List<Stored> rows = List.of();

    private Random random;
    private int ids;
    private int weights;

    @BeforeAll
    static void startPython(@TempDir Path dir) throws IOException {
        python = new PyIceberg(
                RealRowsTest.class.getResource("delete_rows.py"),
                Map.of("uri", cluster.uris().getFirst().toString()),
                dir);
    }

    static LongStream seeds() {
        long first = Long.getLong("differential.first", 0);
        return LongStream.range(first, first + Long.getLong("differential.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theRowsAreThoseThatTheAcknowledgedStatementsLeave(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        // PyIceberg reads no table that has equality deletes.
        Kind other = seed % 2 == 0 ? Kind.UPSERT : Kind.PYTHON_DELETE;
        List<Kind> kinds = List.of(
                Kind.APPEND,
                Kind.COPY_ON_WRITE,
                Kind.MERGE_ON_READ,
                Kind.MERGE_ON_READ,
                Kind.COMPACTION,
                Kind.COMPACTION_WITHIN_SPEC,
                other,
                other,
                other);
        stock.catalog.createNamespace(name.namespace());
        stock.catalog
                .buildTable(name, ParquetRows.SCHEMA)
                .withPartitionSpec(PartitionSpec.builderFor(ParquetRows.SCHEMA)
                        .identity("part")
                        .build())
                .withProperty("commit.manifest.min-count-to-merge", "4")
                .withProperty("commit.retry.min-wait-ms", "1")
                .withProperty("waybill.repartition.enabled", "true")
                .create();
        run(new Planner(ours).append(12));

        int widening = random.nextInt(ROUNDS);
        int evolution = random.nextInt(ROUNDS / 2);
        int landed = 0;
        for (int round = 0; round < ROUNDS; round++) {
            List<Kind> rivals = new ArrayList<>(List.of(any(kinds), any(kinds)));
            if (round == widening) {
                // Only a wide row shows whether the overtaken statement's schema reads its parent's.
                rivals.addAll(0, List.of(Kind.WIDEN, Kind.APPEND));
            }
            if (round == evolution) {
                rivals.addFirst(Kind.NEW_SPEC);
            }
            landed += race(round == widening && random.nextBoolean() ? Kind.APPEND : any(kinds), rivals) ? 1 : 0;
        }
        assertThat(landed).as("the overtaken statements that landed").isGreaterThan(1);
    }

    /** Some rivals land between the statement's read and its commit, and the others while its request is on its way. */
    private boolean race(Kind kind, List<Kind> rivals) {
        Writer writer = any(List.of(stock, ours));
        Statement statement = new Planner(writer).plan(kind);
        story.add("%s plans %s".formatted(writer.client, statement.words));
        overtake(rivals.subList(0, random.nextInt(rivals.size() + 1)));
        List<Throwable> failures = new ArrayList<>();
        writer.expect(delivery -> {
            // The client would take a failure here for one of the network.
            failures.add(catchThrowable(() -> overtake(rivals)));
            delivery.deliver();
            return true;
        });
        boolean landed = run(statement);
        writer.expect(null);
        assertThat(failures).allSatisfy(failure -> assertThat(failure).doesNotThrowAnyException());
        overtake(rivals);
        return landed;
    }

    private void overtake(List<Kind> rivals) {
        while (!rivals.isEmpty()) {
            run(new Planner(rival).plan(rivals.removeFirst()));
        }
    }

    private boolean run(Statement statement) {
        Throwable refusal = catchThrowable(statement.commit::run);
        story.add("  %s: %s".formatted(statement.words, refusal == null ? "done" : refusal));
        if (refusal == null) {
            statement.effect.run();
        } else {
            assertThat(refusal).as(this::told).isInstanceOfAny(ValidationException.class, BadRequestException.class);
        }
        Table table = rival.catalog.loadTable(name);
        rows = ParquetRows.read(table, table.currentSnapshot());
        assertThat(rows).as(this::told).map(Stored::row).containsExactlyElementsOf(model.values());
        return refusal == null;
    }

    private String told() {
        return String.join("\n", story);
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Reads the table and writes a statement's files, with the calls that Spark and Flink make. */
    private final class Planner {
        private final Table table;
        private final ParquetRows files;
        private final Snapshot read;

        Planner(Writer writer) {
            table = writer.catalog.loadTable(name);
            files = new ParquetRows(table);
            read = table.currentSnapshot();
        }

        Statement plan(Kind kind) {
            if (rows.isEmpty()) {
                return append(4);
            }
            Stored target = any(rows);
            int id = target.row().id();
            Row changed = newRow(id);
            String words = kind + " of " + changed;
            return switch (kind) {
                case APPEND -> append(4);
                case COPY_ON_WRITE ->
                    new Statement(words, copyOnWrite(target, changed)::commit, () -> model.replace(id, changed));
                case MERGE_ON_READ ->
                    new Statement(words, mergeOnRead(target, changed)::commit, () -> model.replace(id, changed));
                case COMPACTION -> new Statement(words, compaction(target, table.spec())::commit, () -> {});
                case COMPACTION_WITHIN_SPEC ->
                    new Statement(words, compaction(target, taskOf(target).spec())::commit, () -> {});
                case UPSERT -> new Statement(words, upsert(changed)::commit, () -> model.put(id, changed));
                case PYTHON_DELETE -> new Statement(words, () -> deleteInPython(id), () -> model.remove(id));
                case WIDEN ->
                    new Statement(
                            "WIDEN",
                            table.updateSchema().updateColumn("weight", Types.LongType.get())::commit,
                            () -> {});
                case NEW_SPEC -> new Statement("NEW_SPEC", table.updateSpec().addField("zone")::commit, () -> {});
            };
        }

        /** In the sink's spec, since by Iceberg's rules its upserts replace no row that began in another. */
        Statement append(int count) {
            List<Row> fresh = Stream.generate(() -> newRow(ids++)).limit(count).toList();
            AppendFiles append = table.newAppend();
            files.write(sinksSpec(), fresh).forEach(append::appendFile);
            return new Statement(
                    "APPEND of " + fresh, append::commit, () -> fresh.forEach(row -> model.put(row.id(), row)));
        }

        private RowDelta upsert(Row row) {
            return table.newRowDelta()
                    .addDeletes(files.deleteByKey(sinksSpec(), row))
                    .addRows(files.write(sinksSpec(), List.of(row)).getFirst())
                    .set("flink.job-id", UUID.randomUUID().toString());
        }

        private OverwriteFiles copyOnWrite(Stored target, Row changed) {
            OverwriteFiles update = table.newOverwrite()
                    .validateFromSnapshot(read.snapshotId())
                    .conflictDetectionFilter(Expressions.equal("id", changed.id()))
                    .validateNoConflictingData()
                    .validateNoConflictingDeletes()
                    .deleteFile(taskOf(target).file());
            files.write(
                            table.spec(),
                            rowsOf(List.of(target.file()))
                                    .map(row -> row.id() == changed.id() ? changed : row)
                                    .toList())
                    .forEach(update::addFile);
            return update;
        }

        private RowDelta mergeOnRead(Stored target, Row changed) {
            return table.newRowDelta()
                    .validateFromSnapshot(read.snapshotId())
                    .conflictDetectionFilter(Expressions.equal("id", changed.id()))
                    .validateDataFilesExist(List.of(target.file()))
                    .validateDeletedFiles()
                    .validateNoConflictingDeleteFiles()
                    .addDeletes(files.deleteByPosition(taskOf(target).spec(), target))
                    .addRows(files.write(sinksSpec(), List.of(changed)).getFirst());
        }

        /** Of all files in the target's spec and partition. */
        private RewriteFiles compaction(Stored target, PartitionSpec into) {
            DataFile first = taskOf(target).file();
            List<DataFile> inputs = tasks().map(FileScanTask::file)
                    .filter(it ->
                            it.specId() == first.specId() && it.partition().equals(first.partition()))
                    .toList();
            RewriteFiles rewrite = table.newRewrite()
                    .validateFromSnapshot(read.snapshotId())
                    .dataSequenceNumber(read.sequenceNumber());
            inputs.forEach(rewrite::deleteFile);
            files.write(
                            into,
                            rowsOf(inputs.stream().map(DataFile::location).toList())
                                    .toList())
                    .forEach(rewrite::addFile);
            return rewrite;
        }

        private void deleteInPython(int id) {
            try {
                python.use(name, "id = " + id);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** Each weight is new, and needs a long once the column is one. */
        private Row newRow(int id) {
            return new Row(id, ++weights + (files.isWide() ? 5_000_000_000L : 0));
        }

        private PartitionSpec sinksSpec() {
            return table.specs().get(0);
        }

        private Stream<Row> rowsOf(List<String> locations) {
            return rows.stream().filter(it -> locations.contains(it.file())).map(Stored::row);
        }

        private FileScanTask taskOf(Stored row) {
            return tasks().filter(it -> it.file().location().equals(row.file()))
                    .findFirst()
                    .orElseThrow();
        }

        private Stream<FileScanTask> tasks() {
            return Rows.all(table.newScan()
                            .useSnapshot(read.snapshotId())
                            .includeColumnStats()
                            .planFiles())
                    .stream();
        }
    }
}
