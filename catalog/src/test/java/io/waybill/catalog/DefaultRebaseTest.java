package io.waybill.catalog;

import static io.waybill.catalog.EngineStatement.COMPACTION;
import static io.waybill.catalog.EngineStatement.COMPACTION_OF_DELETES;
import static io.waybill.catalog.EngineStatement.FLINK_APPEND;
import static io.waybill.catalog.EngineStatement.FLINK_UPSERT;
import static io.waybill.catalog.EngineStatement.NEWER_SPARK_INSERT;
import static io.waybill.catalog.EngineStatement.OLDER_SPARK_MERGE_THAT_ONLY_INSERTS;
import static io.waybill.catalog.EngineStatement.SPARK_COPY_ON_WRITE_MERGE;
import static io.waybill.catalog.EngineStatement.SPARK_INSERT;
import static io.waybill.catalog.EngineStatement.SPARK_MERGE_ON_READ_DELETE;
import static io.waybill.catalog.EngineStatement.SPARK_MERGE_THAT_ONLY_INSERTS;
import static io.waybill.catalog.EngineStatement.SPARK_STREAMS_APPEND;
import static io.waybill.catalog.EngineStatement.TRINO_MERGE_THAT_ONLY_INSERTS;
import static io.waybill.catalog.EngineStatement.TRINO_UPDATE;
import static io.waybill.catalog.ScannedFiles.SAME_THREAD;
import static io.waybill.catalog.ScannedFiles.describe;
import static io.waybill.catalog.ScannedFiles.tasks;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.Iterables;
import io.waybill.catalog.EngineStatement.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Engines' statements are staged on two equal tables, and delivered late and in random order. The first table is the catalog's,
 * and says nothing of rebase. Whatever lands there must land on the second by Iceberg's own retry, and leave the same rows.
 */
class DefaultRebaseTest {
    private static final int SEEDS = Integer.getInteger("seeds", 2);
    private static final int STEPS = 160;
    private static final List<EngineStatement> BLIND =
            List.of(NEWER_SPARK_INSERT, SPARK_STREAMS_APPEND, FLINK_APPEND, FLINK_UPSERT);
    private static final List<EngineStatement> BY_ISOLATION = List.of(
            SPARK_INSERT,
            OLDER_SPARK_MERGE_THAT_ONLY_INSERTS,
            TRINO_MERGE_THAT_ONLY_INSERTS,
            SPARK_MERGE_THAT_ONLY_INSERTS,
            SPARK_COPY_ON_WRITE_MERGE,
            SPARK_MERGE_ON_READ_DELETE,
            TRINO_UPDATE);

    private final TestCatalog catalog = new TestCatalog();
    private final Set<EngineStatement> passAppends = EnumSet.of(COMPACTION, COMPACTION_OF_DELETES);
    private final Set<EngineStatement> rebased = EnumSet.noneOf(EngineStatement.class);
    private Table table;
    private Table reference;

    private record Pending(EngineStatement statement, String branch, long baseId, Request request, Transaction twin) {}

    @ParameterizedTest
    @CsvSource({"2, serializable", "3, serializable", "2, snapshot", "3, snapshot"})
    void aStatementIsRebasedOnlyWhereItsOwnRetryLeavesTheSameRows(int format, String isolation) throws IOException {
        passAppends.addAll(BLIND);
        passAppends.addAll(isolation.equals("snapshot") ? BY_ISOLATION : List.of());
        try (InMemoryCatalog plain = new InMemoryCatalog()) {
            plain.initialize("plain", Map.of("warehouse", catalog.warehouse + "/plain"));
            plain.createNamespace(TestCatalog.NAMESPACE);
            for (int seed = 0; seed < SEEDS; seed++) {
                Map<String, String> properties = Map.of(
                        "format-version", "" + format,
                        "write.delete.isolation-level", isolation,
                        "write.update.isolation-level", isolation,
                        "write.merge.isolation-level", isolation,
                        "commit.manifest.min-count-to-merge", seed % 2 == 0 ? "4" : "100");
                TableIdentifier name = TableIdentifier.of(TestCatalog.NAMESPACE, "seed" + seed);
                table = catalog.create(name.name(), properties);
                reference = plain.createTable(name, TestCatalog.SCHEMA, TestCatalog.SPEC, properties);
                race(format, new Random(seed * 7919L + 1));
            }
        }
        assertThat(rebased).containsExactlyElementsOf(passAppends);
    }

    private void race(int format, Random random) {
        List<DataFile> first = List.of(catalog.newFile(0), catalog.newFile(1));
        for (Table each : List.of(table, reference)) {
            first.forEach(file -> each.newFastAppend().appendFile(file).commit());
            each.manageSnapshots().createBranch("side").commit();
        }
        List<Pending> pending = new ArrayList<>();
        for (int step = 0; step < STEPS; step++) {
            if (pending.size() > random.nextInt(5)) {
                deliver(pending.remove(random.nextInt(pending.size())));
            } else {
                EngineStatement drawn = EngineStatement.values()[random.nextInt(EngineStatement.values().length)];
                pending.add(plan(
                        random.nextInt(4) == 0 ? SPARK_STREAMS_APPEND : drawn,
                        random.nextInt(4) == 0 ? "side" : "main",
                        format,
                        random));
            }
        }
        // Whatever was drawn, each statement is overtaken by an append at least once.
        for (EngineStatement statement : EngineStatement.values()) {
            deliver(plan(FLINK_UPSERT, "main", format, random));
            Pending overtaken = plan(statement, "main", format, random);
            deliver(plan(SPARK_STREAMS_APPEND, "main", format, random));
            deliver(overtaken);
        }
    }

    /** It becomes an append if the branch has no file for it to work on. */
    private Pending plan(EngineStatement statement, String branch, int format, Random random) {
        List<FileScanTask> live = new ArrayList<>(tasks(table, branch).values());
        Collections.shuffle(live, random);
        return live.stream()
                .map(task -> Plan.of(catalog, format, branch, task.file(), task.deletes()))
                .filter(plan ->
                        statement != COMPACTION_OF_DELETES || !plan.earlier().isEmpty())
                .findFirst()
                .map(plan -> start(statement, plan))
                .orElseGet(() ->
                        start(SPARK_STREAMS_APPEND, Plan.of(catalog, format, branch, catalog.newFile(0), List.of())));
    }

    private Pending start(EngineStatement statement, Plan plan) {
        String body = TestOperations.requestFor(table.name(), stage(table, statement, plan));
        return new Pending(
                statement,
                plan.branch(),
                table.snapshot(plan.branch()).snapshotId(),
                catalog.request(Operation.COMMIT_TABLE, table.name(), body),
                stage(reference, statement, plan));
    }

    private static Transaction stage(Table on, EngineStatement statement, Plan plan) {
        Transaction transaction = on.newTransaction();
        var update = statement.on(transaction.table(), plan);
        update.scanManifestsWith(SAME_THREAD);
        update.writeManifestsWith(SAME_THREAD, 1);
        update.commit();
        return transaction;
    }

    private void deliver(Pending commit) {
        long headId = table.snapshot(commit.branch).snapshotId();
        boolean afterAppends = Iterables.all(
                SnapshotUtil.ancestorsBetween(table, headId, commit.baseId),
                rival -> rival.operation().equals(DataOperations.APPEND));
        boolean mustLand = headId == commit.baseId
                || BLIND.contains(commit.statement)
                || (afterAppends && passAppends.contains(commit.statement));
        String which = commit.statement + " on " + table.name();

        Reply reply = catalog.owner.handle(commit.request);
        if (reply.status() == 409 && !mustLand) {
            return;
        }
        assertThat(reply.status())
                .as(() -> which + ": " + TestCatalog.text(reply))
                .isEqualTo(200);
        if (headId != commit.baseId) {
            rebased.add(commit.statement);
        }
        assertThatCode(commit.twin::commitTransaction).as(which).doesNotThrowAnyException();
        table.refresh();
        assertThat(describe(tasks(table, commit.branch)))
                .as(which)
                .isEqualTo(describe(tasks(reference, commit.branch)));
    }
}
