package io.waybill.catalog;

import static io.waybill.catalog.ScannedFiles.SAME_THREAD;
import static io.waybill.catalog.ScannedFiles.describe;
import static io.waybill.catalog.ScannedFiles.tasks;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Commits are built on one version and delivered, in random order, to later ones. Whatever the catalog accepts is then
 * committed to a second table by Iceberg's library alone, which must accept it too and end with the same table.
 */
class RebaseEquivalenceTest {
    private static final int SEEDS = Integer.getInteger("seeds", 24);
    private static final int STEPS = 90;
    private static final List<String> BRANCHES = List.of("main", "main", "side");
    private static final Map<String, Integer> REBASED = new ConcurrentHashMap<>();

    private final TestCatalog catalog = new TestCatalog();
    private final List<Pending> pending = new ArrayList<>();
    private final Map<String, Long> rowIds = new HashMap<>();
    private Random random;
    private int formatVersion;
    private boolean merging;
    private Table table;
    private Table reference;

    /** A change, given the table's snapshot that it was planned on. */
    private interface Work {
        SnapshotUpdate<?> plan(Transaction transaction, @Nullable Snapshot base);
    }

    private record Pending(
            String kind,
            String branch,
            Work work,
            @Nullable Snapshot referenceBase,
            @Nullable Snapshot sent,
            Request request) {}

    static IntStream seeds() {
        return IntStream.range(0, SEEDS);
    }

    @AfterAll
    static void everyKindOfCommitWasRebasedSomewhere() {
        assertThat(REBASED.keySet())
                .containsExactlyInAnyOrder("fast append", "merge append", "endpoint", "compaction", "delete");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void rebasedCommitsEqualCommitsMadeOneAtATime(int seed) throws IOException {
        random = new Random(seed * 7919L + 13);
        formatVersion = 2 + seed % 2;
        merging = seed / 2 % 2 == 1;
        Map<String, String> properties = Map.of(
                "format-version",
                "" + formatVersion,
                "waybill.rebase.no-merges",
                "true",
                "waybill.rebase.no-overwrites",
                "true",
                "waybill.rebase.enabled",
                "true",
                "commit.manifest-merge.enabled",
                "" + merging,
                "commit.manifest.min-count-to-merge",
                "4");
        table = catalog.create("t", properties);
        try (InMemoryCatalog plain = new InMemoryCatalog()) {
            plain.initialize("plain", Map.of("warehouse", catalog.warehouse + "/plain"));
            plain.createNamespace(TestCatalog.NAMESPACE);
            reference =
                    plain.createTable(TableIdentifier.of("db", "t"), TestCatalog.SCHEMA, TestCatalog.SPEC, properties);
            DataFile first = catalog.newFile(0);
            for (Table each : List.of(table, reference)) {
                each.newFastAppend().appendFile(first).commit();
                each.manageSnapshots().createBranch("side").commit();
            }
            for (int step = 0; step < STEPS; step++) {
                if (pending.size() > random.nextInt(6)) {
                    deliver(pending.remove(random.nextInt(pending.size())));
                } else {
                    startOne();
                }
            }
        }
    }

    private void startOne() {
        table.refresh();
        String branch = BRANCHES.get(random.nextInt(BRANCHES.size()));
        DataFile file = catalog.newFile(random.nextInt(2));
        List<FileScanTask> live = new ArrayList<>(tasks(table, branch).values());
        Collections.shuffle(live, random);
        switch (random.nextInt(12)) {
            case 0, 1 ->
                start("fast append", branch, (it, _) -> it.newFastAppend().appendFile(file));
            case 2, 3 -> start("merge append", branch, (it, _) -> it.newAppend().appendFile(file));
            case 4, 5 -> {
                ObjectNode body = TestCatalog.appendOf(file)
                        .put("branch", branch)
                        .put("base-snapshot-id", table.snapshot(branch).snapshotId());
                Request request = catalog.request(Operation.APPEND, "t", body.toString());
                pending.add(new Pending(
                        "endpoint", branch, (it, _) -> it.newFastAppend().appendFile(file), null, null, request));
            }
            case 6, 7, 8 ->
                start("compaction", branch, compaction(live.stream().limit(3).toList(), file));
            case 9, 10 -> {
                DeleteFile deletes = deletesFor(live.getFirst());
                start("delete", branch, (it, _) -> it.newRowDelta().addDeletes(deletes));
            }
            default -> {
                String column = "c" + table.schema().columns().size();
                Stream.of(table, reference)
                        .forEach(it -> it.updateSchema()
                                .addColumn(column, Types.StringType.get())
                                .commit());
            }
        }
    }

    private Work compaction(List<FileScanTask> inputs, DataFile output) {
        boolean keepSequence = random.nextBoolean();
        return (transaction, base) -> {
            RewriteFiles rewrite = transaction
                    .newRewrite()
                    .validateFromSnapshot(base.snapshotId())
                    .addFile(output);
            inputs.forEach(input -> rewrite.deleteFile(input.file()));
            return keepSequence ? rewrite.dataSequenceNumber(base.sequenceNumber()) : rewrite;
        };
    }

    private DeleteFile deletesFor(FileScanTask task) {
        boolean byEquality =
                random.nextBoolean() || (formatVersion == 3 && !task.deletes().isEmpty());
        return catalog.newDeletes(task.file(), byEquality, formatVersion);
    }

    private void start(String kind, String branch, Work work) {
        Transaction transaction = run(table, branch, work, table.snapshot(branch));
        Request request = catalog.request(Operation.COMMIT_TABLE, "t", TestOperations.requestFor("t", transaction));
        pending.add(new Pending(
                kind,
                branch,
                work,
                reference.snapshot(branch),
                transaction.table().snapshot(branch),
                request));
    }

    private static Transaction run(Table on, String branch, Work work, @Nullable Snapshot base) {
        Transaction transaction = on.newTransaction();
        SnapshotUpdate<?> update = work.plan(transaction, base);
        update.toBranch(branch);
        update.scanManifestsWith(SAME_THREAD);
        update.writeManifestsWith(SAME_THREAD, 1);
        update.commit();
        return transaction;
    }

    private void deliver(Pending commit) {
        Reply reply = (random.nextInt(4) == 0 ? catalog.other : catalog.owner).handle(commit.request);
        if (reply.status() != 200) {
            assertThat(reply.status()).as(TestCatalog.text(reply)).isEqualTo(409);
            assertThat(commit.kind).as(TestCatalog.text(reply)).isIn("compaction", "delete");
            return;
        }
        table.refresh();
        Snapshot landed = table.snapshot(commit.branch);
        if (commit.sent == null || !commit.sent.manifestListLocation().equals(landed.manifestListLocation())) {
            REBASED.merge(commit.kind, 1, Integer::sum);
            cleanUpAsJavaDoes(commit.sent, landed);
        }
        run(reference, commit.branch, commit.work, commit.referenceBase).commitTransaction();
        compare(commit.branch);
    }

    private void cleanUpAsJavaDoes(@Nullable Snapshot sent, Snapshot landed) {
        if (sent != null) {
            assertThat(landed.snapshotId()).isEqualTo(sent.snapshotId());
            sent.allManifests(catalog.io).stream()
                    .filter(manifest -> manifest.snapshotId() == sent.snapshotId()
                            && !landed.allManifests(catalog.io).contains(manifest))
                    .forEach(manifest -> catalog.io.deleteFile(manifest.path()));
            catalog.io.deleteFile(sent.manifestListLocation());
        }
    }

    private void compare(String branch) {
        Map<String, FileScanTask> actual = tasks(table, branch);
        Map<String, FileScanTask> expected = tasks(reference, branch);
        assertThat(describe(actual)).isEqualTo(describe(expected));
        assertThat(table.snapshot(branch).sequenceNumber())
                .isEqualTo(reference.snapshot(branch).sequenceNumber());
        for (String total : List.of("total-records", "total-data-files", "added-records", "deleted-data-files")) {
            assertThat(table.snapshot(branch).summary().get(total))
                    .as(total)
                    .isEqualTo(reference.snapshot(branch).summary().get(total));
        }
        if (formatVersion == 3) {
            // A merge makes Iceberg skip a range of ids, and the two tables merge at different moments.
            actual.forEach((path, task) -> assertThat(task.file().firstRowId())
                    .isEqualTo(
                            merging
                                    ? rowIds.getOrDefault(path, task.file().firstRowId())
                                    : expected.get(path).file().firstRowId()));
            actual.forEach((path, task) -> rowIds.put(path, task.file().firstRowId()));
            assertThat(rowIds.values()).doesNotHaveDuplicates().allMatch(id -> id % 10 == 0);
        }
    }
}
