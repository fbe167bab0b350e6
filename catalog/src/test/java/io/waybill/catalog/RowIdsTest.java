package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.manifest.ManifestListWriter;
import io.waybill.tables.state.SnapshotInfo;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFiles;
import org.apache.iceberg.Transaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No two rows get one id, whatever a client keeps from an attempt that lost. */
class RowIdsTest extends OnOneTable {
    @ParameterizedTest
    @ValueSource(strings = {"delete", "merge", "rewrite"})
    void aTransactionThatIsBuiltAgainGivesNoIdTwice(String step) {
        recreate(3);
        table.updateProperties()
                .set("commit.manifest.min-count-to-merge", step.equals("merge") ? "2" : "100")
                .commit();
        table.newFastAppend().appendFile(Lake.file(table)).commit();
        DataFile passing = Lake.file(table);
        Transaction transaction = table.newTransaction();
        transaction
                .newFastAppend()
                .appendFile(passing)
                .appendFile(Lake.file(table))
                .commit();
        switch (step) {
            case "delete" -> transaction.newDelete().deleteFile(passing).commit();
            case "merge" -> transaction.newAppend().appendFile(Lake.file(table)).commit();
            default ->
                transaction
                        .newRewrite()
                        .deleteFile(passing)
                        .addFile(Lake.file(table))
                        .commit();
        }

        commitAfterARival(transaction);
    }

    /** A compaction's files keep their data sequence number in every attempt, so only their ids show the stale one. */
    @Test
    void aTransactionThatCompactsAndThenDeletesGivesNoIdTwice() {
        recreate(3);
        DataFile small = Lake.describe(table).withRecordCount(2).build();
        table.newFastAppend().appendFile(small).commit();
        DataFile passing = Lake.file(table);
        Transaction transaction = table.newTransaction();
        transaction
                .newRewrite()
                .dataSequenceNumber(1)
                .deleteFile(small)
                .addFile(passing)
                .addFile(Lake.file(table))
                .commit();
        transaction.newDelete().deleteFile(passing).commit();

        commitAfterARival(transaction);
    }

    @Test
    void aNewManifestThatClaimsUsedIdsGetsFreshOnes() throws IOException {
        recreate(3);
        land(Prepared.append(table, Lake.file(table)));
        Prepared append = Prepared.append(table, Lake.file(table));
        String location = append.snapshot().manifestListLocation();
        try (InputStream in = catalog.io.newInputFile(location).newStream()) {
            List<Manifest> list = ManifestListReader.read(location, in.readAllBytes()).stream()
                    .map(manifest -> manifest.withFirstRowId(0L))
                    .toList();
            catalog.io.addFile(location, ManifestListWriter.write(3, SnapshotInfo.of(append.snapshot()), list));
        }

        land(append);

        assertDistinctIds();
    }

    /** Its manifest is from before the files had ids, so they would inherit new ones. */
    @Test
    void aDeleteThatLostToTheFirstCommitAfterAnUpgradeKeepsOtherFilesIds() {
        DataFile gone = Lake.file(table);
        land(Prepared.append(table, gone, Lake.file(table)));
        table.updateProperties().set("format-version", "3").commit();
        DeleteFiles delete = table.newDelete().deleteFile(gone);
        var _ = delete.apply();
        call(Operation.APPEND, appendOf(Lake.file(table)));
        Map<String, Long> ids = idsByFile();
        ids.remove(gone.location());

        delete.commit();

        assertThat(idsByFile()).isEqualTo(ids);
    }

    private Map<String, Long> idsByFile() {
        Map<String, Long> ids = new HashMap<>();
        catalog.table(NAME.name(), "reader")
                .newScan()
                .planFiles()
                .forEach(task -> ids.put(task.file().location(), task.file().firstRowId()));
        return ids;
    }

    private void commitAfterARival(Transaction transaction) {
        var rival = catalog.table(NAME.name(), "rival").newFastAppend();
        Lake.files(table, 3).forEach(rival::appendFile);
        rival.commit();

        transaction.commitTransaction();

        assertDistinctIds();
    }

    private void assertDistinctIds() {
        table.refresh();
        List<Long> ids = new ArrayList<>();
        table.newScan().planFiles().forEach(task -> ids.add(task.file().firstRowId()));
        assertThat(ids).doesNotContainNull().doesNotHaveDuplicates();
    }
}
