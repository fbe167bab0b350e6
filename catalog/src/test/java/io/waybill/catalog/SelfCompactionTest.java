package io.waybill.catalog;

import static io.waybill.tables.commit.rebase.RebaseConsent.OVER_APPENDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ValidationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A transaction that compacts what its first step added states that step's sequence number, even in a retry. If a rival takes
 * that number, the step's other files move up. The compacted ones must too, or deletes would reach other rows.
 */
class SelfCompactionTest {
    private final TestCatalog catalog = new TestCatalog();
    private final DataFile rows = catalog.newFile(0);
    private final DataFile older = catalog.newFile(0);
    private final DataFile compacted = catalog.newFile(0);
    private Table table;

    @ParameterizedTest
    @CsvSource({"2, false, true", "3, false, true", "2, true, true", "3, true, true", "2, false, false"})
    void compactedDeletesNeverLoseTheirRows(int format, boolean overAppends, boolean overtaken) {
        Transaction transaction = begin(format, overAppends);
        DeleteFile deletes = catalog.newDeletes(rows, false, format);
        transaction.newRowDelta().addRows(rows).addDeletes(deletes).commit();
        transaction
                .newRewrite()
                .deleteFile(deletes)
                .addFile(
                        catalog.newDeletes(rows, false, format),
                        transaction.table().currentSnapshot().sequenceNumber())
                .commit();

        assertLands(overtaken, transaction, rows, 1);
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, true", "2, false"})
    void anUpsertsDeletesNeverReachItsOwnCompactedRows(int format, boolean overtaken) {
        Transaction transaction = begin(format, false);
        upsertAndCompact(transaction, format, rows);

        assertLands(overtaken, transaction, compacted, 0);
    }

    /** A live file must meet the deletes from {@code must} on, and may meet those from {@code may} on, which it has applied. */
    private record Meets(int may, int must) {}

    @ParameterizedTest
    @MethodSource("seeds")
    void everyRowOfAnOvertakenTransactionMeetsJustTheDeletesThatCameAfterIt(int seed) {
        assertRowsMeetTheirDeletes(seed, false);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soDoOlderRowsThatItCompactsWithItsOwn(int seed) {
        assertRowsMeetTheirDeletes(seed, true);
    }

    private void assertRowsMeetTheirDeletes(int seed, boolean withOlder) {
        SplittableRandom random = new SplittableRandom(seed);
        int format = random.nextInt(2, 4);
        Map<String, String> merging = Map.of("commit.manifest.min-count-to-merge", random.nextBoolean() ? "2" : "100");
        Transaction transaction = begin(format, merging);
        // The catalog rebases Flink's upserts, and has others tried again.
        String label = random.nextBoolean() ? "flink.job-id" : "other";
        List<String> deletes = new ArrayList<>();
        SequencedMap<DataFile, Meets> live = new LinkedHashMap<>();
        if (withOlder) {
            live.put(older, new Meets(0, 0));
        }
        for (int steps = random.nextInt(2, 6); steps > 0; steps--) {
            DataFile file = catalog.newFile(0);
            if (live.isEmpty() || random.nextBoolean()) {
                DeleteFile ofKeys = catalog.newDeletes(file, true, format);
                transaction
                        .newRowDelta()
                        .addRows(file)
                        .addDeletes(ofKeys)
                        .set(label, "job")
                        .commit();
                deletes.add(ofKeys.location());
                live.put(file, new Meets(deletes.size(), deletes.size()));
            } else {
                List<DataFile> inputs = live.keySet().stream()
                        .skip(random.nextInt(live.size()))
                        .limit(random.nextInt(1, 3))
                        .toList();
                compact(transaction, inputs, file);
                live.put(
                        file,
                        new Meets(
                                inputs.stream()
                                        .mapToInt(it -> live.remove(it).may)
                                        .max()
                                        .orElseThrow(),
                                deletes.size()));
            }
        }
        IntStream.rangeClosed(0, random.nextInt(3)).forEach(_ -> catalog.append("t"));

        Throwable refusal = catchThrowable(transaction::commitTransaction);

        table.refresh();
        var tasks = ScannedFiles.tasks(table, "main");
        if (refusal != null) {
            // With older files, the library's own replay can fail before it sends anything.
            if (!withOlder || !(refusal instanceof ValidationException)) {
                assertThat(refusal).hasMessageContaining("Commit it by itself");
            }
            assertThat(live.keySet()).allMatch(file -> tasks.containsKey(file.location()) == file.equals(older));
            return;
        }
        live.forEach((file, meets) -> assertThat(tasks.get(file.location()).deletes())
                .map(DeleteFile::location)
                .containsAll(deletes.subList(meets.must, deletes.size()))
                .isSubsetOf(deletes.subList(meets.may, deletes.size())));
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("self-compaction.seeds", 30));
    }

    @Test
    void aTransactionThatCompactsItsOwnUpsertWithOlderFilesLandsAfterAnAppend() {
        Transaction transaction = begin(2, false);
        upsertAndCompact(transaction, 2, rows, older);

        assertLands(true, transaction, compacted, 0);
    }

    /** Under its own rows' number, the older rows would escape the rival's deletes. */
    @Test
    void aTransactionThatCompactsItsOwnUpsertWithOlderFilesIsRefusedAfterAnEqualityDelete() {
        Transaction transaction = begin(2, false);
        upsertAndCompact(transaction, 2, rows, older);
        deleteOlderRows(2, true);

        assertRefused(transaction);
    }

    @ParameterizedTest
    @CsvSource({"2, false", "2, true", "3, false", "3, true"})
    void aRetriedTransactionsCompactionBringsBackNoRowsThatARivalDeleted(int format, boolean byEquality) {
        Transaction transaction = appendAndCompact(format, older);
        deleteOlderRows(format, byEquality);

        assertRefused(transaction);
    }

    @ParameterizedTest
    @CsvSource({"2", "3"})
    void aRivalsEqualityDeletesNeverReachTheCompactedRowsOfALaterTransaction(int format) {
        Transaction transaction = appendAndCompact(format, rows);
        catalog.append("t");
        deleteOlderRows(format, true);

        assertRefused(transaction);
    }

    @ParameterizedTest
    @CsvSource({"2, false", "2, true", "3, false", "3, true"})
    void deletesFromBeforeATransactionDoNotStopItsRetriedCompaction(int format, boolean byEquality) {
        begin(format, false);
        deleteOlderRows(format, byEquality);
        table.refresh();
        Transaction transaction = table.newTransaction();
        transaction.newFastAppend().appendFile(rows).commit();
        compact(transaction, List.of(older), compacted);

        assertLands(true, transaction, compacted, 0);
    }

    @Test
    void norDoTheyStopOneThatFollowsManySteps() {
        begin(2, false);
        deleteOlderRows(2, true);
        Transaction transaction = table.newTransaction();
        transaction.newFastAppend().appendFile(rows).commit();
        Snapshot read = transaction.table().currentSnapshot();
        transaction.newFastAppend().appendFile(catalog.newFile(0)).commit();
        transaction
                .newRewrite()
                .validateFromSnapshot(read.snapshotId())
                .dataSequenceNumber(read.sequenceNumber())
                .deleteFile(older)
                .addFile(compacted)
                .commit();

        assertLands(true, transaction, compacted, 0);
    }

    @Test
    void aRetriedTransactionsOverwriteBringsBackNoRowsThatARivalDeleted() {
        Transaction transaction = appendAndOverwrite();
        deleteOlderRows(2, false);

        assertThatThrownBy(transaction::commitTransaction).hasMessageContaining("Commit it by itself");
        Lake.assertHolds(table, older);
    }

    @ParameterizedTest
    @CsvSource({"2", "3"})
    void itLandsIfItsFirstTrySawThoseDeletes(int format) {
        assertLands(true, overwriteAfterADelete(format, false), compacted, 0);
    }

    /** Its rows may have been read before the transaction began. */
    @ParameterizedTest
    @CsvSource({"2", "3"})
    void unlessTheyAreEqualityDeletes(int format) {
        Transaction transaction = overwriteAfterADelete(format, true);
        catalog.append("t");

        assertThatThrownBy(transaction::commitTransaction).hasMessageContaining("may bring their rows back");
        table.refresh();
        assertThat(ScannedFiles.tasks(table, "main"))
                .containsKey(older.location())
                .doesNotContainKey(compacted.location());
    }

    @ParameterizedTest
    @CsvSource({"a delete", "a delete on a branch that is published", "a lost list"})
    void itIsRefusedIfItMayNotHaveSeenThemAll(String cause) {
        begin(2, false);
        deleteOlderRows(2, false);
        table.newRowDelta()
                .addDeletes(catalog.newDeletes(older, false, 2))
                .toBranch("audit")
                .commit();
        Transaction transaction = appendAndOverwrite(table.newTransaction());
        switch (cause) {
            case "a delete" -> deleteOlderRows(2, false);
            case "a lost list" -> {
                Table steps = transaction.table();
                catalog.io.deleteFile(
                        steps.snapshot(steps.currentSnapshot().parentId()).manifestListLocation());
                catalog.append("t");
            }
            default ->
                table.manageSnapshots().fastForwardBranch("main", "audit").commit();
        }

        assertThatThrownBy(transaction::commitTransaction).hasMessageContaining("Commit it by itself");
    }

    @Test
    void aRetriedTransactionsOverwriteLandsBesideDeletesOfOtherFiles() {
        Transaction transaction = appendAndOverwrite();
        DataFile other = catalog.newFile(1);
        table.newRowDelta()
                .addRows(other)
                .addDeletes(catalog.newDeletes(other, false, 2))
                .addDeletes(catalog.newDeletes(other, true, 2))
                .commit();

        assertLands(false, transaction, compacted, 0);
    }

    /** The first try left no older rows, so its last step dropped the deletes. The retry reuses that manifest. */
    @ParameterizedTest
    @CsvSource({"2, other", "3, other", "2, flink.job-id"})
    void anOvertakenTransactionCannotDropItsOwnEqualityDeletes(int format, String label) {
        Transaction transaction = upsertAndRewriteAll(format, label, 2);
        catalog.append("t");

        assertRefused(transaction);
    }

    @ParameterizedTest
    @CsvSource({"false, 2", "true, 1"})
    void itLandsIfItHadNoRivalOrKeepsThem(boolean overtaken, int rewrites) {
        assertLands(overtaken, upsertAndRewriteAll(2, "other", rewrites), compacted, 0);
    }

    private Transaction upsertAndRewriteAll(int format, String label, int rewrites) {
        Transaction transaction = begin(format, false);
        transaction
                .newRowDelta()
                .addRows(rows)
                .addDeletes(catalog.newDeletes(rows, true, format))
                .set(label, "job")
                .commit();
        List<DataFile> live = List.of(older, rows);
        for (int left = rewrites; left > 0; left--) {
            RewriteFiles rewrite = transaction
                    .newRewrite()
                    .validateFromSnapshot(transaction.table().currentSnapshot().snapshotId());
            live.forEach(rewrite::deleteFile);
            live = List.of(left == 1 ? compacted : catalog.newFile(0));
            rewrite.addFile(live.getFirst()).commit();
        }
        return transaction;
    }

    private Transaction overwriteAfterADelete(int format, boolean byEquality) {
        begin(format, false);
        deleteOlderRows(format, byEquality);
        return appendAndOverwrite(table.newTransaction());
    }

    private Transaction appendAndOverwrite() {
        return appendAndOverwrite(begin(2, false));
    }

    private Transaction appendAndOverwrite(Transaction transaction) {
        transaction.newFastAppend().appendFile(rows).commit();
        transaction
                .newOverwrite()
                .deleteFile(older)
                .addFile(compacted)
                .validateFromSnapshot(transaction.table().currentSnapshot().snapshotId())
                .validateNoConflictingDeletes()
                .commit();
        return transaction;
    }

    private Transaction appendAndCompact(int format, DataFile input) {
        Transaction transaction = begin(format, false);
        transaction.newFastAppend().appendFile(rows).commit();
        compact(transaction, List.of(input), compacted);
        return transaction;
    }

    private void deleteOlderRows(int format, boolean byEquality) {
        table.newRowDelta()
                .addDeletes(catalog.newDeletes(older, byEquality, format))
                .commit();
    }

    private void assertRefused(Transaction transaction) {
        assertThatThrownBy(transaction::commitTransaction)
                .isInstanceOf(CommitFailedException.class)
                .hasMessageContaining("Commit it by itself");

        table.refresh();
        assertThat(ScannedFiles.tasks(table, "main"))
                .containsKey(older.location())
                .doesNotContainKey(compacted.location());
    }

    private void upsertAndCompact(Transaction transaction, int format, DataFile... inputs) {
        transaction
                .newRowDelta()
                .addRows(rows)
                .addDeletes(catalog.newDeletes(rows, true, format))
                .commit();
        compact(transaction, List.of(inputs), compacted);
    }

    private static void compact(Transaction transaction, List<DataFile> inputs, DataFile output) {
        Snapshot head = transaction.table().currentSnapshot();
        RewriteFiles compaction = transaction
                .newRewrite()
                .validateFromSnapshot(head.snapshotId())
                .dataSequenceNumber(head.sequenceNumber());
        inputs.forEach(compaction::deleteFile);
        compaction.addFile(output).commit();
    }

    private Transaction begin(int format, boolean overAppends) {
        return begin(format, Map.of(OVER_APPENDS, "" + overAppends));
    }

    private Transaction begin(int format, Map<String, String> more) {
        Map<String, String> properties = new HashMap<>(more);
        properties.putAll(Map.of(
                "format-version", "" + format, "commit.retry.min-wait-ms", "1", "commit.retry.num-retries", "2"));
        table = catalog.create("t", properties);
        table.newFastAppend().appendFile(older).commit();
        return table.newTransaction();
    }

    private void assertLands(boolean overtaken, Transaction transaction, DataFile file, int deleteFiles) {
        if (overtaken) {
            catalog.append("t");
        }

        transaction.commitTransaction();

        table.refresh();
        assertThat(ScannedFiles.tasks(table, "main").get(file.location()).deletes())
                .hasSize(deleteFiles);
    }
}
