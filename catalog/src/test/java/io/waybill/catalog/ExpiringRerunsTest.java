package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.expressions.Expressions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The rerun of a transaction with an expiry has deleted files of its first run before the catalog hears of it. */
@ParameterizedClass
@CsvSource({"1, false", "2, true", "3, false", "3, true"})
class ExpiringRerunsTest extends OnOneTable {
    @Parameter(0)
    int format;

    @Parameter(1)
    boolean isCold;

    private DataFile old;
    private DataFile first;
    private DataFile again;

    @BeforeEach
    void appendOne() {
        recreate(format);
        table.updateProperties().set("commit.manifest.min-count-to-merge", "2").commit();
        old = file(table);
        first = file(table);
        again = file(table);
        land(Prepared.append(table, old));
    }

    @Test
    void theRerunOfAnAppendLeavesItsRowsOnce() {
        land(run(append(first)));

        land(run(append(again)));

        Lake.assertHolds(table, old, first);
        assertThat(table.currentSnapshot().summary())
                .containsEntry("total-records", "2")
                .doesNotContainKey("added-records");
    }

    @Test
    void theRerunOfAnAppendMayNameTheSameFile() {
        land(run(append(first)));

        land(run(step(draft -> draft.newFastAppend().appendFile(first))));

        Lake.assertHolds(table, old, first);
    }

    @Test
    void everyRerunOfTwoAppendsLeavesTheirRowsOnceThoughOthersCameSince() {
        DataFile second = file(table);
        DataFile others = file(table);
        land(run(append(first).andThen(append(second))));
        land(Prepared.append(table, others));

        land(run(append(again).andThen(append(file(table)))));
        land(run(append(again).andThen(append(file(table)))));

        Lake.assertHolds(table, old, first, second, others);
    }

    @Test
    void everyRerunOfAnOverwriteIsUndoneWhileTheFirstsFilesExist() {
        land(run(overwrite(first)));
        Long rowId = rowIdOfTheOnlyFile();

        land(run(overwrite(again)));
        land(run(overwrite(file(table))));

        table.newFastAppend().commit();
        table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        Lake.assertHolds(table, first);
        assertThat(rowIdOfTheOnlyFile()).isEqualTo(rowId);
    }

    @Test
    void theRerunOfAnOverwriteIsRefusedOnceItHasDeletedTheFirstsFiles() {
        land(run(overwrite(first)));
        Prepared rerun = run(overwrite(again));
        catalog.io.deleteFile(first.location());

        assertRefused(rerun);
    }

    @Test
    void theRerunOfADeleteAndAnAppendIsRefused() {
        Consumer<Table> clear = step(draft -> draft.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()));
        land(run(clear.andThen(append(first))));

        assertRefused(run(clear.andThen(append(again))));
    }

    @Test
    void aRerunThatWouldKeepTheFirstsRowsBesideItsOwnIsRefused() {
        DataFile older = file(table);
        land(Prepared.append(table, older));
        land(run(step(draft -> draft.newOverwrite().deleteFile(old).addFile(first))));

        Prepared rerun =
                run(step(draft -> draft.newOverwrite().deleteFile(older).addFile(again)));
        catalog.io.deleteFile(older.location());

        assertRefused(rerun);
    }

    @Test
    void aRerunThatCompactsTheFirstsRowsWithItsOwnIsRefused() {
        DataFile compacted = file(table);
        land(run(append(first).andThen(compact(old, first, compacted))));

        assertRefused(run(append(again).andThen(compact(compacted, again, file(table)))));
    }

    @Test
    void aRerunThatHasDeletedNothingOfTheHeadIsNotApplied() {
        land(run(overwrite(first)));
        table.manageSnapshots()
                .createTag("kept", table.currentSnapshot().snapshotId())
                .commit();

        commit(run(overwrite(again)));

        Lake.assertHolds(table, first);
    }

    /** Without its changes it would leave main with the rows of neither run. */
    @Test
    void aRerunThatRollsBackPastItsFirstRunIsNotUndone() {
        long start = table.currentSnapshot().snapshotId();
        land(Prepared.of(table, append(first)));
        long head = table.currentSnapshot().snapshotId();
        Consumer<Table> rollBack =
                draft -> draft.manageSnapshots().rollbackTo(start).commit();

        assertRefused(run(rollBack.andThen(append(again))));

        assertThat(catalog.load(NAME.name()).currentSnapshot().snapshotId()).isEqualTo(head);
    }

    @Test
    void aRerunThatMayHaveCopiedTheFirstsRowsIsNotApplied() {
        int status = commit(copyingRerun()).status();

        assertThat(status).isIn(200, 422);
        if (status == 200) {
            Lake.assertHolds(table, first);
        }
    }

    @Test
    @ExpectedToFail(
            value = "Its expiry has deleted the first run's files before the catalog refuses it",
            withExceptions = NotFoundException.class)
    void aRerunThatMayHaveCopiedTheFirstsRowsLeavesTheTableWhole() {
        commit(copyingRerun());

        Lake.assertHolds(catalog.table(NAME.name(), "reader"), first);
    }

    /** Each run copies a file's rows into a new file and adds its own, as a copy-on-write MERGE does. */
    private Prepared copyingRerun() {
        // With a second ref the library deletes every file that only the expired snapshots had.
        table.manageSnapshots()
                .createTag("start", table.currentSnapshot().snapshotId())
                .commit();
        land(run(step(draft -> draft.newOverwrite().deleteFile(old).addFile(first))));

        return run(step(draft -> draft.newOverwrite().deleteFile(first).addFile(again)));
    }

    private @Nullable Long rowIdOfTheOnlyFile() {
        return Iterables.getOnlyElement(table.newScan().planFiles()).file().firstRowId();
    }

    private void assertRefused(Prepared rerun) {
        Reply reply = commit(rerun);
        assertThat(reply.status()).as(TestCatalog.text(reply)).isEqualTo(422);
    }

    private Prepared run(Consumer<Table> steps) {
        if (isCold) {
            catalog.failOver();
        }
        return Prepared.of(table, steps)
                .then(draft ->
                        draft.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit());
    }

    private static Consumer<Table> append(DataFile file) {
        return step(draft -> draft.newAppend().appendFile(file));
    }

    private static Consumer<Table> overwrite(DataFile file) {
        return step(draft -> draft.newOverwrite()
                .overwriteByRowFilter(Expressions.alwaysTrue())
                .addFile(file));
    }

    private static Consumer<Table> compact(DataFile some, DataFile other, DataFile output) {
        return step(draft -> draft.newRewrite()
                .validateFromSnapshot(draft.currentSnapshot().snapshotId())
                .deleteFile(some)
                .deleteFile(other)
                .addFile(output));
    }

    private static Consumer<Table> step(Function<Table, SnapshotUpdate<?>> plan) {
        return draft -> {
            SnapshotUpdate<?> update = plan.apply(draft);
            update.set("waybill.writer", "nightly");
            update.set("waybill.writer-sequence", "42");
            update.commit();
        };
    }
}
