package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Transactions with an expiry that would show wrong rows if they landed as Iceberg's library sends them. */
@ParameterizedClass
@CsvSource({"2, false, false", "2, false, true", "2, true, true", "3, false, true", "3, true, false", "3, true, true"})
class ExpiringRepairsTest extends OnOneTable {
    @Parameter(0)
    int format;

    @Parameter(1)
    boolean isCold;

    /** A merging append drops its parent's manifests that only mark files as deleted. */
    @Parameter(2)
    boolean merges;

    private DataFile input;
    private DataFile output;
    private DeleteFile deletes;

    /** The delete lands while a compaction of the input runs, and Iceberg's library takes it for older than all the data. */
    @BeforeEach
    void deleteByEquality() {
        call(Operation.DROP_TABLE, "");
        table = catalog.create(NAME.name(), Map.of("format-version", "" + format));
        input = catalog.newFile(0);
        output = catalog.newFile(0);
        deletes = catalog.newDeletes(input, true, format);
        table.newFastAppend().appendFile(input).commit();
        table.newRowDelta().addDeletes(deletes).commit();
        table.newFastAppend().appendFile(catalog.newFile(0)).commit();
    }

    @Test
    void aCompactionThatExpiresItsParentKeepsADeleteFileThatStillApplies() {
        TestCatalog.metadata(send(compaction().then(draft -> expire(draft, 1))));

        assertDeleteApplies();
    }

    @Test
    void aLaterStepKeepsThatDeleteFileToo() {
        TestCatalog.metadata(send(compaction().then(this::append).then(draft -> expire(draft, 2))));

        assertDeleteApplies();
    }

    @Test
    void anExpiredCompactionKeepsADeleteFileThatATagHasSaved() {
        tagHead();

        TestCatalog.metadata(send(compaction().then(this::append).then(draft -> expire(draft, 1))));

        table.refresh();
        table.manageSnapshots().removeTag("kept").commit();
        assertDeleteApplies();
    }

    @Test
    void deletedRowsDoNotComeBackSilentlyOnceTheirDeleteFileIsGone() {
        long head = table.currentSnapshot().snapshotId();

        Reply reply = send(compaction().then(this::append).then(draft -> expire(draft, 1)));

        assertThat(catalog.files).doesNotContain(deletes.location());
        assertThat(reply.status()).as(TestCatalog.text(reply)).isBetween(400, 422);
        assertThat(catalog.load(NAME.name()).currentSnapshot().snapshotId()).isEqualTo(head);
    }

    /** The retry sends the regrouped manifest of the lost attempt again. */
    @Test
    void aRetriedAppendIsNotReachedByTheDeleteThatOvertookIt() {
        expire(table, 1);
        tagHead();
        Transaction transaction = catalog.table(NAME.name(), "loser").newTransaction();
        transaction.newFastAppend().appendFile(output).commit();
        transaction
                .rewriteManifests()
                .rewriteIf(manifest -> manifest.sequenceNumber() > 3)
                .clusterBy(_ -> 0)
                .commit();
        table.newFastAppend().appendFile(catalog.newFile(0)).commit();
        table.newRowDelta().addDeletes(catalog.newDeletes(input, true, format)).commit();
        // The second expiry would try for seconds to read a manifest that the first had deleted.
        transaction
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .deleteWith(file -> {
                    if (file.contains("/snap-")) {
                        catalog.io.deleteFile(file);
                    }
                })
                .commit();
        if (isCold) {
            catalog.failOver();
        }

        transaction.commitTransaction();

        assertThat(taskOf(output).deletes()).isEmpty();
        assertThat(taskOf(output).file().dataSequenceNumber()).isEqualTo(6);
        if (format >= 3) {
            assertThat(tasks()).extracting(task -> task.file().firstRowId()).doesNotHaveDuplicates();
        }
    }

    /** Also once a later expiry has cleaned up after the compaction. */
    private void assertDeleteApplies() {
        table.refresh();
        append(table);
        expire(table, 1);

        assertThat(taskOf(output).deletes()).extracting(DeleteFile::location).containsExactly(deletes.location());
        assertThat(catalog.files).contains(deletes.location());
    }

    private void tagHead() {
        table.manageSnapshots()
                .createTag("kept", table.currentSnapshot().snapshotId())
                .commit();
    }

    private Prepared compaction() {
        return Prepared.of(
                table,
                draft -> draft.newRewrite()
                        .validateFromSnapshot(draft.currentSnapshot().snapshotId())
                        .dataSequenceNumber(1)
                        .deleteFile(input)
                        .addFile(output)
                        .commit());
    }

    private Reply send(Prepared steps) {
        if (isCold) {
            catalog.failOver();
        }
        return commit(steps);
    }

    private FileScanTask taskOf(DataFile file) {
        return tasks().stream()
                .filter(task -> task.file().location().equals(file.location()))
                .findFirst()
                .orElseThrow();
    }

    private List<FileScanTask> tasks() {
        table.refresh();
        return Lists.newArrayList(table.newScan().planFiles());
    }

    private void append(Table draft) {
        (merges ? draft.newAppend() : draft.newFastAppend())
                .appendFile(catalog.newFile(0))
                .commit();
    }

    private static void expire(Table draft, int kept) {
        draft.expireSnapshots().expireOlderThan(Long.MAX_VALUE).retainLast(kept).commit();
    }
}
